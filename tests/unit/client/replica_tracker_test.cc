#include "client/replica_tracker.h"

#include <gmock/gmock.h>

#include "client/bypass_policy.h"

namespace lemark {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class ReplicaTrackerTest : public testing::Test {
 protected:
  void report_leader(std::initializer_list<ReplicaId> reporters, ReplicaId leader, Term term) {
    tracker_.start_polls(now_);
    const ReplicaStatus status{.term = term, .leader = leader};
    for (const ReplicaId reporter : reporters) tracker_.finish_poll(reporter, &status, now_);
  }

  // Polls for `duration`. The sites are 2, 5 and 10 ms away. `edit_status` returns false for no answer.
  void run_polls(Duration duration, const std::function<bool(ReplicaStatus&)>& edit_status = {}) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 20ms) {
      commit_index_ += is_committing_ ? 1 : 0;
      tracker_.request_polls({});
      for (const ReplicaId replica : tracker_.start_polls(now_)) open_polls_ |= to_replica_set(replica);
      visit_replicas(open_polls_, [&](ReplicaId replica) {
        ReplicaStatus status{.id = replica, .term = 1, .leader = 4, .commit_index = commit_index_};
        status.last_index = commit_index_ + uncommitted_count_;
        if (edit_status && !edit_status(status)) return;
        open_polls_ &= ~to_replica_set(replica);
        tracker_.finish_poll(replica, &status, now_ + std::array{2ms, 5ms, 10ms}[replica / 2]);
      });
    }
  }

  std::vector<int> list_origins() {
    std::vector<int> origins(4);
    for (size_t index = 0; index < origins.size(); ++index)
      origins[index] = tracker_.find_nearest_replica(index, 0, now_);
    return origins;
  }

  // Of 100 clients.
  size_t count_leaving_clients(ReplicaId replica) {
    size_t count = 0;
    for (uint64_t index = 0; index < 100; ++index) count += tracker_.is_failing(replica, index, now_) ? 1 : 0;
    return count;
  }

  // For `duration`, r0 answers some batches, and has always left another unanswered for `delay`.
  void run_delays(Duration duration, Duration delay,
                  const std::function<bool(ReplicaStatus&)>& edit_status = {}) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      run_polls(20ms, edit_status);
      tracker_.record_receipt(0, delay, now_);
      tracker_.record_delay(0, now_ - delay, now_);
    }
  }

  LogIndex commit_index_ = 100;
  LogIndex uncommitted_count_ = 0;
  bool is_committing_ = true;
  ReplicaSet open_polls_ = 0;
  ReplicaTracker tracker_{{0b00011, 0b01100, 0b10000}};
  TimePoint now_ = TimePoint() + 1h;
};

TEST_F(ReplicaTrackerTest, OneReplicaCannotDivertClientsFromTheMajoritysLeader) {
  for (int round = 0; round < 10; ++round, now_ += 100ms) {
    report_leader({0, 1, 2}, 1, 3);
    report_leader({4}, 4, 1000);
    EXPECT_EQ(tracker_.get_confirmed_leader(now_), 1);
  }
}

TEST(LeaderAvoidanceTest, ClientsAvoidANearLeaderOnlyIfOtherSitesAreRemote) {
  const auto list_origins = [](Duration remote_round_trip, ReplicaSet excluded_replicas) {
    ReplicaTracker tracker({0b00111, 0b11000});
    const TimePoint now = TimePoint() + 1h;
    tracker.request_polls({});
    for (const ReplicaId replica : tracker.start_polls(now)) {
      const ReplicaStatus status{.id = replica, .term = 1, .leader = 1};
      tracker.finish_poll(replica, &status, now + (replica < 3 ? 2ms : remote_round_trip));
    }
    std::vector<int> origins(6);
    for (size_t index = 0; index < origins.size(); ++index)
      origins[index] = tracker.find_nearest_replica(index, excluded_replicas, now + remote_round_trip);
    return origins;
  };
  EXPECT_THAT(list_origins(10ms, 0), ElementsAre(0, 0, 2, 0, 2, 2));
  EXPECT_THAT(list_origins(10ms, to_replica_set(2)), ElementsAre(0, 1, 0, 0, 1, 1));
  EXPECT_THAT(list_origins(2ms, 0), ElementsAre(0, 1, 2, 3, 4, 0));
}

