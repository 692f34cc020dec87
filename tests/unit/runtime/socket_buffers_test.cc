#include "runtime/async/socket_buffers.h"

#include <gtest/gtest.h>

#include <random>
#include <string>

#include "base/units.h"

namespace pinkv {
namespace {

TEST(InputBufferTest, ViewSurvivesAppendUntilPublish) {
  InputBuffer input;
  input.Append("first");
  EXPECT_EQ(input.view(), "");
  input.Publish();
  const std::string_view view = input.view();
  input.Consume(3);
  const std::string large(kMiB, 'x');
  input.Append(large);
  EXPECT_EQ(view, "first");
  EXPECT_EQ(input.unpublished_size(), large.size());
  input.Publish();
  EXPECT_EQ(input.view(), "st" + large);
}

TEST(InputBufferTest, BacklogIsPublishedInOrderAndInParts) {
  InputBuffer input;
  std::string expected;
  std::string received;
  const auto append_pieces = [&](int count) {
    for (; count > 0; --count) {
      const std::string piece(5000 + expected.size() % 9973, static_cast<char>(expected.size()));
      input.Append(piece);
      expected += piece;
    }
  };
  EXPECT_EQ(input.view(), "");
  append_pieces(200);
  for (int round = 0; input.unpublished_size() > 0; ++round) {
    input.InvalidateViews();
    if (round < 10) append_pieces(5);
    input.Publish();
    ASSERT_LT(input.view().size(), 512 * kKiB);
    const std::string_view consumed = input.view().substr(0, input.view().size() - 100);
    received += consumed;
    input.Consume(consumed.size());
  }
  EXPECT_TRUE(received + std::string(input.view()) == expected);
}

TEST(OutputQueueTest, PartialSendsKeepOrderOfBytesAndBuffers) {
  std::seed_seq seed{1};
  std::mt19937 random(seed);
  OutputQueue output;
  std::string expected;
  std::string sent;
  const auto send_bytes = [&](size_t max_size) {
    const size_t initial_size = sent.size();
    for (const iovec& part : output.GetNextParts()) {
      sent.append(static_cast<const char*>(part.iov_base), part.iov_len);
    }
    sent.resize(std::min(sent.size(), initial_size + max_size));
    output.Consume(sent.size() - initial_size);
  };
  for (int index = 0; index < 1000; ++index) {
    const std::string bytes(1 + random() % (2 * kKiB), static_cast<char>(index));
    expected += bytes;
    if (random() % 2 == 0) {
      output.Append(bytes);
    } else {
      output.AppendBuffer(Buffer::CopyPadded(bytes).Slice(0, bytes.size()));
    }
    if (random() % 4 == 0) send_bytes(random() % (8 * kKiB));
    ASSERT_EQ(output.size(), expected.size() - sent.size());
  }
  while (!output.empty()) send_bytes(kMiB);
  EXPECT_EQ(sent, expected);
}

}  // namespace
}  // namespace pinkv
