#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>
#include <set>
#include <string>
#include <vector>

#include "server/commands/command_table.h"
#include "server/commands/glob.h"
#include "server/pubsub/key_events.h"
#include "server/pubsub/message_broker.h"

namespace pinkv {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::vector<std::string> TakePayloads(MessageBroker& broker, uint64_t mailbox_id) {
  std::vector<std::string> payloads;
  for (const auto& message : broker.TakeMessages(mailbox_id).messages) {
    payloads.push_back(message->payload);
  }
  return payloads;
}

TEST(KeyEventsTest, EveryWriteCommandHasARule) {
  const CommandTable table;
  for (const CommandTable::Entry& entry : table.entries()) {
    std::vector<Command> commands = entry.subcommands;
    commands.push_back(entry.command);
    for (const Command& command : commands) {
      EXPECT_TRUE(!command.HasFlag(CommandFlag::kWrite) || HasKeyspaceEventRule(command))
          << command.name;
    }
  }
}

TEST(SubscriptionTableTest, IndexFindsExactlyTheMatchingPatterns) {
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed)
  const auto draw_text = [&](std::string_view alphabet) {
    std::string text(random() % 6, ' ');
    for (char& byte : text) byte = alphabet[random() % alphabet.size()];
    return text;
  };
  using std::string_view_literals::operator""sv;
  SubscriptionTable table;
  std::set<std::string> patterns;
  for (int round = 0; round < 2000; ++round) {
    const Topic topic{TopicKind::kPattern, draw_text("aaabb\0\xff*?[]\\"sv), kAllShards};
    if (patterns.insert(topic.name).second) {
      table.AddSubscription(topic, 1);
    } else {
      patterns.erase(topic.name);
      table.RemoveSubscription(topic, 1);
    }
    const Message message{.channel = draw_text("aab\0\xff*"sv)};
    std::multiset<std::string> expected;
    for (const std::string& pattern : patterns) {
      GlobMatcher matcher(pattern, message.channel);
      matcher.Advance(SIZE_MAX);
      if (matcher.result() == true) expected.insert(pattern);
    }
    std::multiset<std::string> actual;
    const auto search =
        table.TestPatterns(message, UINT64_MAX, [&](auto& entry, bool is_match, auto) {
          if (is_match) actual.insert(entry.first);
        });
    ASSERT_TRUE(search.is_complete);
    ASSERT_EQ(actual, expected) << message.channel;
  }
}

TEST(SubscriptionTableTest, PatternsWithOtherPrefixesTakeNoSteps) {
  SubscriptionTable table;
  for (int index = 0; index < 100'000; ++index) {
    table.AddSubscription({TopicKind::kPattern, fmt::format("user:{}:*", index), kAllShards},
                          index);
  }
  std::vector<uint64_t> ids;
  const auto search =
      table.VisitCandidates({.channel = "user:54321:cart"}, 1000,
                            [&](const auto& entry) { ids.push_back(entry.second); });
  EXPECT_TRUE(search.is_complete);
  EXPECT_THAT(ids, ElementsAre(54321));
}

