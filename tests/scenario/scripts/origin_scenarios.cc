// Every replica takes writes, and forms certificates itself.

#include "scenario/scripts/script.h"
#include "testing/test_genesis.h"

namespace lemark::simulation {
namespace {

using SharedRecord = std::shared_ptr<const SubmitRecord>;

SharedRecord submit_to_origin(Script& script, ReplicaId origin, const SharedBatch& batch) {
  return script.submit_batch(origin, batch, /*may_forward=*/true);
}

EntryId wait_for_receipt(Script& script, const SharedRecord& record) {
  script.wait_until([&] { return record->final_update.has_value(); });
  LEMARK_REQUIRE(record->has_receipts());
  return get_first_leaf(*record->final_update).id;
}

// The copies of `batch` in all frames that any replica has sent.
size_t count_stored_copies(Script& script, const SharedBatch& batch) {
  std::map<EntryId, SharedFrame> frames;
  for (const Packet& packet : script.get_network().get_sent_packets()) {
    if (!is_message<FrameDelivery>(packet)) continue;
    const SharedFrame frame =
        parse_frame(std::get<FrameDelivery>(decode_envelope(packet.bytes).message).tail);
    frames[frame->header.get_last_id()] = frame;
  }
  size_t copy_count = 0;
  for (const auto& [id, frame] : frames)
    copy_count += std::ranges::count(decompress_batches(frame->batches), batch->root, &SignedBatch::root);
  return copy_count;
}

// As the C++ library does, with a random salt.
SharedBatch sign_first_transfer_again(const SignedBatch& batch) {
  const auto& [fields, payload, digest, condition] = batch.items.front();
  BatchBuilder builder(batch.member, 0);
  builder.add_transfer({fields.operation, fields.reference, fields.created_at, fields.debtor_account,
                        fields.creditor_account, fields.amount_minor, fields.currency, payload});
  return std::move(builder).sign_batch(test_origin, make_test_key(batch.member), max_format_version);
}

}  // namespace

LEMARK_SCENARIO(origin_that_starts_to_lag_redirects_its_open_batches, 3) {
  script.start_cluster(3);
  script.drop_messages<FrameDelivery, CompactFrame>(all_replicas, make_set({1}));
  const std::array batches{script.make_batch(), script.make_batch()};
  const std::array records{submit_to_origin(script, 1, batches[0]), submit_to_origin(script, 1, batches[1])};
  script.run_for(250ms);
  for (size_t index = 0; index < batches.size(); ++index) {
    LEMARK_REQUIRE(records[index]->final_update &&
                   records[index]->final_update->error->get_code() == ErrorCode::not_leader);
    wait_for_receipt(script, submit_to_origin(script, 2, batches[index]));
  }
  script.clear_message_rules();
  script.wait_until_converged();
  script.run_for(50ms);
  wait_for_receipt(script, submit_to_origin(script, 1, script.make_batch()));
}

LEMARK_SCENARIO(retry_of_open_batch_does_not_leave_its_origin, 1) {
  script.start_cluster(3);
  script.drop_messages<CoSignature>(all_replicas);
  const SharedBatch batch = script.make_batch();
  std::vector<SharedRecord> records;
  for (const SharedBatch& attempt : {batch, batch, sign_first_transfer_again(*batch)}) {
    records.push_back(submit_to_origin(script, 1, attempt));
    script.run_for(10ms);
  }
  script.clear_message_rules();
  for (const SharedRecord& record : records) wait_for_receipt(script, record);
  size_t sent_count = 0;
  for (const Packet& packet : script.get_network().get_sent_packets()) {
    if (is_message<BatchGroup>(packet))
      sent_count += std::get<BatchGroup>(decode_envelope(packet.bytes).message).lookup_indexes.size();
  }
  require_condition(sent_count == 1, "the origin has sent {} copies", sent_count);
}

LEMARK_SCENARIO(poll_of_open_transfer_needs_no_history_job, 2) {
  script.start_cluster(3);
  for (const ReplicaId replica : {0, 1, 2})
    script.get_host(replica).get_queues().set_stalled(JobQueue::history, true);
  const SharedBatch batch = script.make_batch();
  ReferenceKey key = get_reference_key(batch);
  key.created_at = batch->items.front().fields.created_at;
  LEMARK_REQUIRE(script.read_status(1, key) == TransferStatus::unknown);
  wait_for_receipt(script, submit_to_origin(script, 1, batch));
  LEMARK_REQUIRE(script.read_status(2, key) == TransferStatus::committed);
}

// A spend must not overtake its funding when a group is lost.
LEMARK_SCENARIO(lost_group_keeps_order_of_batches, 5) {
  script.start_cluster(3);
  script.drop_messages<BatchGroup>(all_replicas);
  const SharedBatch funding = script.make_batch();
  const auto first = submit_to_origin(script, 1, funding);
  script.run_for(10ms);
  script.clear_message_rules();
  const auto second = submit_to_origin(script, 1, script.make_batch());
  LEMARK_REQUIRE(wait_for_receipt(script, first) < wait_for_receipt(script, second));
  LEMARK_REQUIRE(count_stored_copies(script, funding) == 1);
}

LEMARK_SCENARIO(lost_last_group_is_sent_again_promptly, 3) {
  script.start_cluster(3);
  script.drop_messages<BatchGroup>(all_replicas);
  const auto record = submit_to_origin(script, 1, script.make_batch());
  script.run_for(10ms);
  script.clear_message_rules();
  script.run_for(150ms);
  LEMARK_REQUIRE(record->has_receipts());
}

// The first batch is in the new leader's log, and the second reached only the old leader.
LEMARK_SCENARIO(origin_offers_new_leader_only_what_its_log_lacks, 5) {
  script.start_cluster(5);
  script.drop_messages<CoSignature>(all_replicas);
  const std::array batches{script.make_batch(), script.make_batch()};
  const auto kept = submit_to_origin(script, 1, batches[0]);
  script.run_for(50ms);
  script.drop_messages<FrameDelivery>(make_set({0}));
  script.drop_messages<BatchGroup>(all_replicas, make_set({0}));
  const auto lost = submit_to_origin(script, 1, batches[1]);
  script.run_for(10ms);
  script.crash_replicas(make_set({0}));
  script.elect_leader(2);
  script.clear_message_rules();
  LEMARK_REQUIRE(wait_for_receipt(script, kept).term == 1 && wait_for_receipt(script, lost).term > 1);
  for (const SharedBatch& batch : batches) LEMARK_REQUIRE(count_stored_copies(script, batch) == 1);
}

LEMARK_SCENARIO(batch_of_departed_client_reaches_no_new_leader, 3) {
  script.start_cluster(3);
  script.crash_replicas(make_set({0}));
  submit_to_origin(script, 1, script.make_batch())->cancel_request();
  script.commit_transfer();
  script.run_for(1s);
  LEMARK_REQUIRE(script.get_counter("cancelled_batch_dropped") == 1 && script.read_settled_count(1) == 2);
}

LEMARK_SCENARIO(retries_are_answered_without_being_ordered, 3) {
  script.start_cluster(3);
  script.drop_messages<CoSignature>(all_replicas);
  const SharedBatch batch = script.make_batch(2);
  std::vector<SharedRecord> records;
  for (int count = 0; count < 5; ++count) {
    records.push_back(submit_to_origin(script, 1, batch));
    script.run_for(5ms);
  }
  script.clear_message_rules();
  const EntryId id = wait_for_receipt(script, records.front());
  script.wait_until_converged();
  for (const ReplicaId origin : {0, 1, 2}) records.push_back(submit_to_origin(script, origin, batch));
  for (const SharedRecord& record : records) {
    LEMARK_REQUIRE(wait_for_receipt(script, record) == id);
    LEMARK_REQUIRE(record->final_update->receipts.front().is_replay == (record != records.front()));
  }
  LEMARK_REQUIRE(count_stored_copies(script, batch) == 1);
}

// The follower r2 has also got the batch from its origin.
LEMARK_SCENARIO(passed_on_batch_of_departed_client_reaches_no_new_leader, 2) {
  script.start_cluster(3);
  script.drop_messages<BatchGroup, AddressedBatch>(all_replicas, make_set({0}));
  const auto record = submit_to_origin(script, 1, script.make_batch());
  script.run_for(3s);
  record->cancel_request();
  script.wait_until([&] { return script.get_status(0).role != "leader"; });
  script.clear_message_rules();
  script.run_for(3s);
  LEMARK_REQUIRE(record->final_update && script.read_settled_count(1) == 1);
}

// The retry has the same bytes with seed 1, another signature with seed 2, and one of two transfers with
// seed 3.
LEMARK_SCENARIO(retry_of_pending_transfer_at_other_origin_is_not_ordered, 3) {
  script.start_cluster(3);
  script.drop_messages<CoSignature>(all_replicas);
  const uint64_t seed = script.get_options().seed;
  const SharedBatch batch = script.make_batch(seed == 3 ? 2 : 1);
  const SharedBatch retry = seed == 1 ? batch : sign_first_transfer_again(*batch);
  const auto original = submit_to_origin(script, 1, batch);
  script.run_for(50ms);
  const auto record = submit_to_origin(script, 2, retry);
  script.run_for(50ms);
  LEMARK_REQUIRE(!record->final_update);
  script.clear_message_rules();
  LEMARK_REQUIRE(wait_for_receipt(script, record) == wait_for_receipt(script, original));
  LEMARK_REQUIRE(record->final_update->receipts.front().is_replay &&
                 count_stored_copies(script, retry) == (seed == 1 ? 1 : 0));
}

// Only r0 and r1 have the original, which the election of r2 discards.
LEMARK_SCENARIO(retry_executes_if_its_pending_original_is_rolled_back, 3) {
  script.start_cluster(5);
  script.drop_messages<FrameDelivery>(make_set({0, 1}), make_set({2, 3, 4}));
  const SharedBatch batch = script.make_batch();
  const EntryId discarded_id = script.append_batch(0, batch);
  script.wait_until([&] { return script.get_status(1).last_checkpoint_index > discarded_id.index; });
  const auto record = submit_to_origin(script, 1, sign_first_transfer_again(*batch));
  script.wait_until([&] { return !record->pending.empty(); });
  script.crash_replicas(make_set({0}));
  script.elect_leader(2);
  LEMARK_REQUIRE(wait_for_receipt(script, record).term > discarded_id.term &&
                 !record->final_update->receipts.front().is_replay && script.read_settled_count(1) == 2);
}

LEMARK_SCENARIO(concurrent_signatures_of_one_transfer_have_one_original, 3) {
  script.start_cluster(3);
  const SharedBatch batch = script.make_batch();
  const std::array records{
      submit_to_origin(script, 1, batch),
      submit_to_origin(script, script.get_options().seed - 1, sign_first_transfer_again(*batch))};
  LEMARK_REQUIRE(wait_for_receipt(script, records[0]) == wait_for_receipt(script, records[1]));
  LEMARK_REQUIRE(records[0]->final_update->receipts.front().is_replay !=
                 records[1]->final_update->receipts.front().is_replay);
}

LEMARK_SCENARIO(batch_that_all_origins_send_at_once_is_stored_once, 3) {
  script.start_cluster(5);
  script.drop_messages<CoSignature>(all_replicas);
  const SharedBatch batch = script.make_batch(script.get_options().seed);
  std::vector<SharedRecord> records;
  for (const ReplicaId origin : {0, 1, 2, 3, 4}) records.push_back(submit_to_origin(script, origin, batch));
  script.run_for(50ms);
  script.clear_message_rules();
  for (const SharedRecord& record : records) wait_for_receipt(script, record);
  LEMARK_REQUIRE(script.get_counter("batch_copy_dropped") > 0 && count_stored_copies(script, batch) == 1);
}

LEMARK_SCENARIO(retry_from_before_snapshot_is_not_ordered, 2) {
  script.get_options().replica.snapshots.interval_entry_count = 100;
  script.start_cluster(3);
  const SharedBatch batch = script.make_batch(script.get_options().seed);
  const EntryId id = get_first_leaf(script.commit_batch(batch)).id;
  while (script.get_counter("snapshot_certified") < 9) {
    script.commit_batch(script.make_batch(50));
    script.run_for(1s);
  }
  LEMARK_REQUIRE(wait_for_receipt(script, submit_to_origin(script, 1, batch)) == id);
  LEMARK_REQUIRE(count_stored_copies(script, batch) == 1);
}

// The expired transfers would use up the origin's allowance at the leader twice.
LEMARK_SCENARIO(skipped_batches_of_one_member_do_not_throttle_its_origin, 2) {
  script.get_options().replica.max_uncommitted_bytes = 32 << 20;
  script.start_cluster(3);
  SharedRecord expired;
  for (int number = 0; number < 100; ++number) {
    const TestTransfer transfer{
        .reference = std::to_string(number), .created_at = 1, .payload = std::string(max_payload_bytes, 'x')};
    expired = submit_to_origin(script, 1, make_test_batch("bank01", {transfer}));
  }
  script.run_for(500ms);
  const auto record = submit_to_origin(script, 1, make_test_batch("bank03", {{.debtor_account = "bank03"}}));
  script.run_for(50ms);
  LEMARK_REQUIRE(record->has_receipts());
  script.run_for(30s);
  LEMARK_REQUIRE(expired->final_update && expired->final_update->expired_offsets.size() == 1 &&
                 script.get_counter("origin_throttled") == 0);
}

// A relay could have forged the unsigned tail.
LEMARK_SCENARIO(origin_reports_pending_only_under_signed_checkpoint, 3) {
  script.get_options().replica.checkpoint_interval = 1s;
  script.get_options().replica.frame_target_bytes = 1;
  script.start_cluster(3);
  script.drop_messages<CoSignature>(all_replicas);
  const auto record = submit_to_origin(script, 1, script.make_batch());
  script.wait_until(
      [&] { return script.get_status(1).last_index > script.get_status(1).last_checkpoint_index; });
  script.run_for(50ms);
  LEMARK_REQUIRE(record->pending.empty());
  script.wait_until([&] { return !record->pending.empty(); });
  LEMARK_REQUIRE(script.get_status(1).last_checkpoint_index > record->pending.front().first_id.index);
}

LEMARK_SCENARIO(lagging_or_isolated_origin_redirects, 2) {
  script.start_cluster(3);
  if (script.get_options().seed == 1) {
    script.drop_messages<FrameDelivery>(all_replicas, make_set({2}));
  } else {
    script.get_network().isolate_group(make_set({2}));
  }
  script.commit_transfer(make_set({0}));
  script.run_for(2s);
  const auto record = submit_to_origin(script, 2, script.make_batch());
  script.run_for(10ms);
  LEMARK_REQUIRE(record->final_update && record->final_update->error->get_code() == ErrorCode::not_leader);
}

// r2 cannot sync, so it needs both co-signatures, which arrive before the frame.
LEMARK_SCENARIO(cosignatures_that_precede_their_frame_commit_it, 3) {
  script.start_cluster(3);
  script.get_host(2).get_queues().set_stalled(JobQueue::log, true);
  script.drop_messages<Heartbeat, CertificateNotice>(all_replicas, make_set({2}));
  script.hold_messages<FrameDelivery>(all_replicas, make_set({2}));
  const EntryId id = script.commit_transfer(make_set({0}));
  script.run_for(10ms);
  for (const Packet& packet : script.wait_for_held_packets()) script.get_network().inject_packet(packet);
  script.run_for(20ms);
  LEMARK_REQUIRE(script.get_status(2).commit_index > id.index);
}

// The others have committed, so they repeat no co-signature.
LEMARK_SCENARIO(repeated_cosignature_is_answered_with_certificate, 3) {
  script.start_cluster(3);
  script.drop_messages<CoSignature>(all_replicas, make_set({0}));
  const auto record = script.submit_batch(0, script.make_batch());
  script.run_for(150ms);
  LEMARK_REQUIRE(record->has_receipts());
}

LEMARK_SCENARIO(leader_uses_relays_only_while_its_uplink_is_full, 2) {
  script.get_options().replica.topology = Topology::adaptive;
  script.get_options().replica.max_direct_bytes_per_second = 50'000;
  script.start_cluster(7);
  script.run_for(1s);
  LEMARK_REQUIRE(script.get_counter("subscribed_to_relay") == 0);
  for (int count = 0; count < 400; ++count) script.commit_batch(script.make_batch(50));
  LEMARK_REQUIRE(script.get_counter("subscribed_to_relay") == 3);
  const uint64_t direct_count = script.get_counter("subscribed_to_leader");
  script.run_for(7s);
  LEMARK_REQUIRE(script.get_counter("subscribed_to_leader") == direct_count + 3);
}

// r2 has never saved its signer state, and only co-signatures tell it that the ledger has a commit.
LEMARK_SCENARIO(self_formed_certificate_exposes_unused_signer, 3) {
  script.start_replicas(3);
  for (const JobQueue queue : {JobQueue::log, JobQueue::signer})
    script.get_host(2).get_queues().set_stalled(queue, true);
  script.drop_messages<PreVoteRequest, VoteRequest, CertificateNotice>(all_replicas, make_set({2}));
  script.hold_messages<CoSignature>(all_replicas);
  script.elect_leader(0);
  script.run_for(100ms);
  LEMARK_REQUIRE(script.get_counter("signer_unused") == 0);
  script.drop_messages<Heartbeat, FrameDelivery>(all_replicas);
  for (const Packet& packet : script.wait_for_held_packets()) script.get_network().inject_packet(packet);
  script.run_for(1ms);
  LEMARK_REQUIRE(script.get_counter("signer_unused") == 1);
}

// An expired transfer creates no entry.
LEMARK_SCENARIO(frame_without_leaves_is_answered_promptly, 2) {
  script.start_cluster(3);
  const auto record = submit_to_origin(script, 1, make_test_batch("bank01", {{.created_at = 1}}));
  script.run_for(50ms);
  LEMARK_REQUIRE(record->final_update && record->final_update->expired_offsets.size() == 1);
}

// The small member uses the large member's origin with seed 1, and another one with seed 2.
LEMARK_SCENARIO(backlog_of_large_member_does_not_delay_small_member, 2) {
  script.start_cluster(3);
  for (const ReplicaId replica : {0, 1, 2})
    script.get_host(replica).set_operation_costs({.signature_check = 1ms});
  std::vector<SharedRecord> records;
  for (int number = 0; number < 200; ++number) {
    const TestTransfer transfer{.reference = std::to_string(number),
                                .payload = std::string(max_payload_bytes, 'x')};
    records.push_back(submit_to_origin(script, 1, make_test_batch("bank01", {transfer})));
  }
  script.run_for(2ms);
  wait_for_receipt(script, submit_to_origin(script, script.get_options().seed,
                                            make_test_batch("bank03", {{.debtor_account = "bank03"}})));
  LEMARK_REQUIRE(std::ranges::count_if(records, &SubmitRecord::has_receipts) < 100);
  for (const SharedRecord& record : records) wait_for_receipt(script, record);
}

// The origin and the leader have both accepted the batch under the old key.
LEMARK_SCENARIO(key_rotation_after_verification_refuses_batch, 3) {
  script.get_options().replica.min_sharing_bytes_per_second = 0;
  script.start_cluster(3);
  script.get_host(0).get_queues().set_completions_held(JobQueue::pool, true);
  const auto record = submit_to_origin(script, 1, make_test_batch("bank03", {{.debtor_account = "bank03"}}));
  script.run_for(5ms);
  Proposal proposal = start_proposal(script.get_cluster().get_configurations().get_latest());
  proposal.configuration.members.back().public_key = make_test_key("rotated").get_public_key();
  script.get_cluster().submit_proposal(0, proposal, [](const Result<std::string>& /*result*/) {});
  script.run_for(15ms);
  script.get_host(0).clear_faults();
  script.run_for(200ms);
  LEMARK_REQUIRE(record->final_update && record->final_update->error &&
                 record->final_update->error->get_code() == ErrorCode::permission_denied);
  LEMARK_REQUIRE(script.read_settled_count(1) == 1);
}

LEMARK_SCENARIO(follower_redirects_request_without_forward_flag, 1) {
  script.start_cluster(3);
  const auto record = script.submit_batch(1, script.make_batch());
  script.wait_until([&] { return record->final_update.has_value(); });
  LEMARK_REQUIRE(!record->has_receipts() && record->final_update->leader_hint == 0 &&
                 record->final_update->error->get_code() == ErrorCode::not_leader);
}

}  // namespace lemark::simulation
