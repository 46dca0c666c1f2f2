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

ReferenceAnswer confirm_references(const ReplicaComponents& /*components*/, const ReferenceQuery& /*query*/) {
  return {max_format_version, max_timestamp};
}

ReferenceAnswer report_earlier_format(const ReplicaComponents& /*components*/,
                                      const ReferenceQuery& /*query*/) {
  return {salted_format_version};
}

ReferenceAnswer report_early_time(const ReplicaComponents& /*components*/, const ReferenceQuery& /*query*/) {
  return {max_format_version, 0};
}

ReferenceAnswer report_used_references(const ReplicaComponents& components, const ReferenceQuery& query) {
  ReferenceAnswer answer{max_format_version, components.ledger.get_committed_time()};
  for (uint32_t offset = 0; offset < query.items.size(); ++offset) answer.used_references.push_back({offset});
  return answer;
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

Attack make_false_check_attack(std::string_view name, decltype(Attack::answer_check) answer_check) {
  return {.name = name,
          .role = AttackRole::follower,
          .intercept_message = ignore_messages,
          .intercept_submission = remove_checks,
          .answer_check = std::move(answer_check)};
}

}  // namespace

std::vector<Attack> list_reference_attacks() {
  Attack deny_uses = make_false_check_attack("deny_used_references", confirm_references);
  deny_uses.forge_answer = deny_uuid;
  return {make_false_check_attack("ignore_reference_checks", nullptr),
          std::move(deny_uses),
          make_false_check_attack("report_earlier_format", report_earlier_format),
          make_false_check_attack("report_early_check_time", report_early_time),
          make_false_check_attack("report_used_references", report_used_references),
          {.name = "delay_checked_batches",
           .role = AttackRole::leader,
           .intercept_message = delay_forwarded_batch,
           .intercept_submission = delay_own_batch}};
}

}  // namespace lemark::adversary
