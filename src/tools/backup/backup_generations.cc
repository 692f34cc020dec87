// Invariant: a generation has a manifest only while it has all of its files.
#include "tools/backup/backup_generations.h"

#include <algorithm>
#include <charconv>
#include <filesystem>
#include <optional>
#include <set>

#include "storage/files/file_removal.h"
#include "streaming/archiver/messages.h"

namespace pinkv {
namespace {

// Of a directory whose removal was interrupted.
constexpr std::string_view kRemovedSuffix = ".removed";
constexpr Duration kLiveSizeTimeout = 30s;
// The ratios of sizes that count as a mass deletion, and as more than the error of an estimate.
constexpr double kShrinkRatio = 2;
constexpr double kDistinctSizeRatio = 1.1;

BackupGeneration DescribeGeneration(uint32_t number, const BackupManifest& manifest) {
  return {number, manifest.started_at, manifest.CountBytes(), manifest.live_size};
}

bool IsLarger(const BackupGeneration& first, const BackupGeneration& second, double ratio) {
  const auto exceeds = [&](uint64_t left, uint64_t right) {
    return static_cast<double>(left) > ratio * static_cast<double>(right);
  };
  if (!first.live_size || !second.live_size) return exceeds(first.size_bytes, second.size_bytes);
  return exceeds(first.live_size->key_count, second.live_size->key_count) ||
         exceeds(first.live_size->byte_count, second.live_size->byte_count);
}

// Whether the data has shrunk after `generations[index]`, and regrown with other keys. Only a
// shrink makes a generation outlive its successor.
bool HasUnrestoredKeys(std::span<const BackupGeneration> generations, size_t index,
                       const BackupGeneration& current) {
  const BackupGeneration& generation = generations[index];
  const std::span later_generations = generations.subspan(index + 1);
  if (later_generations.empty() || !generation.live_size) return false;
  const bool has_shrunk =
      later_generations.front().number != generation.number + 1 ||
      std::ranges::any_of(later_generations, [&](const BackupGeneration& later) {
        return later.live_size && IsLarger(generation, later, kShrinkRatio);
      });
  return has_shrunk &&
         !(current.live_size && current.live_size->HasMostKeysOf(*generation.live_size));
}

struct GenerationEntry {
  std::string path;
  uint32_t number = 0;
  std::optional<BackupGeneration> generation{};  // Absent if it is unfinished or partly removed.
};

// Sorted by number. A generation whose manifest is damaged counts as finished, with the size 0.
Task<Result<std::vector<GenerationEntry>>> ListEntries(Runtime& runtime, std::string directory) {
  CO_ASSIGN_OR_RETURN(const auto listing, co_await runtime.file_system().ListDirectory(directory));
  std::vector<GenerationEntry> entries;
  for (const DirectoryEntry& listed : listing) {
    if (!listed.is_directory || !listed.name.starts_with(kGenerationPrefix)) continue;
    GenerationEntry entry{.path = directory + "/" + listed.name};
    const std::string_view digits = std::string_view(listed.name).substr(kGenerationPrefix.size());
    std::from_chars(digits.begin(), digits.end(), entry.number);
    const std::string path = GetGenerationDirectory(directory, entry.number);
    if (entry.path == path) {
      const auto manifest = co_await ReadBackupManifest(runtime, path);
      if (!manifest && manifest.error().code != ErrorCode::kCorruption) {
        co_return std::unexpected(manifest.error());
      }
      if (!manifest) {
        entry.generation = {.number = entry.number};
      } else if (*manifest) {
        entry.generation = DescribeGeneration(entry.number, **manifest);
      }
    } else if (entry.path != path + std::string(kRemovedSuffix)) {
      continue;
    }
    entries.push_back(std::move(entry));
  }
  std::ranges::sort(entries, {}, &GenerationEntry::number);
  co_return entries;
}

std::vector<BackupGeneration> GetFinishedGenerations(std::span<const GenerationEntry> entries) {
  std::vector<BackupGeneration> generations;
  for (const GenerationEntry& entry : entries) {
    if (entry.generation) generations.push_back(*entry.generation);
  }
  return generations;
}

Task<Status> LinkPart(BackupEnvironment& environment, const BackupManifest& manifest,
                      const BackupManifest::Part& stored, std::string source, std::string target) {
  FileSystem& file_system = environment.runtime.file_system();
  CO_RETURN_IF_ERROR(co_await file_system.CreateDirectories(target));
  const auto part = co_await BackupPart::Open(environment, std::move(source), manifest.hash_seed,
                                              OpenMode::kReadOnly);
  // A backup that lacks files must not prevent its own replacement. Its other parts are kept.
  if (!part && part.error().code == ErrorCode::kNotFound) co_return {};
  if (!part) co_return std::unexpected(part.error());
  std::set<FileId> ids;
  for (const StoredCheckpoint::Entry& entry : stored.checkpoint.files) ids.insert(entry.id);
  for (const FileId id : ids) {
    const Result<FileRef> file = (*part)->files().Find(id);
    if (!file) continue;
    const std::filesystem::path path((*file)->path());
    CO_RETURN_IF_ERROR(co_await file_system.Link(path, target / path.filename()));
  }
  co_return co_await file_system.SyncDirectory(std::move(target));
}

}  // namespace

// A deletion between the cut and this request only makes the backup look smaller, so that the
// previous one stays.
Task<std::optional<LiveDataSize>> FetchLiveSize(PeerNetwork& network, PeerAddress source,
                                                SlotSet slots) {
  const Result<LiveDataSize> size = co_await network.Call<LiveDataSize>(
      std::move(source), PeerService::kArchive,
      archive::ArchiveRequest(archive::LiveDataRequest{std::move(slots)}), kLiveSizeTimeout);
  co_return size ? std::optional(*size) : std::nullopt;
}

void AddLiveSize(std::optional<LiveDataSize>& total, const std::optional<LiveDataSize>& part) {
  if (!part) total.reset();
  if (total && part) *total += *part;
}

std::string GetGenerationDirectory(std::string_view backup_directory, uint32_t number) {
  return fmt::format("{}/{}{}", backup_directory, kGenerationPrefix, number);
}

Task<Result<std::vector<BackupGeneration>>> ListGenerations(Runtime& runtime,
                                                            std::string backup_directory) {
  CO_ASSIGN_OR_RETURN(const auto entries,
                      co_await ListEntries(runtime, std::move(backup_directory)));
  co_return GetFinishedGenerations(entries);
}

Task<Status> SaveGeneration(BackupEnvironment& environment, std::string backup_directory,
                            BackupManifest manifest) {
  CO_ASSIGN_OR_RETURN(const auto entries,
                      co_await ListEntries(environment.runtime, backup_directory));
  if (const auto generations = GetFinishedGenerations(entries);
      !generations.empty() && generations.back().started_at == manifest.started_at) {
    co_return {};
  }
  const std::string directory =
      GetGenerationDirectory(backup_directory, entries.empty() ? 1 : entries.back().number + 1);
  for (const BackupManifest::Part& part : manifest.parts) {
    const Status status =
        co_await LinkPart(environment, manifest, part, backup_directory + "/" + part.name,
                          directory + "/" + part.name);
    if (!status) {
      co_return MakeError(status.error().code,
                          "cannot keep the previous backup, which stays current: {}. On a file "
                          "system without hard links, pass --keep-generations 0",
                          status.error());
    }
  }
  co_return co_await WriteBackupManifest(environment.runtime, directory, manifest);
}

std::vector<uint32_t> SelectKeptGenerations(std::span<const BackupGeneration> generations,
                                            uint32_t count, const BackupGeneration& current) {
  if (count == 0) return {};
  std::vector<uint32_t> numbers;
  std::vector<BackupGeneration> later_large_generations;
  for (size_t index = generations.size(); index-- > 0;) {
    const BackupGeneration& generation = generations[index];
    const bool precedes_shrink =
        (IsLarger(generation, current, kShrinkRatio) ||
         HasUnrestoredKeys(generations, index, current)) &&
        std::ranges::all_of(later_large_generations, [&](const BackupGeneration& later) {
          return IsLarger(generation, later, kDistinctSizeRatio);
        });
    // One without a live size may consist of garbage, so it displaces none.
    if (precedes_shrink && generation.live_size) later_large_generations.push_back(generation);
    if (precedes_shrink || numbers.size() < count) numbers.push_back(generation.number);
  }
  return numbers;
}

Task<Status> PruneGenerations(BackupEnvironment& environment, std::string backup_directory,
                              uint32_t count, const BackupManifest& current) {
  CO_ASSIGN_OR_RETURN(const auto entries,
                      co_await ListEntries(environment.runtime, std::move(backup_directory)));
  const std::vector<uint32_t> kept_numbers =
      SelectKeptGenerations(GetFinishedGenerations(entries), count, DescribeGeneration(0, current));
  for (const GenerationEntry& entry : entries) {
    if (entry.generation && std::ranges::count(kept_numbers, entry.number) > 0) continue;
    CO_RETURN_IF_ERROR(
        co_await RemoveCopyDirectory(environment.runtime, environment.scheduler, entry.path));
  }
  co_return {};
}

}  // namespace pinkv
