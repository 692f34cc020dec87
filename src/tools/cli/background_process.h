// A detached process of a local cluster: etcd or a node.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/units.h"
#include "runtime/posix/posix.h"

namespace pinkv {

// A process is identified by its absolute data directory D. Its command line contains "--data-dir
// D", its id is in D.pid and its output in D.log. The handle is a pidfd, so a signal never reaches
// another process that has taken over the id. Destroying the handle leaves the process running.
class BackgroundProcess {
 public:
  // Appends the data directory to `arguments`, and searches PATH for the first of them.
  static Result<BackgroundProcess> Start(std::vector<std::string> arguments,
                                         const std::string& data_directory);
  // Returns nullopt unless the pid file names a running process with that data directory.
  static std::optional<BackgroundProcess> Find(const std::string& data_directory);

  pid_t id() const { return id_; }
  const std::string& data_directory() const { return data_directory_; }

  void SendSignal(int signal) const;
  // Returns false if the process still runs after `timeout`.
  bool WaitForExit(Duration timeout) const;
  // Fails, quoting the end of the log, if the process has exited.
  Status CheckRunning() const;

 private:
  BackgroundProcess(pid_t id, std::string data_directory);

  pid_t id_;
  std::string data_directory_;
  FileDescriptor descriptor_;
};

}  // namespace pinkv