TEST_F(ReplicaTrackerTest, ReplicaThatReportsItselfUnhealthyIsNoOrigin) {
  const auto report_health = [](ReplicaStatus& status) {
    status.is_healthy = status.id != 0;
    return true;
  };
  run_polls(1s, report_health);
  EXPECT_THAT(list_origins(), ElementsAre(0, 1, 0, 1));
  run_polls(1500ms, report_health);
  EXPECT_THAT(list_origins(), ElementsAre(1, 1, 1, 1));
}

TEST_F(ReplicaTrackerTest, PollsFollowTheMembersShareOfALargeLedger) {
  // For 60 s, with `receipt_count` receipts per 10 ms.
  const auto count_rounds = [this](size_t member_count, int receipt_count, Duration wait_duration = {}) {
    tracker_.set_member_count(member_count);
    int round_count = 0;
    for (const TimePoint end_time = now_ + 60s; now_ < end_time; now_ += 10ms) {
      for (int index = 0; index < receipt_count; ++index) tracker_.record_receipt(0, 10ms, now_);
      if (wait_duration > 0ms) tracker_.request_polls(wait_duration);
      const std::vector<ReplicaId> replicas = tracker_.start_polls(now_);
      round_count += replicas.empty() ? 0 : 1;
      const ReplicaStatus status{.term = 1, .leader = 4};
      for (const ReplicaId replica : replicas) tracker_.finish_poll(replica, &status, now_);
    }
    return round_count;
  };
  EXPECT_EQ(count_rounds(50, 0, 40ms), 3000);
  EXPECT_EQ(count_rounds(50, 0), 120);
  EXPECT_NEAR(count_rounds(2000, 0), 3, 1);
  EXPECT_NEAR(count_rounds(2000, 0, 40ms), 3, 1);
  EXPECT_NEAR(count_rounds(2000, 0, 200ms), 60, 1);
  EXPECT_NEAR(count_rounds(4000, 0, 5s), 60, 1);
  EXPECT_GT(count_rounds(2000, 30), 110);
  EXPECT_EQ(count_rounds(2000, 30, 40ms), 3000);
}

TEST_F(ReplicaTrackerTest, ClientsShareOnePollPerReplica) {
  EXPECT_EQ(tracker_.start_polls(now_).size(), 5);
  tracker_.finish_poll(2, nullptr, now_);
  EXPECT_THAT(tracker_.start_polls(now_), testing::IsEmpty());
  EXPECT_THAT(tracker_.start_polls(now_ + 1s), testing::ElementsAre(2));
}

TEST_F(ReplicaTrackerTest, SuspendedPollerKeepsItsRoleUntilItCloses) {
  ASSERT_TRUE(tracker_.record_activity(now_));
  int resumption_count = 0;
  tracker_.suspend_polling([&] { ++resumption_count; });
  EXPECT_FALSE(tracker_.record_activity(now_));
  EXPECT_FALSE(tracker_.record_activity(now_));
  EXPECT_EQ(resumption_count, 1);
  tracker_.suspend_polling([&] { ++resumption_count; });
  tracker_.cancel_suspension();
  EXPECT_TRUE(tracker_.record_activity(now_));
  EXPECT_EQ(resumption_count, 1);
}