TEST(SubscriptionTableTest, SearchStopsAtItsLimit) {
  constexpr uint64_t kStepLimit = 100'000;
  for (const auto& [prefix, count, channel] :
       {std::tuple{"*" + std::string(1000, 'a'), 200, std::string(65536, 'a')},
        {"*[" + std::string(1000, 'Z') + "]", 5000, "orders:created"},
        {"*", 100'000, "orders:created"}}) {
    SubscriptionTable table;
    for (int index = 0; index < count; ++index) {
      table.AddSubscription({TopicKind::kPattern, prefix + std::to_string(index), kAllShards}, 7);
    }
    std::vector<uint64_t> ids;
    const auto search = table.VisitCandidates(
        {.channel = channel}, kStepLimit, [&](const auto& entry) { ids.push_back(entry.second); });
    EXPECT_FALSE(search.is_complete);
    EXPECT_LT(search.step_count, kStepLimit + 2 * kMaxTopicPatternBytes);
    EXPECT_THAT(ids, ElementsAre(7));
  }
}

TEST(MessageBrokerTest, HeldMessagesReachALaterNodeInOrder) {
  MessageBroker broker;
  const uint64_t client_mailbox_id = broker.OpenMailbox(Party::kClient, [] {});
  const uint64_t node_mailbox_id = broker.OpenMailbox(Party::kNode, [] {});
  const Topic topic{TopicKind::kChannel, "news", kAllShards};
  broker.AddTopic(client_mailbox_id, topic);
  broker.HoldMessagesForNodes();
  EXPECT_TRUE(broker.HasKeyEventTopics());
  broker.Publish({MessageKind::kGlobal, {}, "news", "1"});
  broker.AddTopic(node_mailbox_id, topic);
  broker.Publish({MessageKind::kGlobal, {}, "news", "remote"}, Party::kNode);
  broker.Publish({MessageKind::kGlobal, {}, "news", "2"});
  EXPECT_THAT(TakePayloads(broker, client_mailbox_id), ElementsAre("1", "remote", "2"));
  EXPECT_THAT(TakePayloads(broker, node_mailbox_id), IsEmpty());
  broker.ReleaseMessagesForNodes();
  broker.Publish({MessageKind::kGlobal, {}, "news", "3"});
  EXPECT_THAT(TakePayloads(broker, node_mailbox_id), ElementsAre("1", "2", "3"));
  EXPECT_THAT(TakePayloads(broker, client_mailbox_id), ElementsAre("3"));
}

TEST(MessageBrokerTest, AMailboxGetsAMessageOnceAndOnlyTheEventsOfItsShard) {
  MessageBroker broker;
  const uint64_t mailbox_id = broker.OpenMailbox(Party::kClient, [] {});
  broker.AddTopic(mailbox_id, {TopicKind::kChannel, "__key", ShardId{1}});
  broker.AddTopic(mailbox_id, {TopicKind::kPattern, "_*", ShardId{1}});
  broker.Publish({MessageKind::kKeyEvent, ShardId{2}, "__key", "other shard"});
  broker.Publish({MessageKind::kKeyEvent, ShardId{1}, "__key", "own shard"});
  broker.Publish({MessageKind::kSharded, {}, "__key", "shard channel"});
  broker.Publish({MessageKind::kGlobal, {}, "__key", "global"});
  EXPECT_THAT(TakePayloads(broker, mailbox_id), ElementsAre("own shard", "global"));
}

TEST(MessageBrokerTest, AForwardedMessageIsNotForwardedAgain) {
  MessageBroker broker;
  const uint64_t mailbox_id = broker.OpenMailbox(Party::kNode, [] {});
  broker.SetTopicListener([] {});
  broker.AddTopic(mailbox_id, {TopicKind::kChannel, "news", kAllShards});
  broker.Publish({MessageKind::kGlobal, {}, "news", "remote"}, Party::kNode);
  broker.Publish({MessageKind::kGlobal, {}, "news", "local"});
  EXPECT_THAT(TakePayloads(broker, mailbox_id), ElementsAre("local"));
  EXPECT_THAT(broker.TakeTopicChanges().changes, IsEmpty());
}

TEST(MessageBrokerTest, OnlyTopicsThatCanMatchKeyEventsCount) {
  MessageBroker broker;
  const uint64_t mailbox_id = broker.OpenMailbox(Party::kClient, [] {});
  for (const std::string pattern : {"*", "_?key*", "__keyevent@0__:e*", "[_]*", "chat*", "_k*"}) {
    const Topic topic{TopicKind::kPattern, pattern, kAllShards};
    broker.AddTopic(mailbox_id, topic);
    EXPECT_EQ(broker.HasKeyEventTopics(), pattern != "chat*" && pattern != "_k*") << pattern;
    broker.RemoveTopic(mailbox_id, topic);
  }
}

TEST(MessageBrokerTest, AFullMailboxDropsTheLaterMessagesAndReportsThat) {
  MessageBroker broker;
  const uint64_t mailbox_id = broker.OpenMailbox(Party::kClient, [] {});
  broker.AddTopic(mailbox_id, {TopicKind::kChannel, "news", kAllShards});
  for (int index = 0; index < 40; ++index) {
    broker.Publish({MessageKind::kGlobal, {}, "news", std::string(kMiB, 'x')});
  }
  EXPECT_TRUE(broker.IsCongested());
  const MessageBroker::Delivery delivery = broker.TakeMessages(mailbox_id);
  EXPECT_EQ(delivery.messages.size(), 32);
  EXPECT_TRUE(delivery.has_overflowed);
  EXPECT_FALSE(broker.IsCongested());
}

}  // namespace
}  // namespace pinkv
