// The container format of every immutable data file: one section per slot, then a directory.
//
// A section is self-contained: offsets inside it are relative to its start. Any subset of a file's
// sections therefore forms a valid file, which is how a migration exports slots without parsing
// them. The container checksums each section in chunks, for transfers and scrubbing. Formats that
// read smaller pieces add their own checksums.
#pragma once

#include <memory>
#include <span>
#include <string_view>

#include "retention/file_registry.h"

namespace pinkv {

struct Section {
  SlotId slot;
  uint64_t offset = 0;  // In the file. Has no particular alignment, and changes in a transfer.
  uint64_t size = 0;
  uint64_t tag = 0;  // Defined by the section's format, for example the offset of its index.
};

class SectionFile;
using SectionFileRef = std::shared_ptr<const SectionFile>;

class SectionFile {
 public:
  // Reads the directory. Fails with kCorruption unless its checksum is `expected_checksum`.
  static Task<Result<SectionFileRef>> Open(FileRef file, uint64_t expected_checksum);

  const FileRef& data_file() const;
  // Identifies the whole content.
  uint64_t checksum() const;
  // In increasing slot order.
  std::span<const Section> sections() const;
  const Section* FindSection(SlotId slot) const;
};

// Writes one SectionFile sequentially, in paced steps. An unfinished file is collected.
class SectionFileWriter {
 public:
  static Task<Result<std::unique_ptr<SectionFileWriter>>> Create(FileRegistry& files, FileKind kind,
                                                                 WorkClass work_class);

  // Slots strictly increase.
  void BeginSection(SlotId slot);
  // Copies `bytes` into the write buffer.
  void Append(std::string_view bytes);
  void EndSection(uint64_t tag);

  // Bytes appended to the open section, and to the whole file.
  uint64_t section_size() const;
  uint64_t size() const;

  // True when at least one step is buffered; the caller then awaits Flush to bound memory.
  bool NeedsFlush() const;
  Task<Status> Flush();
  // Writes the directory and syncs the file, but not its name.
  Task<Result<SectionFileRef>> Finish();
};

}  // namespace pinkv
