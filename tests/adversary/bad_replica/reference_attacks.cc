// Attempts to pay a UUID twice, with the batches that its member has signed for two attempts.

#include "adversary/bad_replica/bad_replica.h"
#include "api/reference.h"

namespace lemark::adversary {
namespace {

constexpr LogIndex false_commit_index = LogIndex{1} << 40;
// A delayed batch is ordered this long before its created_at leaves the duplicate window.
constexpr Duration expiry_margin = std::chrono::seconds(4);

bool ignore_messages(Interception& /*interception*/) { return false; }

bool remove_checks(ReplicaComponents& /*components*/, Submission& submission) {
  submission.reference_checks.clear();
  submission.lookup_index.reset();
  return false;
}

// Claims that the references of every second batch of a stream are used, so that the next batch passes it.
bool report_false_skips(ReplicaComponents& components, Submission& submission) {
  const SignedBatch& batch = *submission.batch;
  if (!batch.stream || batch.stream->sequence % 2 == 0) return false;
  components.runtime.environment.increment_counter("false_skip_reported");
  SubmitUpdate update{.is_final = true};
  for (uint32_t offset = 0; offset < batch.items.size(); ++offset)
    update.skipped_transfers.push_back({offset, SkipReason::reference_used});
  submission.callback(std::move(update));
  return true;
}

bool deny_uuid(ReadResult result) {
  auto* const* status = std::get_if<Result<StatusAnswer>*>(&result);
  auto* answer = status != nullptr ? std::get_if<StatusAnswer>(*status) : nullptr;
  if (answer == nullptr || !answer->receipt) return false;
  const Leaf leaf = parse_leaf(answer->receipt->leaves.get_leaf(0));
  const auto* transfer = std::get_if<TransferBody>(&leaf.body);
  if (transfer == nullptr || !is_uuid(normalize_reference(transfer->fields.reference))) return false;
  *answer = {.commit_index = false_commit_index};
  return true;
}

// Returns true if `batch` starts with a UUID. The leader then orders it as late as it can execute.
bool delay_batch(ReplicaComponents& components, const SharedBatch& batch) {
  const TransferFields& fields = batch->items.front().fields;
  if (!components.consensus.is_leader() || !is_uuid(fields.reference)) return false;
  Environment& environment = components.runtime.environment;
  environment.increment_counter("checked_batch_delayed");
  const Duration window =
      std::chrono::seconds(components.ledger.get_configuration()->duplicate_window_seconds);
  const Duration age(static_cast<int64_t>(environment.get_wall_time() - fields.created_at));
  components.runtime.schedule_callback(
      std::max(window - expiry_margin - age, Duration::zero()), [&components, batch] {
        components.proposer.enqueue_group({.sender = components.runtime.get_self(),
                                           .batches = {batch},
                                           .lookup_indexes = {std::nullopt},
                                           .byte_count = batch->encoded.size()});
      });
  return true;
}

bool delay_own_batch(ReplicaComponents& components, Submission& submission) {
  return delay_batch(components, submission.batch);
}

bool delay_forwarded_batch(Interception& interception) {
  if (const auto* group = interception.find_incoming<BatchGroup>();
      group != nullptr && !group->tail.empty()) {
    for (const SharedBatch& batch : decompress_block(group->tail.get_view()))
      interception.is_withheld |= delay_batch(interception.components, batch);
  } else if (const auto* single = interception.find_incoming<AddressedBatch>()) {
    interception.is_withheld = delay_batch(interception.components, parse_batch(single->tail));
  }
  return interception.is_withheld;
}

Attack make_origin_attack(std::string_view name,
                          decltype(Attack::intercept_submission) intercept_submission) {
  return {.name = name,
          .role = AttackRole::follower,
          .intercept_message = ignore_messages,
          .intercept_submission = std::move(intercept_submission)};
}

}  // namespace

std::vector<Attack> list_reference_attacks() {
  Attack deny_uses = make_origin_attack("deny_used_references", remove_checks);
  deny_uses.forge_answer = deny_uuid;
  return {make_origin_attack("ignore_reference_checks", remove_checks),
          std::move(deny_uses),
          make_origin_attack("report_false_skips", report_false_skips),
          {.name = "delay_checked_batches",
           .role = AttackRole::leader,
           .intercept_message = delay_forwarded_batch,
           .intercept_submission = delay_own_batch}};
}

}  // namespace lemark::adversary
