#include "tools/cli/background_process.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <span>
#include <utility>

#include "tools/cli/files.h"

namespace pinkv {
namespace {

constexpr uint64_t kQuotedLogBytes = 4 * kKiB;
constexpr size_t kQuotedLogLines = 5;

// etcd reads its flags from ETCD_* variables too, which would override the local configuration.
std::vector<char*> BuildEnvironment() {
  std::vector<char*> environment;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view variable = *entry;
    if (!variable.starts_with("ETCD_") || variable.starts_with("ETCD_UNSUPPORTED_ARCH=")) {
      environment.push_back(*entry);
    }
  }
  environment.push_back(nullptr);
  return environment;
}

Result<pid_t> SpawnDetached(std::vector<std::string> arguments, const std::string& log_path) {
  const FileDescriptor log(open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!log.is_valid()) return MakeFileError(errno, "cannot open", log_path);
  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  posix_spawn_file_actions_init(&actions);
  posix_spawnattr_init(&attributes);
  const absl::Cleanup destroy = [&] {
    posix_spawn_file_actions_destroy(&actions);
    posix_spawnattr_destroy(&attributes);
  };
  posix_spawn_file_actions_adddup2(&actions, log.get(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, log.get(), STDERR_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  // The pid file may be read before the program has been loaded and handles SIGHUP.
  sigset_t blocked_signals;
  sigemptyset(&blocked_signals);
  sigaddset(&blocked_signals, SIGHUP);
  posix_spawnattr_setsigmask(&attributes, &blocked_signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK);

  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(),
                         [](std::string& text) { return text.data(); });
  pid_t id = 0;
  const int error = posix_spawnp(&id, pointers[0], &actions, &attributes, pointers.data(),
                                 BuildEnvironment().data());
  if (error != 0) return MakeFileError(error, "cannot start", arguments[0]);
  return id;
}

std::string ReadLogTail(const std::string& path) {
  std::error_code error;
  const uint64_t size = std::filesystem::file_size(path, error);
  const auto text = ReadTextFile(path, error ? 0 : size - std::min(size, kQuotedLogBytes));
  if (!text) return text.error().message;
  const std::vector<std::string> lines = absl::StrSplit(*text, '\n', absl::SkipEmpty());
  return fmt::format(
      "{}", fmt::join(std::span(lines).last(std::min(lines.size(), kQuotedLogLines)), "\n  "));
}

}  // namespace

BackgroundProcess::BackgroundProcess(pid_t id, std::string data_directory)
    : id_(id),
      data_directory_(std::move(data_directory)),
      descriptor_(static_cast<int>(syscall(SYS_pidfd_open, id, 0))) {}

Result<BackgroundProcess> BackgroundProcess::Start(std::vector<std::string> arguments,
                                                   const std::string& data_directory) {
  arguments.insert(arguments.end(), {"--data-dir", data_directory});
  ASSIGN_OR_RETURN(const pid_t id, SpawnDetached(std::move(arguments), data_directory + ".log"));
  BackgroundProcess process(id, data_directory);
  const Status status = process.descriptor_.is_valid()
                            ? WriteTextFile(data_directory + ".pid", fmt::format("{}\n", id))
                            : MakeFileError(errno, "cannot open a pidfd for", data_directory);
  if (status) return process;
  // The id of a child is not reused before its parent has waited for it.
  kill(id, SIGKILL);
  return std::unexpected(status.error());
}

std::optional<BackgroundProcess> BackgroundProcess::Find(const std::string& data_directory) {
  const auto text = ReadTextFile(data_directory + ".pid");
  pid_t id = 0;
  if (!text || !absl::SimpleAtoi(*text, &id)) return std::nullopt;
  // The pidfd is opened first: if the id is reused afterwards, it still names the old process.
  BackgroundProcess process(id, data_directory);
  const auto command_line = ReadTextFile(fmt::format("/proc/{}/cmdline", id));
  if (!process.descriptor_.is_valid() || !command_line ||
      !command_line->contains(fmt::format("{0}--data-dir{0}{1}{0}", '\0', data_directory))) {
    return std::nullopt;
  }
  return process;
}

void BackgroundProcess::SendSignal(int signal) const {
  syscall(SYS_pidfd_send_signal, descriptor_.get(), signal, nullptr, 0);
}

bool BackgroundProcess::WaitForExit(Duration timeout) const {
  pollfd request{.fd = descriptor_.get(), .events = POLLIN};
  return poll(&request, 1, static_cast<int>(std::max<int64_t>(timeout / 1ms, 0))) > 0;
}

Status BackgroundProcess::CheckRunning() const {
  if (!WaitForExit(0s)) return {};
  const std::string log_path = data_directory_ + ".log";
  return MakeError(ErrorCode::kAborted, "process {} has exited; {} ends with:\n  {}", id_, log_path,
                   ReadLogTail(log_path));
}

}  // namespace pinkv
