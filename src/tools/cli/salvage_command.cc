#include "tools/cli/salvage_command.h"

#include <filesystem>

#include "base/logging.h"
#include "node/supervision/saved_metadata.h"
#include "storage/store/copy_directory.h"
#include "tools/cli/files.h"
#include "tools/cli/output.h"
#include "tools/salvage/salvage.h"

namespace pinkv {
namespace {

Result<std::vector<CopyDirectory>> ParseCopyPaths(const std::vector<std::string>& paths) {
  std::vector<CopyDirectory> copies;
  for (const std::string& argument : paths) {
    ASSIGN_OR_RETURN(const std::filesystem::path path, ResolvePath(argument));
    const std::optional<CopyDirectory> copy =
        ParseCopyDirectory(path.parent_path(), path.filename());
    if (!copy) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "{} is not the directory of a copy; expected the name shard-ID-COPY, "
                       "optionally with .damaged or .retained",
                       argument);
    }
    if (!copies.empty() && copies.front().shard != copy->shard) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "{} belongs to shard {}, but {} to shard {}; salvage one shard at a time",
                       argument, copy->shard, paths.front(), copies.front().shard);
    }
    copies.push_back(*copy);
  }
  return copies;
}

Task<Result<ClusterRecord>> FindClusterRecord(Runtime& runtime,
                                              std::set<std::string> data_directories) {
  for (const std::string& directory : data_directories) {
    SavedMetadata metadata(runtime, directory);
    ClusterView view;
    view.ApplyChanges((co_await metadata.Load()).value_or(std::vector<MetadataEntry>{}));
    if (view.cluster) co_return *view.cluster;
  }
  co_return MakeError(ErrorCode::kNotFound,
                      "there is no readable `metadata` file with the cluster's hash seed in {}; "
                      "pass the data directory of any node as --data-dir",
                      fmt::join(data_directories, ", "));
}

void PrintReport(const SalvageReport& report, ShardId shard, const std::string& directory) {
  for (const std::string& error : report.read_errors) PrintText(stdout, "unreadable: {}\n", error);
  for (const std::string& loss : report.losses) PrintText(stdout, "loss: {}\n", loss);
  for (const auto& [slots, other_shard] : report.handoffs) {
    PrintText(stdout, "handoff: slots {} are included, but {} may have later writes to them\n",
              slots.ToString(),
              other_shard == shard ? "another shard" : fmt::format("shard {}", other_shard));
  }
  if (!report.guessed_slots.empty()) {
    PrintText(stdout,
              "guesses: {}/{} is a second backup of slots {}, with the possibly outdated or "
              "incomplete data in place of the errors\n",
              directory, kGuessDirectoryName, report.guessed_slots.ToString());
  }
  PrintText(stdout,
            "Salvaged {} keys of shard {} (slots {}) at log address {} of epoch {} into {}. {}\n",
            report.key_count, shard, report.slots.ToString(), report.end.address, report.end.epoch,
            directory,
            report.losses.empty() ? "Nothing up to that address is lost."
                                  : fmt::format("Losses: {}.", report.losses.size()));
}

}  // namespace

Task<Status> RunSalvage(Runtime& runtime, SalvageArguments arguments) {
  SetLogLevel(LogLevel::kWarning);
  CO_ASSIGN_OR_RETURN(const auto copies, ParseCopyPaths(arguments.copy_paths));
  CO_ASSIGN_OR_RETURN(const std::string output_directory, ResolvePath(arguments.output_directory));
  std::vector<std::string> paths;
  std::set<std::string> data_directories;
  std::map<std::string, FileDescriptor> locks;
  for (const CopyDirectory& copy : copies) {
    paths.push_back(copy.GetPath());
    data_directories.insert(copy.data_directory);
    if (copy.kind != CopyDirectoryKind::kLive || locks.contains(copy.data_directory)) continue;
    Result<FileDescriptor> lock = LockPath(copy.data_directory, 0s);
    if (!lock) {
      co_return MakeError(lock.error().code, "{} may be open; stop its node first: {}",
                          paths.back(), lock.error());
    }
    locks.emplace(copy.data_directory, std::move(*lock));
  }
  if (!arguments.data_directory.empty()) data_directories = {arguments.data_directory};
  CO_ASSIGN_OR_RETURN(const ClusterRecord cluster,
                      co_await FindClusterRecord(runtime, std::move(data_directories)));
  BackgroundScheduler scheduler;
  const ShardId shard = copies.front().shard;
  CO_ASSIGN_OR_RETURN(
      const SalvageReport report,
      co_await SalvageIntoBackup({runtime, scheduler, cluster, shard, paths}, output_directory));
  PrintReport(report, shard, output_directory);
  if (report.losses.empty()) co_return {};
  co_return MakeError(ErrorCode::kDataLoss,
                      "data loss: the backup in {} is complete and can be restored, but the keys "
                      "and slots of the `loss:` lines then answer with an error",
                      output_directory);
}

}  // namespace pinkv
