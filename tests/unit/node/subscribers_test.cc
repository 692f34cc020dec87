// Subscriptions beside restarted nodes and expensive patterns.
#include "client_fixture.h"

namespace pinkv {
namespace {

using testing::ElementsAre;

class SubscribersTest : public ClientTest {
 protected:
  TestClient Subscribe(const std::string& host, const std::string& command) {
    TestClient client = Connect({host, 7000});
    EXPECT_THAT(client.Call(command), testing::EndsWith(" 1]"));
    return client;
  }

  // The patterns are `prefix` with a number and `suffix`.
  TestClient SubscribeToPatterns(const std::string& prefix, size_t count, std::string_view suffix) {
    TestClient client = Connect({"n1", 7000});
    for (size_t index = 0; index < count; ++index) {
      client.Send(fmt::format("PSUBSCRIBE {}{}{}", prefix, index, suffix));
    }
    EXPECT_THAT(ReceiveReplies(client, count).back(),
                testing::EndsWith(fmt::format(" {}]", count)));
    return client;
  }

  // What has arrived after enough time for every link.
  Replies ReceiveMessages(TestClient& client) {
    simulation_.RunFor(3s);
    client.Send("PING");
    Replies messages;
    for (std::string reply; (reply = client.Receive()) != "[pong ]";) {
      messages.push_back(reply);
      if (reply == kClosed) break;
    }
    return messages;
  }

