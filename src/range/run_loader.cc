#include "range/run_loader.h"

#include <map>

#include "io/combinators.h"
#include "range/bit_correction.h"

namespace pinkv::range {
namespace {

constexpr size_t kConcurrentReadCount = 16;

struct LoadedSection {
  SectionFileRef file;
  Section section;
  std::vector<GroupIndex> indexes;

  std::unexpected<Error> DescribeError(ErrorCode code, std::string_view message) const {
    return MakeError(code, "{}: slot {}: {}", file->data_file()->path(), section.slot, message);
  }
};

Task<Result<GroupIndex>> ReadGroupIndex(Executor& executor, RepairSource* repair,
                                        const LoadedSection& loaded, uint64_t begin, uint64_t end) {
  const FileRef& file = loaded.file->data_file();
  CO_ASSIGN_OR_RETURN(const Buffer bytes,
                      co_await file->file().Read(loaded.section.offset + begin, end - begin));
  Result<GroupIndex> index = DecodeGroupIndex(bytes.view());
  if (index) co_return index;
  const auto error = loaded.DescribeError(index.error().code, index.error().message);
  if (repair == nullptr || index.error().code != ErrorCode::kCorruption) co_return error;
  const Result<std::string> corrected =
      co_await ReadCorrectedBytes(executor, loaded.file, loaded.section, begin, end);
  if (corrected) index = DecodeGroupIndex(*corrected);
  if (!index) co_return error;
  repair->ReportDamage(file, error.error());
  co_return index;
}

// Follows the chain of indexes from the section's last group to its first.
Task<Status> LoadIndexes(Executor& executor, RepairSource* repair, LoadedSection& loaded) {
  const Section& section = loaded.section;
  uint64_t index_offset = section.tag;
  uint64_t end_offset = section.size;
  while (index_offset < end_offset) {
    CO_ASSIGN_OR_RETURN(GroupIndex index, co_await ReadGroupIndex(executor, repair, loaded,
                                                                  index_offset, end_offset));
    BlockGroup& group = *index.group;
    if (group.GetDataSize() > index_offset) break;
    end_offset = index_offset - group.GetDataSize();
    index_offset = end_offset - index.previous_index_size;
    group.file = loaded.file;
    group.offset_in_section = end_offset;
    group.file_offset = section.offset + end_offset;
    loaded.indexes.push_back(std::move(index));
  }
  if (end_offset != 0) {
    co_return loaded.DescribeError(ErrorCode::kCorruption, "block groups do not fill the section");
  }
  std::ranges::reverse(loaded.indexes);
  co_return {};
}

Task<Result<RunRef>> LoadRun(Executor& executor, RepairSource* repair,
                             std::span<const FileSetEntry> files) {
  std::vector<LoadedSection> sections;
  for (const FileSetEntry& entry : files) {
    for (const Section& section : entry.file->sections()) {
      if (!entry.dropped_slots.Contains(section.slot))
        sections.push_back({entry.file, section, {}});
    }
  }
  CO_RETURN_IF_ERROR(co_await RunConcurrently(
      executor, sections.size(), kConcurrentReadCount,
      [&](size_t index) { return LoadIndexes(executor, repair, sections[index]); }));

  std::map<SlotId, std::shared_ptr<SlotRun>> parts_by_slot;
  for (const LoadedSection& loaded : sections) {
    std::shared_ptr<SlotRun>& part = parts_by_slot[loaded.section.slot];
    if (!part) part = std::make_shared<SlotRun>(SlotRun{.slot = loaded.section.slot});
    part->files.push_back(loaded.file);
    for (const GroupIndex& index : loaded.indexes) {
      if (!part->AddGroup(index.group, index.extents)) {
        co_return loaded.DescribeError(ErrorCode::kCorruption, "collections are out of order");
      }
    }
  }
  std::vector<SlotRunRef> parts;
  for (auto& [slot, part] : parts_by_slot) {
    part->extents.shrink_to_fit();
    parts.push_back(std::move(part));
  }
  co_return std::make_shared<Run>(std::move(parts));
}

}  // namespace

Task<Result<std::vector<RunRef>>> LoadRuns(Executor& executor, FileSet files,
                                           RepairSource* repair) {
  std::vector<RunRef> runs;
  for (auto first = files.begin(); first != files.end();) {
    const auto end = std::find_if(
        first, files.end(), [&](const FileSetEntry& entry) { return entry.tag != first->tag; });
    CO_ASSIGN_OR_RETURN(RunRef run, co_await LoadRun(executor, repair, {first, end}));
    if (!run->parts().empty()) runs.push_back(std::move(run));
    first = end;
  }
  co_return runs;
}

}  // namespace pinkv::range
