// A stream's batches execute in order or are refused, and an abandoned batch executes soon or never.

#include "scenario/scripts/script.h"

namespace lemark::simulation {
namespace {

using SharedRecord = std::shared_ptr<const SubmitRecord>;

SharedRecord submit_to_follower(Script& script, const SharedBatch& batch) {
  return script.submit_batch(1, batch, /*may_forward=*/true);
}

const SubmitUpdate& wait_for_stream_answer(Script& script, const SharedRecord& record) {
  script.wait_until([&] { return record->final_update.has_value(); });
  return *record->final_update;
}

void move_leadership(Script& script, ReplicaId leader, ReplicaId successor) {
  script.get_host(leader).post_call([successor](Replica& replica) {
    replica.hand_over_leadership(successor, [](const Result<ReplicaId>& /*result*/) {});
  });
  script.wait_until([&] { return script.get_status(successor).role == "leader"; });
  script.run_for(20ms);
}

void inject_packets(Script& script, const std::vector<Packet>& packets) {
  for (const Packet& packet : packets) script.get_network().inject_packet(packet);
}

bool is_unavailable(const SubmitUpdate& update) {
  return update.error && update.error->get_code() == ErrorCode::unavailable;
}

}  // namespace

// r2 has got the batch from its origin, and stops timing the leader when its own disk fills.
LEMARK_SCENARIO(abandoned_batch_expires_on_follower_with_full_disk, 2) {
  script.start_cluster(7);
  const uint64_t min_bytes = script.get_options().replica.min_available_disk_bytes;
  for (const ReplicaId replica : {3, 4, 5, 6}) script.get_host(replica).limit_available_bytes(min_bytes - 1);
  script.run_for(2s);
  const SharedRecord record = submit_to_follower(script, script.make_batch());
  script.run_for(2s);
  record->cancel_request();
  script.get_host(2).limit_available_bytes(min_bytes - 1);
  script.run_for(20s);
  for (const ReplicaId replica : {2, 3, 4, 5, 6})
    script.get_host(replica).limit_available_bytes(4 * min_bytes);
  script.run_for(5s);
  script.commit_transfer();
  LEMARK_REQUIRE(script.read_settled_count(0) == 2);
}

// The origin's first messages reach nobody. The peers' copies expire with the origin's, although they are
// newer.
LEMARK_SCENARIO(passed_on_batch_expires_with_its_original, 2) {
  script.start_cluster(5);
  script.drop_messages<BatchGroup, AddressedBatch>(all_replicas);
  const SharedRecord record = submit_to_follower(script, script.make_batch());
  script.run_for(1s);
  record->cancel_request();
  script.run_for(11s);
  script.clear_message_rules();
  script.drop_messages<BatchGroup, AddressedBatch>(all_replicas, make_set({0}));
  script.run_for(3500ms);
  script.clear_message_rules();
  script.run_for(5s);
  LEMARK_REQUIRE(script.get_status(0).role == "leader" && script.read_settled_count(0) == 1);
}

LEMARK_SCENARIO(delayed_copy_of_abandoned_batch_reaches_no_new_leader, 3) {
  script.start_cluster(5);
  script.drop_messages<BatchGroup>(make_set({1}));
  script.drop_messages<AddressedBatch>(make_set({1}), make_set({0}));
  script.hold_messages<AddressedBatch>(make_set({1}), make_set({2, 3, 4}));
  const SharedRecord record = submit_to_follower(script, script.make_batch());
  script.run_for(100ms);
  record->cancel_request();
  const std::vector<Packet> copies = script.wait_for_held_packets();
  script.run_for(10ms);
  move_leadership(script, 0, 2);
  script.clear_message_rules();
  inject_packets(script, copies);
  inject_packets(script, script.get_network().take_held_packets());
  script.run_for(3s);
  LEMARK_REQUIRE(record->final_update && script.read_settled_count(2) == 1);
}

// The leader skips one transfer of the first batch as being in the future, which the origin's clock denies.
LEMARK_SCENARIO(origin_with_fast_clock_reports_first_execution, 3) {
  script.start_cluster(5);
  script.get_host(1).set_wall_clock_offset(60s);
  const Timestamp now = script.get_cluster().get_context().get_wall_time();
  const SharedRecord first = submit_to_follower(
      script, make_test_batch("bank01", {{.reference = "current", .created_at = now},
                                         {.reference = "future", .created_at = now + Duration(8s).count()}}));
  script.run_for(10ms);
  LEMARK_REQUIRE(
      !wait_for_stream_answer(script, submit_to_follower(script, script.make_batch())).receipts.empty());
  const SubmitUpdate& update = wait_for_stream_answer(script, first);
  LEMARK_REQUIRE(is_unavailable(update) && update.receipts.size() == 1 && !update.receipts.front().is_replay);
}

// r1 takes over with the first batch in its unsigned tail, which it discards when it wins the election.
LEMARK_SCENARIO(successor_keeps_order_of_batch_in_its_unsigned_tail, 3) {
  script.get_options().replica.checkpoint_interval = 1s;
  script.get_options().replica.frame_target_bytes = 1;
  script.start_cluster(3);
  script.commit_transfer();
  const SharedRecord first = submit_to_follower(script, script.make_batch());
  script.wait_until(
      [&] { return script.get_status(1).last_index > script.get_status(1).last_checkpoint_index; });
  const Term term = script.get_status(0).term;
  script.get_network().isolate_group(make_set({0}));
  const SharedRecord second = submit_to_follower(script, script.make_batch());
  script.run_for(10ms);
  for (const ReplicaId follower : {1, 2}) script.forge_message(0, follower, Handover{term, 1});
  script.wait_for_step(1, Step::become_leader);
  LEMARK_REQUIRE(script.get_status(1).term == term + 1 && script.get_counter("log_rolled_back") > 0);
  LEMARK_REQUIRE(get_first_leaf(wait_for_stream_answer(script, first)).id <
                 get_first_leaf(wait_for_stream_answer(script, second)).id);
}

// r0 drops the first group when it hands over. The second one arrives once r0 leads again. With seed 1 it
// continues the stream, and with the others it starts the stream that r0 has requested after a gap.
LEMARK_SCENARIO(delayed_group_does_not_overtake_under_reelected_leader, 3) {
  script.start_cluster(5);
  const bool is_restarted = script.get_options().seed > 1;
  script.get_host(0).get_queues().set_stalled(JobQueue::pool, true);
  const SharedRecord first = submit_to_follower(script, script.make_batch());
  script.run_for(10ms);
  script.hold_messages<BatchGroup>(make_set({1}));
  script.drop_messages<AddressedBatch>(make_set({1}));
  const SharedRecord second = submit_to_follower(script, script.make_batch());
  std::vector<Packet> delayed_groups = script.wait_for_held_packets();
  if (is_restarted) {
    const auto group = std::get<BatchGroup>(decode_envelope(delayed_groups.front().bytes).message);
    script.forge_message(0, 1, GroupRequest{group.stream_id, group.sequence});
    delayed_groups = script.wait_for_held_packets();
  }
  move_leadership(script, 0, 2);
  script.get_host(0).get_queues().set_stalled(JobQueue::pool, false);
  script.run_for(20ms);
  move_leadership(script, 2, 0);
  inject_packets(script, delayed_groups);
  script.run_for(50ms);
  script.clear_message_rules();
  LEMARK_REQUIRE(get_first_leaf(wait_for_stream_answer(script, first)).id <
                 get_first_leaf(wait_for_stream_answer(script, second)).id);
}

// As after a lookup that only the leader's snapshot makes stale, the log has just the second batch.
LEMARK_SCENARIO(overtaken_batch_is_refused_under_new_leader, 3) {
  script.start_cluster(5);
  script.drop_messages<BatchGroup, AddressedBatch>(make_set({1}));
  const auto first = std::make_shared<SubmitRecord>();
  script.get_cluster().submit_batch(
      1, script.make_batch(),
      [first](SubmitUpdate update) {
        if (update.is_final) first->final_update = std::move(update);
      },
      /*may_forward=*/true, /*lookup_index=*/script.get_status(1).commit_index);
  script.run_for(10ms);
  const SharedBatch second = script.make_batch();
  submit_to_follower(script, second);
  script.run_for(10ms);
  script.commit_batch(second, make_set({0}));
  move_leadership(script, 0, 2);
  script.clear_message_rules();
  LEMARK_REQUIRE(is_unavailable(wait_for_stream_answer(script, first)));
  script.run_for(2s);
  LEMARK_REQUIRE(script.read_settled_count(2) == 2);
}

}  // namespace lemark::simulation
