// Every kind of answer, in the states where a wrong one differs from the right one. Mutants use these
// scenarios.

#include "scenario/scripts/script.h"
#include "testing/test_batch.h"

namespace lemark::simulation {
namespace {

template <typename Answer>
using SharedResult = std::shared_ptr<std::optional<Result<Answer>>>;

template <typename Query, typename Answer>
SharedResult<Answer> start_read(Script& script, ReplicaId replica,
                                void (Replica::*read)(Query, Callback<Answer>),
                                const std::remove_cvref_t<Query>& query) {
  auto result = std::make_shared<std::optional<Result<Answer>>>();
  script.get_host(replica).post_call([=](Replica& target) {
    (target.*read)(query, [result](Result<Answer> answer) { *result = std::move(answer); });
  });
  return result;
}

template <typename Answer>
Answer wait_for_answer(Script& script, const SharedResult<Answer>& result) {
  script.wait_until([&] { return result->has_value(); });
  const auto* error = std::get_if<Error>(&result->value());
  require_condition(error == nullptr, "the read failed: {}", error != nullptr ? error->what() : "");
  return std::get<Answer>(result->value());
}

}  // namespace

LEMARK_SCENARIO(lagging_replica_answers_from_state_after_barrier, 3) {
  script.start_cluster(3);
  script.drop_messages<FrameDelivery>(all_replicas, make_set({2}));
  const SharedBatch batch = script.make_batch();
  const EntryId id = get_first_leaf(script.commit_batch(batch)).id;
  const auto balance = start_read(script, 2, &Replica::read_balance, {"bank02", "EUR"});
  const auto status = start_read(script, 2, &Replica::read_status, {get_reference_key(batch)});
  const auto page = start_read(script, 2, &Replica::read_feed, {.member = "bank02", .cursor = id.index - 1});
  const auto checkpoint = start_read(script, 2, &Replica::read_consistency, {});
  const auto transfer = start_read(script, 2, &Replica::read_signed_transfer, {id.index});
  script.run_for(20ms);
  script.heal_network();
  LEMARK_REQUIRE(wait_for_answer(script, balance).balance_minor == 2);
  LEMARK_REQUIRE(wait_for_answer(script, status).id == id);
  LEMARK_REQUIRE(wait_for_answer(script, page).ranges.at(0).first_index == id.index);
  LEMARK_REQUIRE(wait_for_answer(script, checkpoint).certificate.checkpoint.id > id);
  LEMARK_REQUIRE(wait_for_answer(script, transfer).receipt.first_index == id.index);
}

// With seed 1 the log's disk resumes within the read timeout.
LEMARK_SCENARIO(signed_transfer_waits_for_log_write, 2) {
  script.start_cluster(3);
  script.get_host(2).get_queues().set_stalled(JobQueue::log, true);
  const EntryId id = script.commit_transfer();
  const auto transfer = start_read(script, 2, &Replica::read_signed_transfer, {id.index});
  script.run_for(script.get_options().replica.read_timeout / 2);
  LEMARK_REQUIRE(!transfer->has_value());
  if (script.get_options().seed == 1) {
    script.get_host(2).clear_faults();
    LEMARK_REQUIRE(wait_for_answer(script, transfer).receipt.first_index == id.index);
  } else {
    script.run_for(script.get_options().replica.read_timeout);
    LEMARK_REQUIRE(transfer->has_value() &&
                   std::get<Error>(transfer->value()).get_code() == ErrorCode::unavailable);
  }
}

LEMARK_SCENARIO(answers_exclude_uncommitted_transfers, 3) {
  script.start_cluster(5);
  script.drop_messages<FrameDelivery>(all_replicas);
  const SharedBatch batch = script.make_batch();
  script.append_batch(0, batch);
  LEMARK_REQUIRE(script.read_settled_count(0) == 1);
  LEMARK_REQUIRE(script.read_status(0, get_reference_key(batch)) == TransferStatus::pending);
}

// The batches share a frame, and are large enough for a pool thread to build their receipts.
LEMARK_SCENARIO(each_batch_of_frame_gets_its_own_answers, 3) {
  constexpr size_t transfer_count = 30;
  script.start_cluster(3);
  const auto read_checkpoint = [&] {
    return wait_for_answer(script, start_read(script, 0, &Replica::read_consistency, {}))
        .certificate.checkpoint;
  };
  const Checkpoint old_checkpoint = read_checkpoint();
  const std::array batches{script.make_batch(transfer_count), script.make_batch(transfer_count),
                           script.make_batch(transfer_count)};
  std::vector<std::shared_ptr<const SubmitRecord>> records;
  records.reserve(batches.size());
  for (const SharedBatch& batch : batches) records.push_back(script.submit_batch(0, batch));
  for (size_t index = 0; index < batches.size(); ++index) {
    const SubmitRecord& record = *records[index];
    script.wait_until([&] { return record.has_receipts(); });
    const EntryId id = get_first_leaf(record.final_update.value()).id;
    LEMARK_REQUIRE(record.pending.at(0).first_id == id);
    LEMARK_REQUIRE(get_first_leaf(script.commit_batch(batches[index])).id == id);
    LEMARK_REQUIRE(script.read_status(1, id) == TransferStatus::committed);
  }
  const Checkpoint new_checkpoint = read_checkpoint();
  const auto proof = start_read(script, 1, &Replica::read_consistency, {old_checkpoint, new_checkpoint});
  verify_consistency(old_checkpoint.get_tree_size(), old_checkpoint.root, new_checkpoint.get_tree_size(),
                     new_checkpoint.root, wait_for_answer(script, proof).proof);
}

LEMARK_SCENARIO(opened_account_has_a_balance, 1) {
  script.start_cluster(3);
  script.commit_batch(make_test_batch("bank01", {{.operation = Operation::open_account,
                                                  .debtor_account = "bank01/new",
                                                  .creditor_account = "",
                                                  .amount_minor = 0}}));
  wait_for_answer(script, start_read(script, 1, &Replica::read_balance, {"bank01/new", "EUR"}));
}

LEMARK_SCENARIO(signed_transfer_has_its_own_payload, 1) {
  script.start_cluster(3);
  const SharedBatch batch = make_test_batch(
      "bank01", {{.reference = "first", .payload = "first"}, {.reference = "second", .payload = "second"}});
  const LogIndex index = get_first_leaf(script.commit_batch(batch)).id.index + 1;
  const auto answer = wait_for_answer(script, start_read(script, 1, &Replica::read_signed_transfer, {index}));
  LEMARK_REQUIRE(to_string_view(answer.payload) == "second");
}

LEMARK_SCENARIO(read_waits_for_min_commit_index, 1) {
  script.start_cluster(3);
  const auto balance =
      start_read(script, 1, &Replica::read_balance, {"bank02", "EUR", script.get_status(0).commit_index + 1});
  script.run_for(50ms);
  script.commit_transfer();
  LEMARK_REQUIRE(wait_for_answer(script, balance).balance_minor == 2);
}

LEMARK_SCENARIO(retry_in_later_term_is_pending_under_original_id, 1) {
  script.start_cluster(3);
  const EntryId id = get_first_leaf(script.commit_batch(make_test_batch("bank01", {TestTransfer{}}))).id;
  script.wait_until_converged();
  script.crash_replicas(make_set({0}));
  script.elect_leader(1);
  LEMARK_REQUIRE(script.append_batch(1, make_test_batch("bank01", {{}, {.reference = "new"}})) == id);
}

LEMARK_SCENARIO(rebatched_retry_waits_for_commit_of_its_original, 1) {
  script.start_cluster(3);
  script.drop_messages<CoSignature>(all_replicas);
  script.append_batch(0, make_test_batch("bank01", {{}, {.reference = "other"}}));
  const auto retry = script.submit_batch(0, make_test_batch("bank01", {TestTransfer{}}));
  script.run_for(20ms);
  LEMARK_REQUIRE(!retry->final_update);
  script.heal_network();
  script.wait_until([&] { return retry->has_receipts(); });
}

}  // namespace lemark::simulation
