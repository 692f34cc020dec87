#include "unit/cluster/metadata/etcd_cluster.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <utility>

#include "base/check.h"
#include "unit/port_block.h"

namespace pinkv {

EtcdCluster::EtcdCluster(Runtime& runtime, size_t member_count)
    : port_block_(ReservePortBlock(runtime)), process_ids_(member_count) {
  for (size_t index = 0; index < member_count; ++index) StartMember(index);
}

EtcdCluster::~EtcdCluster() {
  for (size_t index = 0; index < process_ids_.size(); ++index) KillMember(index);
}

std::vector<Endpoint> EtcdCluster::GetEndpoints() const {
  std::vector<Endpoint> endpoints(process_ids_.size());
  for (size_t index = 0; index < endpoints.size(); ++index)
    endpoints[index] = GetEndpoint(1 + index);
  return endpoints;
}

void EtcdCluster::StartMember(size_t index) {
  const auto get_peer_url = [&](size_t member) {
    return "http://" + GetEndpoint(5 + member).ToString();
  };
  std::vector<std::string> members(process_ids_.size());
  for (size_t member = 0; member < members.size(); ++member)
    members[member] = fmt::format("m{}={}", member, get_peer_url(member));
  const std::string client_url = "http://" + GetEndpoints()[index].ToString();
  std::vector<std::string> arguments = {
      "etcd",
      fmt::format("--name=m{}", index),
      fmt::format("--data-dir={}/m{}", directory_.path(), index),
      "--listen-client-urls=" + client_url,
      "--advertise-client-urls=" + client_url,
      "--listen-peer-urls=" + get_peer_url(index),
      "--initial-advertise-peer-urls=" + get_peer_url(index),
      fmt::format("--initial-cluster={}", fmt::join(members, ",")),
      "--heartbeat-interval=30",
      "--election-timeout=300",
      "--logger=zap",
      fmt::format("--log-outputs={}/m{}.log", directory_.path(), index)};
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(),
                         [](std::string& text) { return text.data(); });
  process_ids_[index] = fork();
  PINKV_CHECK(process_ids_[index] >= 0);
  if (process_ids_[index] > 0) return;
  // The member must not survive a test that crashes.
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  execvp(pointers[0], pointers.data());
  std::perror("cannot start etcd");
  _exit(1);
}

void EtcdCluster::KillMember(size_t index) {
  const pid_t id = std::exchange(process_ids_[index], 0);
  if (id == 0) return;
  kill(id, SIGKILL);
  waitpid(id, nullptr, 0);
}

void EtcdCluster::PauseMember(size_t index) {
  PINKV_CHECK(process_ids_[index] > 0);
  kill(process_ids_[index], SIGSTOP);
  waitpid(process_ids_[index], nullptr, WUNTRACED);
}

Endpoint EtcdCluster::GetEndpoint(size_t port_offset) const {
  return {"127.0.0.1", static_cast<uint16_t>(port_block_->port() + port_offset)};
}

}  // namespace pinkv
