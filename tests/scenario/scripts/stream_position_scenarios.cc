// A resubmission at a new stream position is answered from memory, and its successor still takes one attempt.

#include "scenario/scripts/script.h"
#include "testing/test_batch.h"

namespace lemark::simulation {
namespace {

class PositionedSender {
 public:
  explicit PositionedSender(Script& script) : script_(script) {
    script.start_cluster(3);
    created_at_ = script.get_cluster().get_context().get_wall_time();
  }

  // Returns once the batch has arrived.
  std::shared_ptr<const SubmitRecord> submit_transfer(ReplicaId origin, const std::string& reference,
                                                      const StreamPosition& position) {
    const TestTransfer transfer{.reference = reference, .created_at = created_at_, .amount_minor = 1};
    auto record =
        script_.submit_batch(origin, make_stream_batch("bank01", {transfer}, position), /*may_forward=*/true);
    script_.run_for(script_.get_network().get_conditions().max_latency + 1us);
    return record;
  }

  // Like submit_transfer on a client stream that has had a refusal.
  std::shared_ptr<const SubmitRecord> submit_after_refusal(ReplicaId origin, const std::string& reference,
                                                           const StreamPosition& position) {
    const TestTransfer transfer{.reference = reference, .created_at = created_at_, .amount_minor = 1};
    const auto record = std::make_shared<SubmitRecord>();
    const Submission submission{
        .batch = make_stream_batch("bank01", {transfer}, position),
        .callback = [record](SubmitUpdate update) { record->final_update = std::move(update); },
        .may_forward = true,
        .omits_pending = true,
        .checks_predecessor = true};
    script_.get_cluster().get_checker().record_condition(submission.batch);
    script_.get_cluster().get_host(origin).post_call(
        [submission](Replica& replica) { replica.submit_batch(submission); });
    return record;
  }

  EntryId wait_for_entry(const std::shared_ptr<const SubmitRecord>& record) {
    script_.wait_until([&] { return record->final_update.has_value(); });
    LEMARK_REQUIRE(record->has_receipts());
    return get_first_leaf(*record->final_update).id;
  }

