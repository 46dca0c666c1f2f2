#include "service/origin_queue.h"

#include <gtest/gtest.h>

#include "testing/test_batch.h"

namespace lemark {
namespace {

class OriginQueueTest : public testing::Test {
 protected:
  OriginQueue::SharedOpenBatch push_batch(MemberUsage& member, uint8_t stream_number, char reference) {
    const QueuedBatch queued{make_test_batch("bank01", {{.reference = std::string(1, reference)}})};
    auto open = std::make_shared<OpenBatch>(OpenBatch{queued, {}, member});
    queue_.push_batch(open, stream_number);
    return open;
  }

  std::string pop_references() {
    std::string references;
    while (const auto open = queue_.pop_batch([](const MemberUsage& /*usage*/) { return true; }))
      references += open->queued.batch->items.front().fields.reference;
    return references;
  }

  std::array<MemberUsage, 2> members_;
  OriginQueue queue_;
};

TEST_F(OriginQueueTest, StreamsShareOnlyTheTurnsOfTheirMember) {
  for (const char reference : {'a', 'b', 'c'}) push_batch(members_[0], 0, reference);
  push_batch(members_[0], 1, 'u');
  for (const char reference : {'1', '2', '3'}) push_batch(members_[1], 0, reference);
  EXPECT_EQ(pop_references(), "a1u2b3c");
}

TEST_F(OriginQueueTest, WaitingMembersAreTestedOnceUntilTheyResume) {
  std::vector<MemberUsage> waiting_members(200);
  for (MemberUsage& member : waiting_members) push_batch(member, 0, 'w');
  size_t test_count = 0;
  const auto is_eligible = [&](const MemberUsage& usage) {
    ++test_count;
    return &usage == members_.data();
  };
  constexpr size_t batch_count = 100;
  for (size_t count = 0; count < batch_count; ++count) {
    const auto open = push_batch(members_[0], 0, 'a');
    EXPECT_EQ(queue_.pop_batch(is_eligible), open);
    EXPECT_EQ(queue_.pop_batch(is_eligible), nullptr);
  }
  EXPECT_EQ(test_count, waiting_members.size() + batch_count);
  EXPECT_FALSE(queue_.empty());
  queue_.resume_members();
  EXPECT_EQ(pop_references(), std::string(waiting_members.size(), 'w'));
}

TEST_F(OriginQueueTest, BatchStaysBehindRetryOnItsStream) {
  push_batch(members_[0], 0, 'a');
  push_batch(members_[0], 0, 'b');
  queue_.add_retry(push_batch(members_[0], 0, 'f'), 1);
  push_batch(members_[0], 1, 's');
  EXPECT_EQ(pop_references(), "abfs");
  EXPECT_TRUE(queue_.empty());
}

}  // namespace
}  // namespace lemark
