#include "client/replica_tracker.h"

#include <gmock/gmock.h>

namespace lemark {
namespace {

using namespace std::chrono_literals;

class ReplicaTrackerTest : public testing::Test {
 protected:
  void report_leader(std::initializer_list<ReplicaId> reporters, ReplicaId leader, Term term) {
    tracker_.start_polls(now_);
    const ReplicaStatus status{.term = term, .leader = leader};
    for (const ReplicaId reporter : reporters) tracker_.finish_poll(reporter, &status, now_);
  }

  ReplicaTracker tracker_{0b11111};
  TimePoint now_ = TimePoint() + 1h;
};

TEST_F(ReplicaTrackerTest, OneReplicaCannotDivertClientsFromTheMajoritysLeader) {
  for (int round = 0; round < 10; ++round, now_ += 100ms) {
    report_leader({0, 1, 2}, 1, 3);
    report_leader({4}, 4, 1000);
    EXPECT_EQ(tracker_.get_leader(), 1);
  }
}

TEST_F(ReplicaTrackerTest, MinorityCountsOnlyAfterADelayAndNotForAnOlderTerm) {
  report_leader({0, 1, 2}, 1, 3);
  now_ += 1s;
  for (int round = 0; round < 10; ++round, now_ += 100ms) report_leader({3, 4}, 3, 2);
  EXPECT_EQ(tracker_.get_leader(), 1);
  now_ += 1s;
  report_leader({3, 4}, 4, 4);
  EXPECT_EQ(tracker_.get_leader(), 1);
  for (int round = 0; round < 10; ++round, now_ += 100ms) report_leader({3, 4}, 4, 4);
  EXPECT_EQ(tracker_.get_leader(), 4);
}

TEST_F(ReplicaTrackerTest, ClientsShareOnePollPerReplica) {
  EXPECT_EQ(tracker_.start_polls(now_).size(), 5);
  tracker_.finish_poll(2, nullptr, now_);
  EXPECT_THAT(tracker_.start_polls(now_), testing::IsEmpty());
  EXPECT_THAT(tracker_.start_polls(now_ + 1s), testing::ElementsAre(2));
}

TEST_F(ReplicaTrackerTest, ConcurrentReadsShareAReplicaAndSequentialOnesRotate) {
  const ReplicaId first = tracker_.select_read_replica(1, now_);
  tracker_.record_success(first);
  const ReplicaId second = tracker_.select_read_replica(1, now_);
  EXPECT_NE(second, first);
  EXPECT_EQ(tracker_.select_read_replica(256, now_), second);
  EXPECT_EQ(tracker_.select_read_replica(256, now_), second);
  const ReplicaId third = tracker_.select_read_replica(2, now_);
  EXPECT_NE(third, second);
  tracker_.record_failure(third, now_);
  EXPECT_NE(tracker_.select_read_replica(1, now_), third);
}

TEST_F(ReplicaTrackerTest, SelectsOnlyRespondersWhileAMajorityAnswersPolls) {
  report_leader({0, 2, 4}, no_replica, 1);
  for (const ReplicaId replica : {0, 2, 4}) tracker_.record_failure(replica, now_);
  for (int round = 0; round < 10; ++round) {
    EXPECT_THAT(tracker_.select_read_replica(512, now_), testing::AnyOf(0, 2, 4));
  }
  EXPECT_THAT(tracker_.select_replica(no_replica, now_ + 300ms), testing::AnyOf(1, 3));
}

TEST_F(ReplicaTrackerTest, FailedReplicaGetsOneTrialPerInterval) {
  tracker_.record_failure(3, now_);
  const auto count_selections = [&] {
    int count = 0;
    for (int round = 0; round < 20; ++round) count += tracker_.select_replica(no_replica, now_) == 3 ? 1 : 0;
    return count;
  };
  EXPECT_EQ(count_selections(), 0);
  now_ += 1s;
  EXPECT_EQ(count_selections(), 1);
  tracker_.record_success(3);
  EXPECT_EQ(count_selections(), 4);
}

}  // namespace
}  // namespace lemark
