#include "unit/bench/fake_cluster.h"

#include <algorithm>

#include "server/resp/request_parser.h"

namespace pinkv::bench {

std::string FakeDatabase::Execute(const Arguments& arguments) {
  if (arguments[0] == "WAIT") return ":1\r\n";
  if (arguments[0] == "WAITAOF") return "*2\r\n:1\r\n:1\r\n";
  std::string reply;
  ReplyWriter writer(reply, Protocol::kResp2);
  if (arguments[0].starts_with('H')) {
    ExecuteHashCommand(arguments, writer);
  } else if (arguments[0].starts_with('Z')) {
    ExecuteSortedSetCommand(arguments, writer);
  } else {
    ExecuteKeyCommand(arguments, writer);
  }
  return reply;
}

void FakeDatabase::ExecuteKeyCommand(const Arguments& arguments, ReplyWriter& writer) {
  const std::string& name = arguments[0];
  const std::string& key = arguments[1];
  const bool exists = strings_.contains(key) || hashes_.contains(key);
  if (name == "SET") {
    strings_[key] = arguments[2];
    ttls_[key] = arguments.size() > 3 ? std::stoll(arguments[4]) : -1;
    writer.WriteOk();
  } else if (name == "GET") {
    exists ? writer.WriteBulkString(strings_[key]) : writer.WriteNull();
  } else if (name == "DEL") {
    writer.WriteInteger(strings_.erase(key));
  } else if (name == "INCR") {
    strings_[key] = std::to_string(std::stoll(strings_[key]) + 1);
    writer.WriteInteger(std::stoll(strings_[key]));
  } else if (name == "EXPIRE") {
    ttls_[key] = std::stoll(arguments[2]);
    writer.WriteInteger(exists);
  } else {
    PINKV_CHECK(name == "TTL", "name={}", name);
    writer.WriteInteger(exists ? ttls_.try_emplace(key, -1).first->second : -2);
  }
}

void FakeDatabase::ExecuteHashCommand(const Arguments& arguments, ReplyWriter& writer) {
  auto& fields = hashes_[arguments[1]];
  if (arguments[0] == "HSET") {
    const size_t old_size = fields.size();
    for (size_t index = 2; index < arguments.size(); index += 2)
      fields[arguments[index]] = arguments[index + 1];
    writer.WriteInteger(fields.size() - old_size);
  } else if (arguments[0] == "HDEL") {
    writer.WriteInteger(fields.erase(arguments[2]));
  } else if (arguments[0] == "HINCRBY") {
    const int64_t sum = std::stoll(fields[arguments[2]]) + std::stoll(arguments[3]);
    fields[arguments[2]] = std::to_string(sum);
    writer.WriteInteger(sum);
  } else {
    writer.WriteMapHeader(fields.size());
    for (const auto& [field, value] : fields) {
      writer.WriteBulkString(field);
      writer.WriteBulkString(value);
    }
  }
}

void FakeDatabase::ExecuteSortedSetCommand(const Arguments& arguments, ReplyWriter& writer) {
  const std::string& member = arguments.back();
  if (arguments[0] == "ZADD") {
    const size_t old_size = scores_.size();
    for (size_t index = 2; index < arguments.size(); index += 2)
      SetScore(arguments[index + 1], std::stoll(arguments[index]));
    writer.WriteInteger(scores_.size() - old_size);
  } else if (arguments[0] == "ZCARD") {
    writer.WriteInteger(scores_.size());
  } else if (arguments[0] == "ZREVRANGE") {
    const auto size = std::ssize(ranking_);
    const auto first = std::min<int64_t>(size, std::stoll(arguments[2]));
    const auto count = std::min<int64_t>(size, std::stoll(arguments[3]) + 1) - first;
    writer.WriteMapHeader(count);
    std::for_each_n(std::next(ranking_.begin(), first), count, [&](const auto& entry) {
      writer.WriteBulkString(entry.second);
      writer.WriteBulkString(std::to_string(entry.first));
    });
  } else if (arguments[0] == "ZREVRANK") {
    writer.WriteInteger(std::distance(ranking_.begin(), ranking_.find({scores_[member], member})));
  } else {
    if (arguments[0] == "ZINCRBY") SetScore(member, scores_[member] + std::stoll(arguments[2]));
    writer.WriteBulkString(std::to_string(scores_[member]));
  }
}

void FakeDatabase::SetScore(const std::string& member, int64_t score) {
  ranking_.erase({std::exchange(scores_[member], score), member});
  ranking_.emplace(score, member);
}

FakeCluster::FakeCluster(Simulation& simulation)
    : shards{{SlotSet({0}, {8191}), {0, 2}}, {SlotSet({8192}, {16383}), {1, 3}}},
      handler([this](const Arguments& arguments) { return database.Execute(arguments); }) {
  for (size_t server = 0; server < 4; ++server) {
    machines_.push_back(&simulation.AddMachine(GetEndpoint(server).host));
    tasks_.emplace_back(*machines_.back()).Spawn(AcceptClients(server));
  }
}

void FakeCluster::KillServer(size_t server) {
  tasks_[server].CancelAll();
  machines_[server]->CrashProcess();
}

Task<> FakeCluster::AcceptClients(size_t server) {
  const auto listener = machines_[server]->network().Listen(GetEndpoint(server)).value();
  while (auto socket = co_await listener->Accept())
    tasks_[server].Spawn(ServeClient({server}, std::move(*socket)));
}

Task<> FakeCluster::ServeClient(Session session, std::unique_ptr<Socket> socket) {
  RequestParser parser;
  std::vector<std::string_view> views;
  while (co_await socket->Receive()) {
    while (const size_t size = parser.Parse(socket->input(), views).value()) {
      const Arguments arguments(views.begin(), views.end());
      views.clear();
      socket->Consume(size);
      while (arguments.size() > 1 && held_slots.Contains(ComputeSlot(arguments[1]))) {
        co_await machines_[session.server]->Sleep(1ms);
      }
      socket->Send(RouteCommand(session, arguments));
    }
  }
}

std::string FakeCluster::RouteCommand(Session& session, const Arguments& arguments) {
  const std::string& name = arguments[0];
  const bool is_asking = std::exchange(session.is_asking, name == "ASKING");
  session.is_readonly |= name == "READONLY";
  if (arguments.size() == 1) return "+OK\r\n";
  if (name == "CLUSTER") return FormatSlots();
  if (name.starts_with("WAIT")) return handler(arguments);

  const SlotId slot = ComputeSlot(arguments[1]);
  if (migrating_slots.Contains(slot)) {
    if (session.server == 0) return fmt::format("-ASK {} {}\r\n", slot, GetEndpoint(1).ToString());
    if (is_asking) return handler(arguments);
  }
  const auto owner =
      std::ranges::find_if(shards, [&](const Shard& shard) { return shard.slots.Contains(slot); });
  if (owner->servers.front() == session.server) return handler(arguments);
  if (session.is_readonly && name == "GET" && owner->servers.back() == session.server) {
    ++replica_read_count;
    return handler(arguments);
  }
  return fmt::format("-MOVED {} {}\r\n", slot, GetEndpoint(owner->servers.front()).ToString());
}

std::string FakeCluster::FormatSlots() const {
  std::string reply;
  ReplyWriter writer(reply, Protocol::kResp2);
  size_t range_count = 0;
  for (const Shard& shard : shards) {
    for (const SlotRange& range : shard.slots.ranges()) {
      ++range_count;
      writer.WriteArrayHeader(2 + shard.servers.size());
      writer.WriteInteger(range.first.value);
      writer.WriteInteger(range.last.value);
      for (const size_t server : shard.servers) {
        writer.WriteArrayHeader(3);
        writer.WriteBulkString(GetEndpoint(server).host);
        writer.WriteInteger(GetEndpoint(server).port);
        writer.WriteBulkString(std::to_string(server));
      }
    }
  }
  return fmt::format("*{}\r\n{}", range_count, reply);
}

}  // namespace pinkv::bench
