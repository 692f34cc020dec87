// The read-back lists the whole sorted set in pages. Each page includes the first entry of the
// next, so the order is checked across pages, and its first member is then asked for its exact
// rank.

#include <algorithm>

#include "load/keyspaces.h"
#include "load/leaderboard_model.h"

namespace pinkv::bench {
namespace {

using Snapshot = LeaderboardModel::Snapshot;

constexpr uint32_t kTopCount = 100;
constexpr uint32_t kFixedLeaderCount = 4;
constexpr uint32_t kPageSize = 500;
constexpr size_t kPageConcurrency = 8;

std::string ChooseKey(const DatasetOptions& options) {
  if (!options.leaderboard_key.empty()) return options.leaderboard_key;
  return fmt::format("{}:leaderboard:{{{}}}", options.key_prefix,
                     FindHashTags()[options.slots.first.value]);
}

class LeaderboardKeyspace final : public Keyspace {
 public:
  explicit LeaderboardKeyspace(const DatasetOptions& options)
      : key_(ChooseKey(options)),
        slot_(ComputeSlot(key_)),
        model_(options.random_seed, options.member_count),
        listings_(options.member_count),
        first_page_members_(CountPages()) {}

  uint32_t size() const override { return model_.member_count(); }
  SlotId GetSlot(uint32_t /*index*/) const override { return slot_; }
  std::string_view FormatKey(uint32_t /*index*/, std::string& /*buffer*/) const override {
    return key_;
  }

  Ticket BeginCommand(const Command& command, EncodingBuffers& buffers) override {
    const uint32_t index = command.index;
    const std::string_view name = GetActionName(command.action);
    std::string& output = buffers.output;
    switch (command.action) {
      case Action::kZincrby:
        AppendRequest(output, {name, key_, fmt::to_string(model_.ComputeStep(index)),
                               FormatMemberName(index)});
        return {model_.BeginIncrement(index)};
      case Action::kZscore:
      case Action::kZrevrank:
        AppendRequest(output, {name, key_, FormatMemberName(index)});
        return TakeSnapshot(index);
      case Action::kTop100:
        AppendRangeRequest(0, kTopCount - 1, output);
        return SampleLeaders(index);
      case Action::kReadPage:
        AppendRangeRequest(index * kPageSize, (index + 1) * kPageSize, output);
        return {};
      case Action::kReadPageRank:
        AppendRequest(output, {name, key_, FormatMemberName(*first_page_members_[index])});
        return {};
      case Action::kPreload:
        AppendInitialPage(index, output);
        return {};
      default:
        AppendRequest(output, {name, key_});
        return {};
    }
  }

  Verdict FinishCommand(const Command& command, const Ticket& ticket,
                        const Response& response) override {
    const uint32_t index = command.index;
    if (command.action == Action::kZincrby) {
      const int64_t score = response.reply ? ParseCount(*response.reply) : 0;
      return model_.FinishIncrement({index, score}, ticket[0], response.outcome);
    }
    if (!response.reply) return {};
    const ReplyView reply = *response.reply;
    switch (command.action) {
      case Action::kZscore:
        if (reply.type() == ReplyType::kNull) return RejectMissingCounter(ticket[0]);
        return model_.CheckScore({index, ParseCount(reply)}, ticket[0]);
      case Action::kZrevrank:
        return model_.CheckRank(index, {ticket[0], ticket[1], ticket[2]}, ParseCount(reply));
      case Action::kTop100:
        return CheckTop(index, ticket, reply);
      case Action::kReadPage:
        return CheckPage(index, reply);
      case Action::kReadPageRank:
        return CheckIntegerReply(response, index * kPageSize, index * kPageSize);
      case Action::kZcard:
        return CheckIntegerReply(response, size(), size());
      default:
        return CheckIntegerReply(response, 0, kPageSize);
    }
  }

  std::vector<Scan> ListPreloadScans() override {
    return {{this, Action::kClear, 1},
            {this, Action::kPreload, CountPages(), nullptr, kPageConcurrency}};
  }

  std::vector<Scan> ListReadBackScans() override {
    const auto has_first_member = [this](uint32_t page) {
      return first_page_members_[page].has_value();
    };
    // A server stores the member-to-score mapping apart from the ranking.
    const auto needs_score_lookup = [this](uint32_t member) {
      return listings_[member] == Listing::kCorrect && model_.HasIncrements(member);
    };
    return {{this, Action::kZcard, 1},
            {this, Action::kReadPage, CountPages(), nullptr, kPageConcurrency},
            {this, Action::kReadPageRank, CountPages(), has_first_member, kPageConcurrency},
            {this, Action::kZscore, size(), needs_score_lookup}};
  }

  Verdict FinishReadBack() override {
    uint64_t member_count = 0;
    uint64_t write_count = 0;
    for (uint32_t member = 0; member < size(); ++member) {
      if (listings_[member] != Listing::kMissing) continue;
      ++member_count;
      write_count += 1 + model_.GetMinIncrementCount(member);
    }
    if (member_count == 0) return {};
    return MakeStaleAnswer(write_count, "{} members of {} are missing", member_count, key_);
  }

