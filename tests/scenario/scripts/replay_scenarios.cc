// Of the submissions of one signed batch, only the one that has caused the execution is no replay.

#include "scenario/scripts/script.h"

namespace lemark::simulation {
namespace {

using SharedRecord = std::shared_ptr<const SubmitRecord>;

SharedRecord submit_with_forwarding(Script& script, ReplicaId origin, const SharedBatch& batch) {
  return script.submit_batch(origin, batch, /*may_forward=*/true);
}

bool wait_for_replay_flag(Script& script, const SharedRecord& record) {
  script.wait_until([&] { return record->final_update.has_value(); });
  LEMARK_REQUIRE(record->has_receipts());
  return record->final_update->receipts.front().is_replay;
}

}  // namespace

LEMARK_SCENARIO(one_of_concurrent_submissions_is_no_replay, 4) {
  script.start_cluster(5);
  const SharedBatch batch = script.make_batch(script.get_options().seed);
  std::vector<SharedRecord> records;
  for (const ReplicaId origin : {1, 2, 2, 3})
    records.push_back(submit_with_forwarding(script, origin, batch));
  const auto is_replay = [&](const SharedRecord& record) { return wait_for_replay_flag(script, record); };
  LEMARK_REQUIRE(std::ranges::count_if(records, is_replay) == 3);
}

// No origin reaches the leader, so the batch executes through a copy that an origin has passed to a peer.
LEMARK_SCENARIO(passed_on_batch_is_no_replay_for_one_origin, 4) {
  script.start_cluster(5);
  script.drop_messages<BatchGroup, AddressedBatch>(make_set({1, 2}), make_set({0}));
  const SharedBatch batch = script.make_batch();
  const SharedRecord first = submit_with_forwarding(script, 1, batch);
  if (script.get_options().seed % 2 == 0) {
    const SharedRecord second = submit_with_forwarding(script, 2, batch);
    LEMARK_REQUIRE(wait_for_replay_flag(script, first) != wait_for_replay_flag(script, second));
  } else {
    LEMARK_REQUIRE(!wait_for_replay_flag(script, first));
  }
}

// The origin never sees the frame with its batch. A second sending would be skipped as a retry.
LEMARK_SCENARIO(only_submission_is_no_replay_after_snapshot_install, 3) {
  ReplicaOptions& options = script.get_options().replica;
  options.snapshots = {.interval_entry_count = 400, .catch_up_entry_count = 100};
  options.log.segment_bytes = 8 << 10;
  options.frame_cache_bytes = 1;
  script.start_cluster(3);
  script.drop_messages<FrameDelivery, CompactFrame>(all_replicas, make_set({2}));
  const SharedRecord record = submit_with_forwarding(script, 2, script.make_batch());
  script.run_for(20ms);
  const auto drop_resends = [&] { script.drop_messages<BatchGroup, AddressedBatch>(make_set({2})); };
  drop_resends();
  while (script.get_counter("snapshot_installed") == 0) {
    script.commit_batch(script.make_batch(50), make_set({0}));
    script.run_for(50ms);
  }
  // Until it has the history, r2 could build no receipt.
  script.clear_message_rules();
  drop_resends();
  script.wait_until_converged();
  script.clear_message_rules();
  script.wait_until([&] { return record->final_update.has_value(); });
  LEMARK_REQUIRE(std::ranges::none_of(record->final_update->receipts, &ReceiptRun::is_replay));
}

}  // namespace lemark::simulation
