#include "ledger/transfer_keys.h"

#include <xxhash.h>

#include "api/reference.h"
#include "ledger/message_marker.h"
#include "ledger/payment_hold.h"
#include "ledger/plain_payment.h"

namespace lemark {
namespace {

// No reference has a control character.
constexpr std::string_view member_key_name = "\x01member";

void set_identity_keys(const BatchItem& item, const PaymentIdentity& identity, TransferKeys& keys) {
  keys.message_digest = identity.message_digest;
  keys.is_flagged = identity.is_flagged;
  keys.resend_keys = compute_identity_resend_keys(item);
  keys.has_searched_id = item.condition.searched_id.has_value();
  for (const Fingerprint& fingerprint : identity.fingerprints)
    keys.flag_keys[keys.fingerprint_count++] = compute_flag_key(item.fields.member, fingerprint);
}

}  // namespace

PermanentKey compute_permanent_member_key(std::string_view member) {
  return to_permanent_key(compute_identity_key(member, member_key_name));
}

uint64_t compute_content_tag(const BatchItem& item) {
  uint64_t tag = get_content_tag(item.transfer_digest);
  if (!is_normalized_reference(item.fields.reference)) {
    const std::string reference = normalize_reference(item.fields.reference);
    TransferFields fields = item.fields;
    fields.reference = reference;
    tag = get_content_tag(compute_transfer_digest(fields));
  }
  if (!item.condition.identity) return tag;
  FixedBuffer<max_condition_bytes> buffer;
  BasicByteWriter(buffer).write_fields(*item.condition.identity);
  return XXH3_64bits_withSeed(buffer.get_view().data(), buffer.get_view().size(), tag);
}

std::vector<TransferKeys> compute_transfer_keys(std::span<const SharedBatch> batches,
                                                std::span<const RecordKey> identity_keys) {
  std::vector<TransferKeys> transfers;
  transfers.reserve(identity_keys.size());
  for (const SharedBatch& batch : batches) {
    const PermanentKey member_key = compute_permanent_member_key(batch->member);
    std::pair<ShortDigest, PermanentKey> last_message;
    for (const BatchItem& item : batch->items) {
      const RecordKey& identity_key = identity_keys[transfers.size()];
      TransferKeys& keys =
          transfers.emplace_back(TransferKeys{identity_key, compute_content_tag(item), member_key});
      std::string_view reference = item.fields.reference;
      std::string normalized;
      if (!is_normalized_reference(reference)) {
        reference = normalized = normalize_reference(reference);
        keys.reference_key = compute_identity_key(batch->member, reference);
      }
      keys.is_hold = !parse_held_reference(reference).empty();
      keys.is_reference_list = reference.starts_with(reference_list_prefix);
      keys.completes_import = reference == import_completion_reference;
      keys.completes_reconciliation = reference.starts_with(reconciliation_reference_prefix);
      keys.is_marker = is_marker(item.fields.operation, reference);
      // An imported payment stores its message key, which must not block the first marker of that message.
      keys.is_permanent =
          (item.condition.is_checked && (batch->has_conditions || !keys.is_marker)) || is_uuid(reference);
      const std::optional<PaymentIdentity>& identity = item.condition.identity;
      if (identity) set_identity_keys(item, *identity, keys);
      // A transfer without created_at is only checked, and its reference can recur after the duplicate
      // window.
      keys.forbids_reuse = (identity || item.condition.options) && !is_uuid(reference) &&
                           !reference.starts_with(marker_reference_prefix);
      const std::optional<ShortDigest> plain_message_key = scan_plain_payment(item);
      if (plain_message_key) keys.resend_keys = compute_plain_resend_keys(item, *plain_message_key);
      const ShortDigest message_key = identity ? identity->message_key : plain_message_key.value_or(0);
      if (message_key == 0) continue;
      const bool is_message_unknown = !identity && message_key == unknown_message_key;
      if (is_message_unknown || (identity && !keys.has_searched_id))
        keys.unknown_message_flag_key = compute_unknown_message_flag_key(item.fields);
      if (is_message_unknown) continue;
      if (message_key != last_message.first)
        last_message = {message_key, compute_permanent_message_key(batch->member, message_key)};
      keys.message_key = last_message.second;
    }
  }
  return transfers;
}

void append_required_keys(const TransferKeys& keys, KeyLists& lists) {
  lists[keys.get_reference_set()].push_back(to_permanent_key(keys.reference_key));
  if (keys.is_marker) lists.names.push_back(keys.member_key);
  if (keys.message_key && keys.has_identity()) lists.names.push_back(*keys.message_key);
  if (keys.is_flagged || keys.has_searched_id) return;
  lists.flags.push_back(keys.get_hold_key());
  if (const ResendKeys& resend_keys = keys.resend_keys; resend_keys.has_transaction_id) {
    if (keys.has_identity()) lists.names.push_back(resend_keys.dated_key);
    lists.flags.push_back(keys.has_identity() ? resend_keys.plain_key : resend_keys.flagged_key);
  }
  if (keys.unknown_message_flag_key && keys.has_identity())
    lists.flags.push_back(*keys.unknown_message_flag_key);
  for (const PermanentKey& flag_key : keys.get_flag_keys())
    visit_colliding_keys(flag_key, [&](const PermanentKey& key) { lists.flags.push_back(key); });
}

}  // namespace lemark