  // Returns once the successor answers.
  TestClient ReplaceProcessOfLastNode(const std::string& name, Duration downtime) {
    node_tasks_.pop_back();
    nodes_.pop_back();
    simulation_.RunFor(downtime);
    Runtime* machine = node_machines_["n3"];
    const NodeOptions options{.name = name,
                              .data_directory = name == "n3" ? "/data" : "/other",
                              .bind_address = "n3",
                              .advertised_host = "n3",
                              .memory_bytes = 64 * kMiB,
                              .segment_size_bytes = kMiB};
    Node& node = nodes_.emplace_back(options, std::span(&machine, 1),
                                     [this](Runtime& loop) { return etcd_.CreateClient(loop); });
    node_tasks_.emplace_back(*machine, node.Run());
    while (!simulation_.RunTask(machine_, machine_.network().Connect({"n3", 7000}))) {
      simulation_.RunFor(1ms);
    }
    return Connect({"n3", 7000});
  }
};

TEST_F(SubscribersTest, RestartedNodeLosesNoMessageOfEarlierOrNewSubscriptions) {
  TestClient earlier = Subscribe("n1", "SUBSCRIBE news");
  for (const Duration downtime : {2000ms, 2300ms, 2600ms, 2900ms}) {
    TestClient publisher = ReplaceProcessOfLastNode("n3", downtime);
    ASSERT_EQ(publisher.Call("PUBLISH news 1"), "0");
    TestClient later = Subscribe("n1", "SUBSCRIBE result");
    publisher.CallPipeline({"PUBLISH result 2", "PUBLISH news 3"});
    EXPECT_THAT(ReceiveMessages(earlier), ElementsAre("[message news 1]", "[message news 3]"));
    EXPECT_THAT(ReceiveMessages(later), ElementsAre("[message result 2]"));
  }
}

TEST_F(SubscribersTest, StartingNodeConfirmsSubscriptionOnlyOnceItHasLinks) {
  TestClient publisher = Connect({"n1", 7000});
  for (const bool is_etcd_available : {true, false}) {
    etcd_.SetAvailable(is_etcd_available);
    TestClient subscriber = ReplaceProcessOfLastNode("n3", 100ms);
    ASSERT_EQ(subscriber.Call("SUBSCRIBE news"), "[subscribe news 1]");
    ASSERT_EQ(publisher.Call("PUBLISH news text"), "0");
    EXPECT_THAT(ReceiveMessages(subscriber), ElementsAre("[message news text]"))
        << "is_etcd_available: " << is_etcd_available;
  }
}

TEST_F(SubscribersTest, NodeWithoutViewConfirmsSubscriptionAfterTimeout) {
  etcd_.SetAvailable(false);
  EXPECT_EQ(ReplaceProcessOfLastNode("n4", 100ms).Call("SUBSCRIBE news"), "[subscribe news 1]");
}

TEST_F(SubscribersTest, NodeAtTheAddressOfAnotherSendsEachMessageOnce) {
  TestClient remote = Subscribe("n1", "SUBSCRIBE news");
  TestClient publisher = ReplaceProcessOfLastNode("n4", 1s);
  simulation_.RunFor(5s);
  TestClient local = Subscribe("n3", "SUBSCRIBE news");
  ASSERT_EQ(publisher.Call("PUBLISH news text"), "1");
  EXPECT_THAT(ReceiveMessages(remote), ElementsAre("[message news text]"));
  EXPECT_THAT(ReceiveMessages(local), ElementsAre("[message news text]"));
}

TEST_F(SubscribersTest, ExpensivePatternsDisconnectOnlyTheirSubscriber) {
  TestClient ordinary = Subscribe("n1", "PSUBSCRIBE *a");
  TestClient remote = Subscribe("n2", "PSUBSCRIBE a*");
  for (const auto& [prefix, count, channel] :
       {std::tuple{"*" + std::string(1000, 'a'), 20, std::string(kMaxChannelBytes, 'a')},
        {"*[" + std::string(1000, 'Z') + "]", 2000, std::string(31, 'a')}}) {
    for (const char* host : {"n1", "n3"}) {
      TestClient expensive = SubscribeToPatterns(prefix, count, "");
      Connect({host, 7000}).Call(fmt::format("PUBLISH {} text", channel));
      EXPECT_THAT(ReceiveMessages(expensive), ElementsAre(kClosed));
      EXPECT_THAT(ReceiveMessages(ordinary), ElementsAre("[pmessage *a " + channel + " text]"));
      EXPECT_THAT(ReceiveMessages(remote), ElementsAre("[pmessage a* " + channel + " text]"));
    }
  }
  EXPECT_EQ(Connect({"n1", 7000}).Call("PUBSUB NUMPAT"), "1");
}

TEST_F(SubscribersTest, PatternsBelowTheLimitOfOneMessageGetATenthOfACore) {
  TestClient ordinary = Subscribe("n1", "SUBSCRIBE orders:created");
  // About 1,500,000 steps per message.
  TestClient expensive = SubscribeToPatterns("*[" + std::string(1000, 'Z') + "]", 100, "");
  TestClient publisher = Connect({"n2", 7000});
  const auto publish = [&](Duration interval) {
    for (int index = 0; index < 100; ++index, simulation_.RunFor(interval)) {
      publisher.Call("PUBLISH orders:created text");
    }
    EXPECT_EQ(ReceiveMessages(ordinary).size(), 100);
  };
  publish(100ms);
  EXPECT_THAT(ReceiveMessages(expensive), ElementsAre());
  publish(1ms);
  EXPECT_THAT(ReceiveMessages(expensive), ElementsAre(kClosed));
}

TEST_F(SubscribersTest, SimplePatternsAreServedAtAnyRateBesideComplexOnes) {
  // About 130,000 steps per message, and 100,000 for the complex patterns.
  TestClient simple = SubscribeToPatterns("orders:*:", 3000, "");
  TestClient complex = SubscribeToPatterns("*[" + std::string(1000, 'Z') + "]", 7, "");
  TestClient publisher = Connect({"n1", 7000});
  constexpr size_t kMessageCount = 800;
  publisher.CallPipeline(std::vector<std::string>(kMessageCount, "PUBLISH orders:europe:777 text"));
  const Replies messages = ReceiveMessages(simple);
  EXPECT_EQ(messages.size(), kMessageCount);
  EXPECT_EQ(messages.back(), "[pmessage orders:*:777 orders:europe:777 text]");
  EXPECT_THAT(ReceiveMessages(complex), ElementsAre(kClosed));
}

TEST_F(SubscribersTest, SimplePatternsBeyondTheirFreeStepsGetATenthOfACore) {
  TestClient ordinary = Subscribe("n1", "PSUBSCRIBE *7");
  // About 1,400,000 steps per message.
  TestClient expensive = SubscribeToPatterns("*:", 10'000, "");
  const std::string channel = std::string(120, 'a') + "7";
  Connect({"n2", 7000}).CallPipeline(std::vector(150, "PUBLISH " + channel + " text"));
  EXPECT_THAT(ReceiveMessages(expensive), ElementsAre(kClosed));
  EXPECT_EQ(ReceiveMessages(ordinary), Replies(150, "[pmessage *7 " + channel + " text]"));
}

TEST_F(SubscribersTest, ManyPatternsWithLiteralPrefixesAreServedAndRemoved) {
  TestClient client = SubscribeToPatterns("user:", 20'000, ":*");
  TestClient publisher = Connect({"n2", 7000});
  publisher.CallPipeline(std::vector<std::string>(1000, "PUBLISH user:777:cart text"));
  EXPECT_EQ(ReceiveMessages(client), Replies(1000, "[pmessage user:777:* user:777:cart text]"));
  // The new subscription meets the table's entry for the old one.
  EXPECT_THAT(client.CallPipeline({"RESET", "PSUBSCRIBE user:9999:*"}),
              ElementsAre("RESET", "[psubscribe user:9999:* 1]"));
  publisher.CallPipeline({"PUBLISH user:777:cart old", "PUBLISH user:9999:cart new"});
  EXPECT_THAT(ReceiveMessages(client), ElementsAre("[pmessage user:9999:* user:9999:cart new]"));
  EXPECT_EQ(Connect({"n1", 7000}).Call("PUBSUB NUMPAT"), "1");
}

}  // namespace
}  // namespace pinkv