TEST_F(ReplicaTrackerTest, ClientsLeaveASilentSiteAndReturnToIt) {
  run_polls(100ms);
  EXPECT_THAT(list_origins(), ElementsAre(0, 1, 0, 1));
  run_polls(120ms, [](const ReplicaStatus& status) { return status.id != 0; });
  EXPECT_THAT(list_origins(), ElementsAre(1, 1, 1, 1));
  run_polls(120ms, [](const ReplicaStatus& status) { return status.id > 1; });
  EXPECT_THAT(list_origins(), ElementsAre(2, 3, 2, 3));
  run_polls(40ms);
  EXPECT_THAT(list_origins(), ElementsAre(0, 1, 0, 1));
}

bool report_lag_of_r1(ReplicaStatus& status) {
  if (status.id == 1) status.commit_index -= 10;
  return true;
}

TEST_F(ReplicaTrackerTest, BriefLagsAndDelaysMoveNoClient) {
  for (int count = 0; count < 3; ++count) {
    run_polls(1s);
    run_polls(200ms, report_lag_of_r1);
    tracker_.record_delay(1, now_ - 200ms, now_);
    EXPECT_EQ(count_leaving_clients(1), 0);
  }
}

TEST_F(ReplicaTrackerTest, SlowOriginLosesATenthOfItsClientsAtATimeAndAllWithinASecond) {
  run_polls(1s);
  size_t count = 0;
  for (int step = 0; step < 45; ++step) {  // The first delay began 100 ms earlier.
    run_delays(20ms, 100ms);
    const size_t previous_count = std::exchange(count, count_leaving_clients(0));
    EXPECT_LE(count, previous_count + 12);
  }
  EXPECT_EQ(count, 100);
}

TEST_F(ReplicaTrackerTest, ClientsLeaveALongQueueOnlyUntilItIsShort) {
  run_polls(1s);
  run_polls(3s, [&](ReplicaStatus& status) {
    if (status.id == 0 && count_leaving_clients(0) < 25) status.queue_delay = 100ms;
    return true;
  });
  EXPECT_NEAR(count_leaving_clients(0), 30, 2);
}

TEST_F(ReplicaTrackerTest, OverloadOfAllOriginsMovesNoClient) {
  run_delays(3s, 400ms, [](ReplicaStatus& status) {
    status.queue_delay = status.id == 0 ? 300ms : 200ms;
    return true;
  });
  EXPECT_EQ(count_leaving_clients(0), 0);
}

TEST_F(ReplicaTrackerTest, SlowCommitsMoveNoClient) {
  uncommitted_count_ = 50;  // Those of one second.
  run_delays(5s, 1100ms);
  EXPECT_EQ(count_leaving_clients(0), 0);
}

TEST_F(ReplicaTrackerTest, OriginWithoutReceiptsIsBypassedOnlyIfTheMajorityCommitsSooner) {
  is_committing_ = false;
  const auto is_bypassed_within = [&](Duration duration) {
    BypassPolicy policy(tracker_);
    for (const TimePoint end_time = now_ + duration; now_ < end_time && !policy.is_bypassing();) {
      run_polls(20ms);
      policy.check_progress(0, now_);
    }
    return policy.is_bypassing();
  };
  EXPECT_TRUE(is_bypassed_within(2500ms));
  uncommitted_count_ = 1;
  EXPECT_FALSE(is_bypassed_within(12s));
}

TEST_F(ReplicaTrackerTest, AllClientsLeaveAReplicaThatDoesNotCommit) {
  run_polls(1s);
  run_polls(420ms, [commit_index = commit_index_](ReplicaStatus& status) {
    if (status.id == 1) status.commit_index = commit_index;
    return true;
  });
  EXPECT_EQ(count_leaving_clients(1), 100);
}

TEST_F(ReplicaTrackerTest, LaggingReplicaIsAvoidedForLongerEachTimeAndClientsReturnGradually) {
  for (const Duration suspension : {4s, 8s}) {
    run_polls(1s, report_lag_of_r1);
    run_polls(suspension - 100ms);
    EXPECT_THAT(list_origins(), ElementsAre(0, 0, 0, 0));
    run_polls(1s);
    EXPECT_NEAR(count_leaving_clients(1), 50, 2);
    run_polls(1s);
    EXPECT_THAT(list_origins(), ElementsAre(0, 1, 0, 1));
  }
}