 private:
  Script& script_;
  Timestamp created_at_ = 0;
};

// The copy is signed on another stream, whose next batch follows it.
void require_no_ordered_copy(Script& script, PositionedSender& sender, const Completion& end_delay) {
  const auto original = sender.submit_transfer(1, "original", {1, 1});
  script.run_for(300ms);
  LEMARK_REQUIRE(!original->final_update);
  const std::array records{original, sender.submit_transfer(1, "original", {2, 1}),
                           sender.submit_transfer(1, "successor", {2, 2, true})};
  end_delay();
  for (const auto& record : records) sender.wait_for_entry(record);
  require_condition(script.get_counter("replay_sent_for_successor") == 0, "the copy was ordered");
}

}  // namespace

LEMARK_SCENARIO(committed_replay_is_ordered_only_for_a_successor, 3) {
  PositionedSender sender(script);
  const EntryId original = sender.wait_for_entry(sender.submit_transfer(1, "paid", {1, 1}));
  script.wait_until_converged();
  const LogIndex last_index = script.get_status(0).last_index;
  for (const uint64_t sequence : {1, 2})
    LEMARK_REQUIRE(sender.wait_for_entry(sender.submit_transfer(2, "paid", {2, sequence, sequence > 1})) ==
                   original);
  script.run_for(50ms);
  LEMARK_REQUIRE(script.get_status(0).last_index == last_index);
  sender.wait_for_entry(sender.submit_transfer(2, "new", {2, 3, true}));
  LEMARK_REQUIRE(script.get_counter("replay_sent_for_successor") == 2);
}

// The original is at the resubmission's origin for even seeds, and either queued or in the log when that
// arrives.
LEMARK_SCENARIO(successor_of_open_replay_takes_one_attempt, 8) {
  PositionedSender sender(script);
  const uint64_t seed = script.get_options().seed;
  script.drop_messages<CoSignature>(all_replicas);
  if (seed > 4) script.drop_messages<BatchGroup>(all_replicas);
  const auto original = sender.submit_transfer(seed % 2 == 0 ? 2 : 1, "open", {1, 1});
  const auto funding = sender.submit_transfer(2, "funding", {2, 1});
  const auto replay = sender.submit_transfer(2, "open", {2, 2, true});
  const auto debit = sender.submit_transfer(2, "debit", {2, 3, true});
  const auto next = sender.submit_transfer(seed % 2 == 0 ? 2 : 1, "next", {1, 2, true});
  script.clear_message_rules();
  LEMARK_REQUIRE(sender.wait_for_entry(original) == sender.wait_for_entry(replay));
  LEMARK_REQUIRE(sender.wait_for_entry(funding) < sender.wait_for_entry(debit));
  LEMARK_REQUIRE(sender.wait_for_entry(original) < sender.wait_for_entry(next));
}

LEMARK_SCENARIO(joined_batch_without_a_position_gets_a_retryable_error, 2) {
  script.start_cluster(3);
  const TestTransfer transfer{.created_at = script.get_cluster().get_context().get_wall_time()};
  script.drop_messages<CoSignature>(all_replicas);
  script.submit_batch(1, make_stream_batch("bank01", {transfer}, {{1, 2, true}}), /*may_forward=*/true);
  script.run_for(10ms);
  const SharedBatch batch = make_test_batch("bank01", {transfer});
  const auto joined = script.submit_batch(1, batch, /*may_forward=*/true);
  script.run_for(10ms);
  script.clear_message_rules();
  script.wait_until([&] { return joined->final_update.has_value(); });
  const SubmitUpdate& update = *joined->final_update;
  LEMARK_REQUIRE(update.skipped_transfers.empty() && update.error &&
                 update.error->get_code() == ErrorCode::unavailable);
  LEMARK_REQUIRE(!script.commit_batch(batch).receipts.empty());
}

LEMARK_SCENARIO(replay_lets_no_debit_pass_a_withheld_funding, 2) {
  PositionedSender sender(script);
  sender.wait_for_entry(sender.submit_transfer(1, "paid", {1, 1}));
  sender.wait_for_entry(sender.submit_transfer(1, "paid", {2, 2, true}));
  const auto debit = sender.submit_transfer(1, "debit", {2, 3, true});
  script.wait_until([&] { return debit->final_update.has_value(); });
  LEMARK_REQUIRE(debit->final_update->skipped_transfers.at(0).reason == SkipReason::out_of_order);
}

// The origin is the leader for one of the seeds.
LEMARK_SCENARIO(origin_does_not_order_successors_of_a_refused_batch, 3) {
  PositionedSender sender(script);
  const auto origin = static_cast<ReplicaId>(script.get_options().seed % 3);
  sender.wait_for_entry(sender.submit_after_refusal(origin, "paid", {1, 1}));
  for (const uint64_t sequence : {3, 4}) {
    const auto record = sender.submit_after_refusal(origin, std::to_string(sequence), {1, sequence, true});
    script.wait_until([&] { return record->final_update.has_value(); });
    LEMARK_REQUIRE(record->final_update->skipped_transfers.at(0).reason == SkipReason::out_of_order);
  }
  LEMARK_REQUIRE(script.get_counter("batch_sent_in_vain") == 0);

  // The predecessors are an executed batch, a batch in flight, a replay, and a replay's successor.
  script.drop_messages<BatchGroup>(all_replicas);
  const std::array records{sender.submit_after_refusal(origin, "2", {1, 2, true}),
                           sender.submit_after_refusal(origin, "3", {1, 3, true}),
                           sender.submit_after_refusal(origin, "paid", {1, 4, true}),
                           sender.submit_after_refusal(origin, "5", {1, 5, true}),
                           sender.submit_after_refusal(origin, "6", {1, 6, true})};
  script.run_for(10ms);
  script.clear_message_rules();
  for (const auto& record : records) sender.wait_for_entry(record);
  LEMARK_REQUIRE(script.get_counter("batch_refused_out_of_order") == 2);
}

// The batches wait in the queue of r1 during an election, and the first one times out.
LEMARK_SCENARIO(origin_does_not_order_successors_of_a_cancelled_batch, 3) {
  PositionedSender sender(script);
  script.drop_messages<PreVoteRequest>(all_replicas);
  script.crash_replicas(make_set({0}));
  script.run_for(400ms);
  sender.submit_transfer(1, "1", {1, 1})->cancel_request();
  const std::array successors{sender.submit_transfer(1, "2", {1, 2, true}),
                              sender.submit_transfer(1, "3", {1, 3, true})};
  const auto unrelated = sender.submit_transfer(1, "unrelated", {2, 1});
  script.clear_message_rules();
  sender.wait_for_entry(unrelated);
  for (const auto& record : successors) {
    script.wait_until([&] { return record->final_update.has_value(); });
    LEMARK_REQUIRE(record->final_update->skipped_transfers.at(0).reason == SkipReason::out_of_order);
  }
  LEMARK_REQUIRE(script.get_counter("batch_sent_in_vain") == 0);
}

// These two are known issues.
LEMARK_SCENARIO(DISABLED_resubmission_during_a_stall_is_not_ordered, 1) {
  PositionedSender sender(script);
  script.drop_messages<CoSignature>(all_replicas);
  require_no_ordered_copy(script, sender, [&] { script.clear_message_rules(); });
}

LEMARK_SCENARIO(DISABLED_resubmission_during_slow_syncs_is_not_ordered, 1) {
  PositionedSender sender(script);
  for (const ReplicaId replica : {1, 2}) script.get_host(replica).get_queues().set_sync_delay(200ms);
  require_no_ordered_copy(script, sender, [] {});
}

}  // namespace lemark::simulation
