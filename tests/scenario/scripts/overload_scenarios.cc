// Slow links, slow replicas and a busy host cause no election, and no further stream of frames.

#include "scenario/scripts/script.h"

namespace lemark::simulation {
namespace {

constexpr size_t frame_transfer_count = 100;

uint64_t count_subscriptions(Script& script) {
  return script.get_counter("subscribed_to_leader") + script.get_counter("subscribed_to_relay");
}

// Makes one copy of a frame of frame_transfer_count transfers take `duration` on the uplink of r0.
void limit_leader_uplink(Script& script, Duration duration) {
  script.commit_batch(script.make_batch(frame_transfer_count));
  script.wait_until_converged();
  size_t frame_bytes = 0;
  for (const Packet& packet : script.get_network().get_sent_packets()) {
    if (packet.channel == Channel::frames) frame_bytes = std::max(frame_bytes, packet.bytes.size());
  }
  script.get_network().limit_uplink(0, frame_bytes * (1s / duration));
}

void append_frames(Script& script, int frame_count) {
  for (int count = 0; count < frame_count; ++count) {
    script.append_batch(0, script.make_batch(frame_transfer_count));
    script.run_for(10ms);
  }
}

}  // namespace

// The relays fall seconds behind. Each follower that left its relay would add a stream to the uplink.
LEMARK_SCENARIO(congested_uplink_keeps_its_relays, 3) {
  script.start_cluster(7);
  limit_leader_uplink(script, 50ms);
  const uint64_t subscription_count = count_subscriptions(script);
  append_frames(script, 30);
  script.wait_until_converged();
  LEMARK_REQUIRE(count_subscriptions(script) == subscription_count && script.get_status(0).term == 1);
}

// r1 cannot verify frames, and r4 shares its site. They swap roles, so the leader sends no further copy.
LEMARK_SCENARIO(slow_relay_is_replaced_within_its_site, 3) {
  script.start_cluster(7);
  script.run_for(4s);
  const uint64_t direct_count = script.get_counter("subscribed_to_leader");
  script.get_host(1).get_queues().set_stalled(JobQueue::pool, true);
  const EntryId id = script.commit_transfer();
  script.run_for(400ms);
  LEMARK_REQUIRE(script.get_status(4).commit_index > id.index);
  LEMARK_REQUIRE(script.get_counter("subscribed_to_leader") == direct_count + 1);
}

// The frames of the new subscription queue behind those of the old one. Each further attempt would queue
// behind both.
LEMARK_SCENARIO(frames_of_previous_subscription_are_no_stall, 3) {
  script.start_cluster(3);
  limit_leader_uplink(script, 50ms);
  append_frames(script, 20);
  script.get_host(2).post_call([](Replica& replica) { replica.handle_disconnect(0); });
  script.wait_until_converged();
  LEMARK_REQUIRE(script.get_counter("subscription_stalled") == 0);
}

// With odd seeds r2 gets no frames, and with even ones it cannot verify those after an uncommitted one.
LEMARK_SCENARIO(lagging_follower_trusts_leader_that_commits, 4) {
  script.start_cluster(3);
  if (script.get_options().seed % 2 == 1) {
    script.drop_messages<FrameDelivery>(all_replicas, make_set({2}));
  } else {
    script.drop_messages<CoSignature>(all_replicas);
    script.append_batch(0, script.make_batch());
    script.run_for(20ms);
    script.get_host(2).get_queues().set_stalled(JobQueue::pool, true);
    script.append_batch(0, script.make_batch());
    script.run_for(20ms);
    script.heal_network();
    script.drop_messages<CoSignature>(make_set({2}));
  }
  for (int count = 0; count < 100; ++count) {
    script.commit_transfer();
    script.run_for(100ms);
  }
  LEMARK_REQUIRE(script.get_counter("subscription_stalled") + script.get_counter("commit_stalled") > 0);
  LEMARK_REQUIRE(script.get_counter("leader_distrusted") == 0);
}

// No replica runs for a while, as on an oversubscribed host, and the leader is the last to resume.
LEMARK_SCENARIO(pause_of_all_replicas_causes_no_election, 5) {
  script.start_cluster(5);
  for (const ReplicaId replica : {0, 1, 2, 3, 4}) script.get_host(replica).set_paused(true);
  script.run_for(2s);
  for (const ReplicaId replica : {1, 2, 3, 4}) script.get_host(replica).set_paused(false);
  script.run_for(100ms);
  script.get_host(0).set_paused(false);
  script.run_for(1s);
  LEMARK_REQUIRE(script.get_status(0).role == "leader" && script.get_status(0).term == 1);
}

// The replies to its heartbeats are the first that the former leader hears of the later term.
LEMARK_SCENARIO(resumed_leader_does_not_depose_its_successor, 3) {
  script.start_cluster(3);
  script.run_for(1s);
  script.get_host(0).set_paused(true);
  script.drop_messages<Heartbeat, VoteRequest, CertificateNotice, CoSignature>(all_replicas, make_set({0}));
  script.elect_leader(1);
  script.run_for(1s);
  script.get_host(0).set_paused(false);
  script.run_for(100ms);
  script.heal_network();
  script.run_for(1s);
  LEMARK_REQUIRE(script.get_status(1).role == "leader" && script.get_status(1).term == 2);
}

}  // namespace lemark::simulation
