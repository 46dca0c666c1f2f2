// A leader dies with at least 50,000 uncommitted entries, and the clients retry.

#include "scenario/scripts/script.h"

namespace lemark::simulation {
namespace {

constexpr uint64_t min_tail_length = 50'000;
constexpr size_t tail_batch_transfer_count = 1'000;
// Spare batches make up for those that still wait in the leader's queue.
constexpr size_t batch_count = 52;
constexpr ReplicaSet tail_followers = make_set({1, 2, 3, 4, 5, 6});

struct Tail {
  std::vector<SharedBatch> batches;
  std::vector<PendingRun> pending_runs;
};

void start_long_tail_cluster(Script& script, Duration checkpoint_interval) {
  script.get_options().replica.log.segment_bytes = 1 << 20;
  script.get_options().replica.checkpoint_interval = checkpoint_interval;
  script.get_options().replica.max_uncommitted_entry_count = 2 * min_tail_length;
  script.start_cluster(7);
}

// Appends a tail on r0, waits until all of `holders` have it, and cuts the power of r0.
Tail append_tail(Script& script, ReplicaSet holders, bool is_signed) {
  Tail tail;
  std::vector<std::shared_ptr<const SubmitRecord>> records;
  while (tail.batches.size() < batch_count) {
    records.push_back(
        script.submit_batch(0, tail.batches.emplace_back(script.make_batch(tail_batch_transfer_count))));
  }
  script.run_for(200ms);
  for (const ReplicaId replica : list_replica_ids(holders)) {
    const ReplicaStatus status = script.get_status(replica);
    LEMARK_REQUIRE(status.last_index - status.commit_index >= min_tail_length);
    LEMARK_REQUIRE(status.last_checkpoint_index == (is_signed ? status.last_index : status.commit_index));
  }
  for (const auto& record : records) {
    LEMARK_REQUIRE(!record->has_receipts());
    std::ranges::copy(record->pending, std::back_inserter(tail.pending_runs));
  }
  LEMARK_REQUIRE(tail.pending_runs.size() * tail_batch_transfer_count >= min_tail_length);
  script.crash_replicas(make_set({0}));
  return tail;
}

void require_status_of_old_ids(Script& script, const Tail& tail, ReplicaId replica, TransferStatus expected) {
  for (const PendingRun& run : tail.pending_runs) {
    const auto answer_count = std::make_shared<size_t>(0);
    for (uint32_t offset = 0; offset < run.count; ++offset) {
      const EntryId id{run.first_id.term, run.first_id.index + offset};
      script.get_cluster().read_status(replica, {id}, [=](const Result<StatusAnswer>& result) {
        *answer_count +=
            std::holds_alternative<StatusAnswer>(result) && std::get<StatusAnswer>(result).status == expected;
      });
    }
    script.wait_until([&] { return *answer_count == run.count; });
  }
}

// Retries every batch, and requires one settlement per transfer and one status of the old IDs everywhere.
void retry_tail(Script& script, const Tail& tail, TransferStatus expected_status) {
  script.wait_until([&] { return script.get_cluster().find_leader() != no_replica; });
  std::vector<std::shared_ptr<const SubmitRecord>> records;
  for (const SharedBatch& batch : tail.batches)
    records.push_back(script.submit_batch(script.get_cluster().find_leader(), batch));
  script.heal_network();
  script.start_processes(all_replicas);
  script.wait_until([&] { return std::ranges::all_of(records, &SubmitRecord::has_receipts); });
  script.wait_until_converged();
  for (const ReplicaId replica : list_replica_ids(script.get_cluster().get_replicas())) {
    LEMARK_REQUIRE(script.read_settled_count(replica) == 1 + batch_count * tail_batch_transfer_count);
    require_status_of_old_ids(script, tail, replica, expected_status);
  }
}

}  // namespace

LEMARK_SCENARIO(long_unsigned_tail_is_rolled_back, 1) {
  start_long_tail_cluster(script, 1s);
  retry_tail(script, append_tail(script, make_set({0}) | tail_followers, false), TransferStatus::invalid);
}

LEMARK_SCENARIO(long_tail_signed_on_minority_is_rolled_back, 1) {
  start_long_tail_cluster(script, 4ms);
  script.get_network().isolate_group(make_set({0, 1, 2}));
  retry_tail(script, append_tail(script, make_set({0, 1, 2}), true), TransferStatus::invalid);
}

LEMARK_SCENARIO(long_tail_signed_on_majority_commits, 1) {
  start_long_tail_cluster(script, 4ms);
  script.get_network().isolate_group(make_set({4, 5, 6}));
  script.drop_messages<CoSignature>(all_replicas);
  const Tail tail = append_tail(script, make_set({0, 1, 2, 3}), true);
  script.heal_network();
  retry_tail(script, tail, TransferStatus::committed);
}

// The new leader loses power inside the truncation of its log, before any follower has its first frame.
LEMARK_SCENARIO(new_leader_dies_while_rolling_back_long_tail, 1) {
  start_long_tail_cluster(script, 1s);
  const Tail tail = append_tail(script, make_set({0}) | tail_followers, false);
  script.drop_messages<FrameDelivery>(make_set({1}));
  script.elect_leader(1);
  script.get_host(1).crash_at_disk_call(1, CrashKind::power_loss);
  script.wait_until([&] { return !script.get_host(1).is_running(); });
  LEMARK_REQUIRE(script.get_counter("fault.crash_inside_job") == 1 &&
                 script.get_counter("log_rolled_back") > 0);
  retry_tail(script, tail, TransferStatus::invalid);
}

}  // namespace lemark::simulation