  void EncodeTo(std::string& output) const override { model_.EncodeTo(output); }
  void DecodeFrom(ByteReader& reader) override { model_.DecodeFrom(reader); }

 private:
  // How a member appeared in the pages.
  enum class Listing : uint8_t { kMissing, kCorrect, kWrong };

  uint32_t CountPages() const { return (model_.member_count() + kPageSize - 1) / kPageSize; }

  Ticket TakeSnapshot(uint32_t member) const {
    const Snapshot snapshot = model_.TakeSnapshot(member);
    return {snapshot.min_increment_count, snapshot.max_increment_count, snapshot.min_rank};
  }

  // A top-100 reply must be current for one leader per ticket element: the most popular members,
  // whose scores change most often, and others that vary with the command's index.
  uint32_t SelectLeader(uint32_t command_index, uint32_t sample) const {
    const uint32_t offset = sample < kFixedLeaderCount ? 0 : command_index * kFixedLeaderCount;
    return (offset + sample) % model_.leader_count();
  }

  Ticket SampleLeaders(uint32_t command_index) const {
    Ticket ticket{};
    for (uint32_t sample = 0; sample < ticket.size(); ++sample) {
      ticket[sample] = model_.GetMinIncrementCount(SelectLeader(command_index, sample));
    }
    return ticket;
  }

  void AppendRangeRequest(uint32_t first_rank, uint32_t last_rank, std::string& output) const {
    AppendRequest(output, {"ZREVRANGE", key_, fmt::to_string(first_rank), fmt::to_string(last_rank),
                           "WITHSCORES"});
  }

  void AppendInitialPage(uint32_t page, std::string& output) const {
    std::vector<std::string> arguments = {"ZADD", key_};
    const uint32_t end_member = std::min(size(), (page + 1) * kPageSize);
    for (uint32_t member = page * kPageSize; member < end_member; ++member) {
      arguments.push_back(fmt::to_string(model_.ComputeScore(member, 0)));
      arguments.push_back(FormatMemberName(member));
    }
    AppendRequest(output, std::vector<std::string_view>(arguments.begin(), arguments.end()));
  }

  std::expected<std::vector<ScoredMember>, Violation> ParseEntries(ReplyView reply) const {
    if (reply.size() % 2 != 0) return MakeWrongAnswer("expected pairs of member and score");
    std::vector<ScoredMember> entries;
    entries.reserve(reply.size() / 2);
    for (size_t index = 0; index < reply.size(); index += 2) {
      const uint32_t member = ParseMemberName(reply[index].text()).value_or(size());
      if (member >= size())
        return MakeWrongAnswer("member {} was never added", reply[index].ToString());
      entries.push_back({member, ParseCount(reply[index + 1])});
    }
    return entries;
  }

  Verdict CheckEntries(std::span<const ScoredMember> entries, size_t expected_count) const {
    if (entries.size() == expected_count) return model_.CheckRange(entries);
    return MakeWrongAnswer("has {} entries, expected {}", entries.size(), expected_count);
  }

  Verdict CheckTop(uint32_t command_index, const Ticket& ticket, ReplyView reply) {
    ASSIGN_OR_RETURN(const std::vector<ScoredMember> top, ParseEntries(reply));
    RETURN_IF_ERROR(CheckEntries(top, std::min(kTopCount, size())));
    for (uint32_t sample = 0; sample < ticket.size(); ++sample) {
      RETURN_IF_ERROR(
          model_.CheckTopIncludes(top, SelectLeader(command_index, sample), ticket[sample]));
    }
    return {};
  }

  Verdict CheckPage(uint32_t page, ReplyView reply) {
    ASSIGN_OR_RETURN(std::vector<ScoredMember> entries, ParseEntries(reply));
    Verdict verdict = CheckEntries(entries, std::min(kPageSize + 1, size() - page * kPageSize));
    if (entries.size() > kPageSize) entries.resize(kPageSize);
    if (!entries.empty()) first_page_members_[page] = entries.front().member;
    for (const ScoredMember& entry : entries) {
      Verdict entry_verdict = model_.CheckScore(entry, model_.GetMinIncrementCount(entry.member));
      const Listing listing = entry_verdict ? Listing::kCorrect : Listing::kWrong;
      if (listings_[entry.member].exchange(listing) != Listing::kMissing) {
        entry_verdict = MakeWrongAnswer("{} is listed twice", FormatMemberName(entry.member));
      }
      MergeVerdict(verdict, std::move(entry_verdict));
    }
    return verdict;
  }

  std::string key_;
  SlotId slot_;
  LeaderboardModel model_;
  std::vector<std::atomic<Listing>> listings_;
  std::vector<std::optional<uint32_t>> first_page_members_;
};

}  // namespace

std::unique_ptr<Keyspace> CreateLeaderboardKeyspace(const DatasetOptions& options) {
  return std::make_unique<LeaderboardKeyspace>(options);
}

}  // namespace pinkv::bench
