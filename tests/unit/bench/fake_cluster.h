// A simulated Redis Cluster whose servers share one in-memory database.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "base/slots.h"
#include "server/resp/reply_writer.h"
#include "simulation/environment/simulation.h"

namespace pinkv::bench {

using Arguments = std::vector<std::string>;

// Executes the commands that the benchmark sends.
class FakeDatabase {
 public:
  // Returns the encoded reply.
  std::string Execute(const Arguments& arguments);

 private:
  using Ranking = std::set<std::pair<int64_t, std::string>, std::greater<>>;

  void ExecuteKeyCommand(const Arguments& arguments, ReplyWriter& writer);
  void ExecuteHashCommand(const Arguments& arguments, ReplyWriter& writer);
  void ExecuteSortedSetCommand(const Arguments& arguments, ReplyWriter& writer);
  void SetScore(const std::string& member, int64_t score);

  std::map<std::string, std::string> strings_;
  std::map<std::string, std::map<std::string, std::string>> hashes_;
  std::map<std::string, int64_t> ttls_;
  std::map<std::string, int64_t> scores_;
  Ranking ranking_;
};

// Servers 0 and 1 start as the primaries of the lower and upper half of the slots. Servers 2 and 3
// are their replicas.
class FakeCluster {
 public:
  struct Shard {
    SlotSet slots;
    std::vector<size_t> servers;  // The primary is first.
  };

  explicit FakeCluster(Simulation& simulation);

  static Endpoint GetEndpoint(size_t server) { return {fmt::format("server{}", server), 7000}; }
  SimulatedMachine& GetMachine(size_t server) { return *machines_[server]; }
  void KillServer(size_t server);

  std::vector<Shard> shards;
  FakeDatabase database;
  // Produces the reply to each command that was routed correctly, and to WAIT and WAITAOF.
  std::function<std::string(const Arguments&)> handler;
  SlotSet held_slots;       // A command for one of these blocks its connection.
  SlotSet migrating_slots;  // Server 0 redirects these to server 1 with ASK.
  size_t replica_read_count = 0;

 private:
  struct Session {
    size_t server;
    bool is_readonly = false;
    bool is_asking = false;
  };

  Task<> AcceptClients(size_t server);
  Task<> ServeClient(Session session, std::unique_ptr<Socket> socket);
  std::string RouteCommand(Session& session, const Arguments& arguments);
  std::string FormatSlots() const;

  std::vector<SimulatedMachine*> machines_;
  std::deque<TaskScope> tasks_;
};

}  // namespace pinkv::bench
