#include <gmock/gmock.h>

#include "tools/operations/status_sampler.h"
#include "tools/operations/stop_check.h"

namespace lemark {
namespace {

std::vector<ReplicaReport> make_healthy_reports(ReplicaId replica_count) {
  std::vector<ReplicaReport> reports;
  for (ReplicaId id = 0; id < replica_count; ++id) {
    v1::GetStatisticsResponse statistics;
    statistics.mutable_status()->set_is_healthy(true);
    statistics.mutable_status()->set_durable_index(100);
    for (ReplicaId peer = 0; peer < replica_count; ++peer) {
      if (peer != id) statistics.add_connected_peer_ids(peer);
    }
    reports.push_back({{.id = id}, statistics});
  }
  return reports;
}

// `fast_count` batches took up to 10 ms, and `slow_count` took 10 to 20 ms. Each had one transfer.
std::vector<ReplicaReport> make_latency_reports(uint64_t fast_count, uint64_t slow_count) {
  v1::GetStatisticsResponse statistics;
  statistics.set_receipted_transfer_count(fast_count + slow_count);
  for (const auto& [bound, count] : {std::pair(0.01, fast_count), std::pair(0.02, fast_count + slow_count)}) {
    auto& bucket = *statistics.add_submit_latency();
    bucket.set_upper_bound_seconds(bound);
    bucket.set_cumulative_count(count);
  }
  return {{{}, statistics}};
}

TEST(StopCheckTest, NeedsMajorityOfAllVoters) {
  EXPECT_TRUE(evaluate_stop(make_healthy_reports(7), 100, 0b111).is_safe());
  EXPECT_FALSE(evaluate_stop(make_healthy_reports(7), 100, 0b1111).is_safe());
  EXPECT_FALSE(evaluate_stop(make_healthy_reports(1), 100, 0b1).is_safe());
}

TEST(StopCheckTest, CountsOnlyVotersThatReachOneAnother) {
  auto reports = make_healthy_reports(3);
  reports[1].statistics->mutable_connected_peer_ids()->RemoveLast();
  EXPECT_THAT(evaluate_stop(reports, 100, to_replica_set(0)).exclusion_reasons,
              testing::ElementsAre("r2 has no connection with r1"));
  EXPECT_FALSE(evaluate_stop(reports, 100, to_replica_set(0)).is_safe());
  EXPECT_TRUE(evaluate_stop(reports, 100, to_replica_set(1)).is_safe());
}

TEST(StopCheckTest, CountsOnlyVotersThatCanCoSign) {
  auto reports = make_healthy_reports(7);
  reports[1].statistics.reset();
  reports[2].statistics->set_is_draining(true);
  reports[3].statistics->mutable_status()->set_durable_index(60);
  reports[4].statistics->mutable_status()->set_is_healthy(false);
  reports[5].record.is_voter = false;
  const StopCheck check = evaluate_stop(reports, 100, to_replica_set(0));
  EXPECT_EQ(check.remaining_count, 1);
  EXPECT_EQ(check.majority_count, 4);
  EXPECT_THAT(check.exclusion_reasons,
              testing::ElementsAre("r1 does not answer", "r2 is draining", "r3 is 40 entries behind",
                                   "r4 is not healthy: "));
}

TEST(StatusSamplerTest, ReportsEachIntervalAndSurvivesRestart) {
  StatusSampler sampler;
  sampler.add_reports(make_latency_reports(0, 5000), 10);
  sampler.add_reports(make_latency_reports(100, 5100), 12);
  sampler.add_reports(make_latency_reports(3, 0), 13);
  const auto& samples = sampler.get_samples();
  EXPECT_TRUE(samples[0]["transfers_per_second"].is_null());
  EXPECT_EQ(samples[1]["transfers_per_second"], 100);
  EXPECT_NEAR(samples[1]["p50_ms"].get<double>(), 10, 1e-9);
  EXPECT_NEAR(samples[1]["p99_ms"].get<double>(), 19.8, 1e-9);
  EXPECT_TRUE(samples[2]["p99_ms"].is_null());
}

}  // namespace
}  // namespace lemark
