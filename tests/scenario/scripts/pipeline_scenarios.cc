// Frames that the leader has executed, and whose leaves are still on the pool.

#include "scenario/scripts/script.h"

namespace lemark::simulation {
namespace {

constexpr size_t batch_transfer_count = 100;

// Returns once the leader r0 has executed `batch`, which its stalled pool keeps out of the log.
std::shared_ptr<const SubmitRecord> execute_without_hashing(Script& script, const SharedBatch& batch) {
  script.run_for(20ms);
  const LogIndex last_index = script.get_status(0).last_index;
  const Timestamp ledger_time = script.get_status(0).ledger_time;
  JobQueues& queues = script.get_host(0).get_queues();
  queues.set_completions_held(JobQueue::pool, true);
  auto record = script.submit_batch(0, batch, /*may_forward=*/true);
  script.run_for(20ms);
  queues.set_stalled(JobQueue::pool, true);
  queues.set_completions_held(JobQueue::pool, false);
  script.run_for(20ms);
  LEMARK_REQUIRE(script.get_status(0).ledger_time > ledger_time);
  LEMARK_REQUIRE(script.get_status(0).last_index == last_index);
  return record;
}

}  // namespace

LEMARK_SCENARIO(executed_frame_outside_log_has_no_status, 2) {
  script.start_cluster(3);
  const SharedBatch batch = script.make_batch(batch_transfer_count);
  const auto record = execute_without_hashing(script, batch);
  LEMARK_REQUIRE(script.read_status(0, get_reference_key(batch)) == TransferStatus::unknown);
  LEMARK_REQUIRE(record->pending.empty());
  script.get_host(0).get_queues().resume_all();
  script.wait_until([&] { return record->has_receipts(); });
  LEMARK_REQUIRE(script.read_status(0, get_reference_key(batch)) == TransferStatus::committed);
}

LEMARK_SCENARIO(deposed_leader_rolls_back_executed_frame, 3) {
  script.start_cluster(3);
  const SharedBatch batch = script.make_batch(batch_transfer_count);
  execute_without_hashing(script, batch);
  script.get_network().isolate_group(make_set({0}));
  script.elect_leader(1);
  script.commit_transfer(make_set({1, 2}));
  script.wait_until([&] { return script.get_status(0).role != "leader"; });
  script.heal_network();
  // Either the new leader's first frame or the job's completion finds the executed frame.
  if (script.get_options().seed == 1) script.get_host(0).get_queues().resume_all();
  script.wait_until([&] { return script.get_counter("executed_frames_discarded") == 1; });
  script.get_host(0).get_queues().resume_all();
  script.commit_batch(batch);
  script.wait_until_converged();
  LEMARK_REQUIRE(script.read_settled_count(0) == batch_transfer_count + 2);
}

}  // namespace lemark::simulation
