#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>

#include "base/logging.h"
#include "node/admin/operation_requests.h"
#include "streaming/archive/time_text.h"
#include "tools/cli/files.h"
#include "tools/cli/output.h"
#include "tools/cli/redis_options.h"
#include "tools/cli/subcommands.h"
#include "tools/feed/change_feed.h"
#include "tools/feed/export_control.h"
#include "tools/feed/exporter.h"

namespace pinkv {
namespace {

constexpr std::string_view kScratchPrefix = "pinkv-export-";
constexpr Duration kConsumerPollInterval = 2ms;
constexpr uint64_t kMirrorCacheBytes = 256 * kMiB;

struct ChangesArguments {
  ObjectLocation location;
  std::string start_time;
  std::string cursor;
  std::string cursor_file;
  std::string slots;
  FeedOptions options;
};

struct ExportArguments {
  ObjectLocation location;
  RedisLocationFlags target;
  std::string scratch_parent = "/var/tmp";
  bool finishes = false;
  std::optional<uint32_t> timeout_seconds;
  ExportOptions options;
};

// A reader that blocks must not stop the event loop, which renews the registration.
Task<Status> WriteStandardOutput(Runtime& runtime, std::string_view text) {
  bool is_written = false;
  co_await runtime.RunOnWorker([&](const std::stop_token& /*stop*/) {
    is_written = std::fwrite(text.begin(), 1, text.size(), stdout) == text.size() &&
                 std::fflush(stdout) == 0;
  });
  if (is_written) co_return {};
  co_return MakeError(ErrorCode::kIo, "cannot write to standard output");
}

// Returns at once unless standard output is a pipe or a socket.
Task<Status> WaitUntilOutputIsRead(Runtime& runtime) {
  struct stat output{};
  if (fstat(STDOUT_FILENO, &output) != 0) {
    co_return MakeError(ErrorCode::kIo, "cannot inspect standard output");
  }
  if (!S_ISFIFO(output.st_mode) && !S_ISSOCK(output.st_mode)) co_return {};
  for (;; co_await runtime.Sleep(kConsumerPollInterval)) {
    int unread_bytes = 0;
    pollfd descriptor{.fd = STDOUT_FILENO};
    // The close of a socket discards its unread bytes, and a pipe keeps them.
    if (ioctl(STDOUT_FILENO, S_ISFIFO(output.st_mode) ? FIONREAD : TIOCOUTQ, &unread_bytes) != 0 ||
        (poll(&descriptor, 1, 0) > 0 && (unread_bytes > 0 || S_ISSOCK(output.st_mode)))) {
      co_return MakeError(ErrorCode::kIo,
                          "the consumer has closed standard output, so the cursor is not saved");
    }
    if (unread_bytes == 0) co_return {};
  }
}

Task<Status> SaveCursor(Runtime& runtime, std::string path, std::string cursor) {
  Status status;
  co_await runtime.RunOnWorker([&](const std::stop_token& /*stop*/) {
    // The cursor must not reach the disk before the lines. EINVAL is for a pipe or a terminal.
    status = fdatasync(STDOUT_FILENO) == 0 || errno == EINVAL
                 ? WriteTextFile(path, cursor + "\n")
                 : MakeError(ErrorCode::kIo, "cannot sync standard output");
  });
  co_return status;
}

Result<std::optional<changes::Cursor>> LoadCursor(const ChangesArguments& arguments) {
  const std::string& path = arguments.cursor_file;
  if (!path.empty() && std::filesystem::exists(path)) {
    ASSIGN_OR_RETURN(const std::string text, ReadTextFile(path));
    auto cursor = changes::ParseCursor(text.substr(0, text.find_last_not_of("\r\n") + 1));
    if (!cursor) return MakeError(cursor.error().code, "{}: {}", path, cursor.error());
    return *std::move(cursor);
  }
  if (arguments.cursor.empty()) return std::nullopt;
  return changes::ParseCursor(arguments.cursor);
}

Task<Status> RunChanges(Runtime& runtime, const ChangesArguments& arguments) {
  SetLogLevel(LogLevel::kWarning);
  FeedOptions options = arguments.options;
  CO_ASSIGN_OR_RETURN(options.cursor, LoadCursor(arguments));
  options.starts_at_end = arguments.start_time == "latest";
  if (!arguments.start_time.empty() && !options.starts_at_end) {
    CO_ASSIGN_OR_RETURN(options.start_time, archive::ParseTime(arguments.start_time));
  }
  if (!arguments.slots.empty()) options.slots = ParseSlots(arguments.slots).value();
  options.write_lines = std::bind_front(WriteStandardOutput, std::ref(runtime));
  if (!arguments.cursor_file.empty()) {
    options.wait_until_read = std::bind_front(WaitUntilOutputIsRead, std::ref(runtime));
    options.save_cursor = std::bind_front(SaveCursor, std::ref(runtime), arguments.cursor_file);
  }
  CO_ASSIGN_OR_RETURN(const auto source, co_await archive::Archive::Open(runtime, OpenObjectStore,
                                                                         arguments.location));
  co_return co_await RunChangeFeed(*source, std::move(options));
}

// A running export has its directory locked, so the others are those of killed ones.
void RemoveAbandonedDirectories(const std::string& parent) {
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(parent, ignored)) {
    const std::filesystem::path mirror = entry.path() / "mirror";
    if (entry.path().filename().string().starts_with(kScratchPrefix) &&
        !entry.is_symlink(ignored) && std::filesystem::exists(mirror, ignored) &&
        LockPath(entry.path(), 0s)) {
      std::filesystem::remove_all(entry.path(), ignored);
    }
  }
}

Task<Status> ExportArchive(Runtime& runtime, const ExportArguments& arguments,
                           RedisLocation location, std::string directory) {
  CO_ASSIGN_OR_RETURN(const auto source, co_await archive::Archive::Open(runtime, OpenObjectStore,
                                                                         arguments.location));
  ExportOptions options = arguments.options;
  options.scratch = {directory + "/mirror", kMirrorCacheBytes};
  options.report_progress = [](std::string_view text) { PrintText(stderr, "{}\n", text); };
  RedisCluster target(runtime, std::move(location));
  CO_RETURN_IF_ERROR(co_await target.CheckSeedsShareData());
  CO_ASSIGN_OR_RETURN(const UnixMillis time, co_await RunExport(*source, target, options));
  PrintText(stdout, "The target has every write before {}.\n", archive::FormatTime(time));
  co_return {};
}

Status RunExportCommand(const ExportArguments& arguments) {
  SetLogLevel(LogLevel::kWarning);
  ASSIGN_OR_RETURN(const RedisLocation location,
                   LoadRedisLocation(arguments.target, kRedisPasswordVariable));
  if (arguments.finishes) {
    return RunOnEventLoop([&](Runtime& runtime) -> Task<Status> {
      RedisCluster target(runtime, location);
      CO_RETURN_IF_ERROR(co_await target.CheckSeedsShareData());
      CO_RETURN_IF_ERROR(
          co_await RequestExportFinish(target, 1s * arguments.timeout_seconds.value_or(30)));
      PrintText(stdout, "The target has every write, and the export has ended.\n");
      co_return {};
    });
  }
  ASSIGN_OR_RETURN(const std::string parent, ResolvePath(arguments.scratch_parent));
  RemoveAbandonedDirectories(parent);
  std::string directory = fmt::format("{}/{}XXXXXX", parent, kScratchPrefix);
  if (mkdtemp(directory.data()) == nullptr) {
    return MakeError(ErrorCode::kIo, "cannot create a directory in {}: {}", parent,
                     std::generic_category().message(errno));
  }
  ASSIGN_OR_RETURN(const FileDescriptor lock, LockPath(directory, 1s));
  Status status = RunOnEventLoop(
      [&](Runtime& runtime) { return ExportArchive(runtime, arguments, location, directory); });
  std::error_code ignored;
  std::filesystem::remove_all(directory, ignored);
  return status;
}

void DefineChangesCommand(CommandRegistry& registry) {
  auto& arguments = registry.CreateArguments<ChangesArguments>();
  CLI::App& command = registry.AddCommand(
      registry.application(), "changes", "Print the changes in an archive as JSON lines", [&] {
        return RunOnEventLoop([&](Runtime& runtime) { return RunChanges(runtime, arguments); });
      });
  AddLocationOptions(command, arguments.location)->required();
  CLI::Option* from =
      command
          .add_option("--from", arguments.start_time,
                      "RFC 3339 time, or `latest` (default: the earliest time after the last gap)")
          ->type_name("TIME");
  command.add_option("--cursor", arguments.cursor, "Continue after this checkpoint")
      ->type_name("CURSOR")
      ->excludes(from);
  command
      .add_option("--cursor-file", arguments.cursor_file,
                  "Saves each checkpoint. If it exists, the feed continues from there")
      ->type_name("FILE");
  command.add_flag("--follow", arguments.options.follows, "Wait for further changes");
  command.add_option("--match", arguments.options.pattern, "Only keys that match, as in SCAN")
      ->type_name("PATTERN");
  AddSlotsOption(command, arguments.slots, "Only these slots (default: all)");
}

void DefineExportCommand(CommandRegistry& registry) {
  auto& arguments = registry.CreateArguments<ExportArguments>();
  CLI::App& command = registry.AddCommand(registry.application(), "export",
                                          "Load an archive's state into a Redis or Valkey",
                                          [&] { return RunExportCommand(arguments); });
  CLI::Option* url = AddLocationOptions(command, arguments.location);
  AddRedisOptions(command, "--to", arguments.target)->required();
  command.add_flag("--follow", arguments.options.follows, "Keep the target current until --finish")
      ->needs(url);
  command.add_flag("--replace", arguments.options.replaces_keys, "Delete the target's keys")
      ->needs(url);
  command
      .add_option("--scratch-dir", arguments.scratch_parent,
                  "Directory for a local copy of the data (default: /var/tmp)")
      ->check(CLI::ExistingDirectory);
  CLI::Option* finish =
      command
          .add_flag("--finish", arguments.finishes,
                    "Wait until the running export has the last write, and end it")
          ->excludes(url);
  AddCountOption(command, "--timeout", arguments.timeout_seconds, 1, 86400,
                 "Seconds for which --finish waits (default: 30)")
      ->needs(finish);
  command.callback([url, finish] {
    if (url->empty() && finish->empty()) throw CLI::RequiredError("--url or --finish");
  });
}

}  // namespace

void DefineFeedSubcommands(CommandRegistry& registry) {
  DefineChangesCommand(registry);
  DefineExportCommand(registry);
}

}  // namespace pinkv
