// The durable list of one copy's downloaded files that no manifest names yet. It keeps them from
// the collector across restarts. Everything in it can be downloaded again, so damage only drops it.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "storage/retention/lease.h"
#include "storage/retention/reference_table.h"

namespace pinkv {

// Part of the staging table's format.
struct StagedFile {
  FileId id;
  uint64_t checksum = 0;
  // The file consists of the sections outside `omitted_slots` of the source's file.
  uint64_t source_checksum = 0;
  SlotSet omitted_slots;
  // True once every chunk is verified and synced. Otherwise any block may hold arbitrary bytes.
  bool is_complete = false;
};

class DownloadTable {
 public:
  explicit DownloadTable(FileRegistry& files);

  // Call it once, before FileRegistry::StartCollecting.
  Task<Status> Load();

  std::vector<LeaseId> ListDownloads() const;
  // FileRegistry::Find succeeds for each of them.
  std::vector<StagedFile> ListFiles(LeaseId download) const;
  // False for a file that Load has restored or that has passed MarkUnverified, until MarkVerified.
  bool IsVerified(FileId id) const { return !unverified_ids_.contains(id); }
  void MarkVerified(FileId id) { unverified_ids_.erase(id); }
  void MarkUnverified(FileId id) { unverified_ids_.insert(id); }

  // Changes become durable in the background, several in one write. Put adds or replaces the entry
  // of a file to which the caller holds a reference.
  void Put(LeaseId download, StagedFile file);
  void Remove(LeaseId download, FileId id);
  void MoveFiles(LeaseId from, LeaseId to);
  // Waits until earlier changes, and the names of their files, are durable. On a full disk the
  // table is removed instead, so a restart then loses the staged files.
  Task<Status> WaitUntilDurable();
  // Without a request, a change waits for a fraction of a second to share a write with later ones.
  void RequestWrite();
  // WaitUntilDurable that makes no such request.
  Task<Status> WaitForScheduledWrite();

 private:
  Task<> RunWriter();
  Task<Status> WriteTable();

  FileRegistry& files_;
  ReferenceTable table_;
  std::map<LeaseId, std::map<FileId, StagedFile>> downloads_;
  std::map<FileId, FileRef> references_;
  std::set<FileId> unverified_ids_;
  std::vector<FileRef> removed_files_;  // The table on disk may still name them.
  uint64_t version_ = 0;
  uint64_t durable_version_ = 0;
  uint64_t requested_version_ = 0;
  Status write_status_;
  Notifier changed_;
  TaskScope scope_;
};

}  // namespace pinkv