TEST_F(ReplicaTrackerTest, PollsBecomeRarerAsClientsWaitLonger) {
  run_polls(1s);
  for (const auto& [wait_duration, expected_count] : {std::pair(50ms, 50), {400ms, 20}, {60'000ms, 10}}) {
    int round_count = 0;
    for (const TimePoint end_time = now_ + 1s; now_ < end_time; now_ += 10ms) {
      tracker_.request_polls(wait_duration);
      const std::vector<ReplicaId> replicas = tracker_.start_polls(now_);
      for (const ReplicaId replica : replicas) tracker_.cancel_poll(replica);
      round_count += replicas.empty() ? 0 : 1;
    }
    EXPECT_NEAR(round_count, expected_count, 1);
  }
}

TEST_F(ReplicaTrackerTest, ReplicaWithoutALeaderIsLeftOnlyIfTheMajorityHasOne) {
  for (const ReplicaId last_replica : {4, 0}) {
    run_polls(300ms, [&](ReplicaStatus& status) {
      if (status.id <= last_replica) status.leader = no_replica;
      return true;
    });
    EXPECT_EQ(list_origins()[0], last_replica == 4 ? 0 : 1);
  }
}

TEST_F(ReplicaTrackerTest, OneReplicasCommitIndexMarksNoOtherAsLagging) {
  run_polls(1s, [](ReplicaStatus& status) {
    if (status.id == 4) status.commit_index *= 1000;
    return true;
  });
  EXPECT_THAT(list_origins(), ElementsAre(0, 1, 0, 1));
}

TEST_F(ReplicaTrackerTest, DelayCountsOnlyWhileTheLedgerCommitsAndForFewReplicas) {
  const TimePoint start_time = now_;
  is_committing_ = false;
  run_polls(400ms);
  const auto is_left_after_delay = [&](ReplicaId replica) {
    tracker_.record_delay(replica, start_time, now_);
    return count_leaving_clients(replica) == 100;
  };
  EXPECT_FALSE(is_left_after_delay(0));
  is_committing_ = true;
  run_polls(200ms);
  EXPECT_FALSE(is_left_after_delay(0));
  run_polls(400ms);
  EXPECT_TRUE(is_left_after_delay(0));
  EXPECT_TRUE(is_left_after_delay(2));
  EXPECT_FALSE(is_left_after_delay(1));
  EXPECT_THAT(list_origins(), ElementsAre(1, 1, 1, 1));
}

TEST_F(ReplicaTrackerTest, AnswerTimeoutFollowsTheFastestOrigin) {
  for (int count = 0; count < 100; ++count) tracker_.record_receipt(0, 300ms, now_);
  EXPECT_GT(tracker_.get_answer_timeout(now_), 600ms);
  tracker_.record_receipt(1, 10ms, now_);
  EXPECT_LT(tracker_.get_answer_timeout(now_), 100ms);
}

TEST_F(ReplicaTrackerTest, SelectsOnlyRespondersWhileAMajorityAnswersPolls) {
  run_polls(120ms, [](const ReplicaStatus& status) { return status.id % 2 == 0; });
  for (const ReplicaId replica : {0, 2, 4}) tracker_.record_failure(replica, now_);
  for (int round = 0; round < 10; ++round) {
    EXPECT_THAT(tracker_.select_read_replica(round, 0, now_), testing::AnyOf(0, 2, 4));
  }
  run_polls(40ms);
  EXPECT_EQ(tracker_.select_read_replica(0, 0, now_), 1);
}

TEST_F(ReplicaTrackerTest, FailedReplicaGetsOneTrialPerInterval) {
  tracker_.record_failure(3, now_);
  const auto count_selections = [&] {
    int count = 0;
    for (int round = 0; round < 20; ++round) count += tracker_.select_replica(0, now_) == 3 ? 1 : 0;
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
