// A retry with another signature keeps its own position, and gets no skip of an earlier attempt.

#include "scenario/scripts/script.h"
#include "testing/test_batch.h"

namespace lemark::simulation {
namespace {

using SharedRecord = std::shared_ptr<const SubmitRecord>;

TestTransfer make_current_transfer(Script& script, std::string reference) {
  return {.reference = std::move(reference),
          .created_at = script.get_cluster().get_context().get_wall_time(),
          .amount_minor = 1};
}

// Returns once the batch has arrived at r1.
SharedRecord send_to_follower(Script& script, const SharedBatch& batch) {
  SharedRecord record = script.submit_batch(1, batch, /*may_forward=*/true);
  script.run_for(script.get_network().get_conditions().max_latency + 1us);
  return record;
}

const SubmitUpdate& wait_for_final_answer(Script& script, const SharedRecord& record) {
  script.wait_until([&] { return record->final_update.has_value(); });
  return record->final_update.value();
}

Leaf wait_for_leaf(Script& script, const SharedRecord& record) {
  LEMARK_REQUIRE(!wait_for_final_answer(script, record).receipts.empty());
  return get_first_leaf(record->final_update.value());
}

// Sends `debit` at the start of a stream, and abandons it while the leader is unreachable.
void abandon_debit(Script& script, const TestTransfer& debit) {
  script.drop_messages<BatchGroup, AddressedBatch>(all_replicas, make_set({0}));
  send_to_follower(script, make_stream_batch("bank01", {debit}, {{1, 1}}))->cancel_request();
}

void replace_leader(Script& script) {
  script.crash_replicas(make_set({0}));
  script.clear_message_rules();
}

}  // namespace

LEMARK_SCENARIO(retry_of_an_abandoned_debit_follows_its_funding, 4) {
  script.start_cluster(3);
  const TestTransfer debit = make_current_transfer(script, "debit");
  abandon_debit(script, debit);
  const auto funding = send_to_follower(
      script, make_stream_batch("bank01", {make_current_transfer(script, "funding")}, {{2, 1}}));
  const auto retry = send_to_follower(script, make_stream_batch("bank01", {debit}, {{2, 2, true}}));
  replace_leader(script);
  LEMARK_REQUIRE(wait_for_leaf(script, funding).id < wait_for_leaf(script, retry).id);
}

LEMARK_SCENARIO(retry_of_an_abandoned_debit_waits_for_a_funding_that_its_origin_lacks, 4) {
  script.start_cluster(3);
  const TestTransfer debit = make_current_transfer(script, "debit");
  abandon_debit(script, debit);
  const auto retry = send_to_follower(script, make_stream_batch("bank01", {debit}, {{2, 2, true}}));
  replace_leader(script);
  const SubmitUpdate& update = wait_for_final_answer(script, retry);
  LEMARK_REQUIRE(update.receipts.empty() && update.skipped_transfers.size() == 1);
}

// The first attempt lacks its predecessor. The second is ordered for its successor, and settles.
LEMARK_SCENARIO(retry_that_settles_gets_no_skip_of_the_attempt_that_it_joined, 4) {
  script.start_cluster(3);
  const TestTransfer transfer = make_current_transfer(script, "joined");
  script.drop_messages<BatchGroup, AddressedBatch>(all_replicas);
  const auto first = send_to_follower(script, make_stream_batch("bank01", {transfer}, {{1, 2, true}}));
  const SharedBatch batch = make_stream_batch("bank01", {transfer}, {{2, 1}});
  const auto second = send_to_follower(script, batch);
  const auto successor = send_to_follower(
      script, make_stream_batch("bank01", {make_current_transfer(script, "next")}, {{2, 2, true}}));
  script.clear_message_rules();
  wait_for_leaf(script, successor);
  LEMARK_REQUIRE(wait_for_final_answer(script, first).skipped_transfers.size() == 1);
  LEMARK_REQUIRE(wait_for_final_answer(script, second).skipped_transfers.empty());
  LEMARK_REQUIRE(script.commit_batch(batch).receipts.at(0).is_replay);
}

LEMARK_SCENARIO(batch_of_version_4_follows_a_batch_that_waits_for_its_reference_check, 4) {
  script.start_cluster(3);
  const auto create_submission = [](SharedBatch batch, const std::shared_ptr<SubmitRecord>& record) {
    return Submission{.batch = std::move(batch),
                      .callback = [record](SubmitUpdate update) { record->final_update = std::move(update); },
                      .may_forward = true,
                      .omits_pending = true};
  };
  const std::array records{std::make_shared<SubmitRecord>(), std::make_shared<SubmitRecord>()};
  Submission funding =
      create_submission(make_test_batch("bank01", {make_current_transfer(script, "funding")}), records[0]);
  funding.reference_checks = {ReferenceCheck::any_age};
  const Submission debit = create_submission(
      make_stream_batch("bank01", {make_current_transfer(script, "debit")}, std::nullopt), records[1]);
  script.get_cluster().get_checker().record_condition(debit.batch);
  script.get_cluster().get_host(1).post_call([=](Replica& replica) {
    replica.submit_batch(funding);
    replica.submit_batch(debit);
  });
  LEMARK_REQUIRE(wait_for_leaf(script, records[0]).id < wait_for_leaf(script, records[1]).id);
}

}  // namespace lemark::simulation
