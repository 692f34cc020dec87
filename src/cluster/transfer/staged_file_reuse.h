// Finds and verifies the files of an offer that earlier attempts of a download have staged. See
// journal/bug-467-resumed-transfer-rereads-its-files.md.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "cluster/transfer/download.h"
#include "cluster/transfer/staged_file_writer.h"

namespace pinkv::transfer {

struct PartialFile {
  StagedFile staged;
  std::unique_ptr<StagedFileWriter> writer;
};

class StagedFileReuse {
 public:
  struct Options {
    LeaseId id;
    bool is_migration = false;
    bool verifies_every_file = false;  // Also those that the staging table counts as verified.
  };
  using FileHandler = std::function<void(size_t index, SectionFileRef file)>;

  // A file of `offer` has its staged size, and is not released, while it counts as reusable.
  StagedFileReuse(TransferStore& store, Options options, Offer& offer, WritePipeline& pipeline,
                  TransferProgress& progress);
  ~StagedFileReuse() { progress_.unverified_bytes = 0; }
  StagedFileReuse(const StagedFileReuse&) = delete;
  StagedFileReuse& operator=(const StagedFileReuse&) = delete;

  // Unstages the files that are not offered, and resets the progress. It need not read
  // `open_files`.
  Task<Status> OpenFiles(const FileSet& open_files);
  // Fills partial_files().
  Task<Status> ResumePartialFiles();
  // Passes each intact, complete file to `handle_file`, and fills damaged_indexes() with the
  // others.
  Task<Status> VerifyCompleteFiles(FileHandler handle_file);

  // The indexes are those of the offer. These have no complete file.
  std::vector<size_t> ListMissingIndexes() const;
  std::map<size_t, PartialFile>& partial_files() { return partial_files_; }
  const std::vector<size_t>& damaged_indexes() const { return damaged_indexes_; }

 private:
  struct Match {
    size_t index;
    StagedFile staged;
    OfferedFile offered;  // As the source has sent it.
    uint64_t byte_count;
  };

  void OmitSlots(StagedFile& staged, const SlotSet& slots);
  Task<Status> OpenFile(size_t index, StagedFile staged);
  Task<Status> VerifyMatches(std::span<const Match> matches);
  Task<Status> VerifyCompleteFile(Match match);
  Task<Status> ResumePartialFile(Match match);
  Status UnstageIfCorrupt(FileId id, Status status);

  StorageContext& context_;
  DownloadTable& staging_;
  Options options_;
  Offer& offer_;
  WritePipeline& pipeline_;
  TransferProgress& progress_;

  std::map<FileId, SectionFileRef> open_files_;
  FileSet complete_files_;  // Corresponds to offer_.files. Null unless it is staged.
  // The files that must be read before they are used. The complete ones are in descending order.
  std::vector<Match> complete_matches_;
  std::vector<Match> partial_matches_;
  FileHandler handle_file_;
  std::map<size_t, PartialFile> partial_files_;
  std::vector<size_t> damaged_indexes_;
};

}  // namespace pinkv::transfer
