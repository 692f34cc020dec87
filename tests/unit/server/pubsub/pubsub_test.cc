#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "server/commands/command_table.h"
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
