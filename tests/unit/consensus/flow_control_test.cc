#include <gtest/gtest.h>

#include "pipeline/fair_queue.h"
#include "pipeline/frame_window.h"
#include "protocol/relay_plan.h"

namespace lemark {
namespace {

TEST(FrameWindow, ClosesAtTheByteLimitAndOpensOnAcknowledgement) {
  FrameWindow window;
  window.add_frame(10, max_window_bytes - 1);
  EXPECT_TRUE(window.has_capacity());
  window.add_frame(20, 1);
  window.acknowledge_through(9);
  EXPECT_FALSE(window.has_capacity());
  window.acknowledge_through(10);
  EXPECT_TRUE(window.has_capacity());
}

FollowerLags make_lags(ReplicaSet followers) {
  FollowerLags lags;
  for (ReplicaId replica = 0; replica < max_replica_count; ++replica) {
    if (contains_replica(followers, replica)) lags[replica] = {};
  }
  return lags;
}

TEST(RelayPlan, ReplacesALaggingRelayOnlyByABetterReplicaOfItsSite) {
  const Configuration configuration{.replicas = {{0, "a"}, {1, "b"}, {2, "b"}}};
  RelayPlan plan(Topology::site_relays, Duration(10));
  const auto select_relay = [&](FollowerLag first_lag, FollowerLag second_lag, int now) {
    plan.update_relays(configuration, {{1, first_lag}, {2, second_lag}}, Duration(now));
    return plan.get_relay(configuration.replicas[2]) == 1 ? 1 : 2;
  };
  EXPECT_EQ(select_relay({50}, {49}, 0), 1);
  EXPECT_EQ(select_relay({50, true}, {50}, 9), 1);
  EXPECT_EQ(select_relay({50, true}, {60}, 10), 1);
  EXPECT_EQ(select_relay({50, true}, {50}, 10), 2);
  EXPECT_EQ(select_relay({40}, {50}, 11), 1);
}

TEST(RelayPlan, KeepsOneRelayPerRemoteSiteWhileItResponds) {
  const Configuration configuration{.replicas = {{0, "a"}, {1, "a"}, {2, "b"}, {3, "b"}}};
  RelayPlan plan(Topology::site_relays);
  plan.update_relays(configuration, make_lags(0b1010), {});
  plan.update_relays(configuration, make_lags(0b1110), {});
  EXPECT_EQ(plan.get_relay(configuration.replicas[1]), no_replica);
  EXPECT_EQ(plan.get_relay(configuration.replicas[2]), 3);
  EXPECT_EQ(plan.get_relay(configuration.replicas[3]), no_replica);
  plan.update_relays(configuration, make_lags(0b0110), {});
  EXPECT_EQ(plan.get_relay(configuration.replicas[3]), 2);
}

TEST(RelayPlan, EachTopologyGivesEveryFollowerItsSource) {
  const Configuration configuration{
      .replicas = {{0, "b"}, {1, "b"}, {2, "b"}, {3, "a"}, {4, "a"}, {5, "c"}, {6, "c"}}};
  const auto list_sources = [&](Topology topology, ReplicaSet followers) {
    RelayPlan plan(topology);
    plan.update_relays(configuration, make_lags(followers), {});
    std::string sources;
    for (const ReplicaRecord& follower : std::span(configuration.replicas).subspan(1)) {
      const ReplicaId relay = plan.get_relay(follower);
      sources += std::to_string(relay == no_replica ? 0 : relay);
    }
    return sources;
  };
  EXPECT_EQ(list_sources(Topology::direct, 0b1111110), "000000");
  EXPECT_EQ(list_sources(Topology::site_relays, 0b1111110), "010305");
}

TEST(FairQueue, ABacklogOfOneKeyDoesNotDelayAnother) {
  FairQueue<char, int> queue;
  for (int value = 0; value < 100; ++value) queue.push_value('a', 10, value);
  for (int value = 0; value < 10; ++value) EXPECT_EQ(queue.pop_value(), value);
  queue.push_value('b', 10, -1);
  EXPECT_EQ(queue.pop_value(), -1);
  EXPECT_EQ(queue.get_byte_count(), 900);
}

TEST(FairQueue, SkippedKeyGainsNoShare) {
  FairQueue<char, char> queue;
  for (int count = 0; count < 20; ++count) {
    for (const char key : {'a', 'b'}) queue.push_value(key, 10, key);
  }
  for (int count = 0; count < 10; ++count)
    EXPECT_EQ(queue.pop_eligible_value([](char value) { return value == 'b'; }), 'b');
  EXPECT_EQ(queue.pop_eligible_value([](char /*value*/) { return false; }), std::nullopt);
  std::string values;
  for (int count = 0; count < 6; ++count) values += queue.pop_value();
  EXPECT_EQ(values, "ababab");
}

}  // namespace
}  // namespace lemark
