#include "ledger/key_guard.h"

#include <utility>

namespace lemark {

const KeyRing& get_key_ring(LedgerTables& tables, std::string_view member) {
  const KeyRing* ring = tables.resident.get_table<KeyRing>().find_record(compute_queue_key(member));
  require_intact(ring != nullptr, "the delegated keys of a member");
  return *ring;
}

bool are_keys_paused(LedgerTables& tables, const KeyRing& ring) {
  return ring.recovery_id != get_recovery_id(tables.resident.get_table<LastRecovery>());
}

void supersede_keys(LedgerTables& tables, const Configuration& previous, const Configuration& next,
                    LogIndex index) {
  ResidentTable<KeyRing>& rings = tables.resident.get_table<KeyRing>();
  for (const MemberRecord& member : previous.members) {
    const MemberRecord* successor = next.find_member(member.name);
    if (successor != nullptr && successor->public_key == member.public_key) continue;
    if (const KeyRing* ring = rings.find_record(compute_queue_key(member.name)))
      rings.store_record({.key = ring->key, .rotation_index = index, .recovery_id = ring->recovery_id});
  }
}

const MemberKey* KeyGuard::find_active_key(const MemberRecord& member, const RecordKey& key_id) const {
  const MemberKey* key = tables_.resident.get_table<MemberKey>().find_record(key_id);
  if (key == nullptr || key->member.get_view() != member.name || key->revocation_index != 0) return nullptr;
  const KeyRing& ring = get_key_ring(tables_, member.name);
  return key->index < ring.rotation_index || are_keys_paused(tables_, ring) ? nullptr : key;
}

bool KeyGuard::is_signer_authorized(const PreparedBatch& batch) {
  if (std::exchange(batch_, &batch) == &batch) return grant_.has_value();
  grant_.reset();
  const MemberKey* key = find_active_key(*batch.member, compute_key_id(batch.signed_batch->public_key));
  if (key == nullptr) return false;
  grant_index_ = key->index;
  if (KeyGrant grant = key->decode_certificate().grant; grant.has_role(batch.signed_batch->role))
    grant_ = std::move(grant);
  return grant_.has_value();
}

bool KeyGuard::is_approval_valid(const PreparedTransfer& transfer) const {
  const SignedList& list = transfer.item->condition.approval->list;
  const MemberRecord& member = *transfer.batch->member;
  if (list.public_key == transfer.batch->signed_batch->public_key || list.expires_at < ledger_time_)
    return false;
  if (list.public_key == member.public_key) return true;
  const MemberKey* key = find_active_key(member, compute_key_id(list.public_key));
  return key != nullptr && key->decode_certificate().grant.has_role(KeyRole::approve);
}

std::optional<std::pair<DailyUsage, uint64_t>> KeyGuard::compute_usage(const OperationFields& fields) const {
  const KeyGrant& grant = grant_.value();
  const CurrencyLimits* limits = grant.find_limits(fields.currency);
  if (fields.amount_minor == 0 || limits == nullptr || !limits->daily_limit_minor) return std::nullopt;
  DailyUsage usage{max_key_currency_count * grant_index_ + (limits - grant.limits.data()),
                   static_cast<uint64_t>(Duration(ledger_time_) / std::chrono::days(1)), fields.amount_minor};
  // After a reset of the ledger time, the stored day can be a later one.
  const DailyUsage* stored = tables_.resident.get_table<DailyUsage>().find_record(usage.key);
  if (stored != nullptr && stored->day == usage.day) usage.amount_minor += stored->amount_minor;
  return std::pair(usage, *limits->daily_limit_minor);
}

std::optional<Outcome> KeyGuard::find_rejection(const PreparedTransfer& transfer) const {
  const OperationFields& fields = transfer.fields;
  bool needs_approval = false;
  if (transfer.batch->is_delegated) {
    LEMARK_CHECK(transfer.batch == batch_, "the signer of reference {} was not authorized",
                 transfer.item->fields.reference);
    const KeyGrant& grant = grant_.value();
    if (fields.amount_minor != 0 && !grant.permits_amount(fields.currency, fields.amount_minor))
      return Outcome::key_limit_exceeded;
    if (const auto usage = compute_usage(fields); usage && usage->first.amount_minor > usage->second)
      return Outcome::key_limit_exceeded;
    needs_approval = grant.needs_approval(fields.operation, fields.currency, fields.amount_minor);
  }
  // An approval that is not needed must be valid too, since evidence names its approver.
  if (transfer.item->condition.approval ? !is_approval_valid(transfer) : needs_approval)
    return Outcome::approval_missing;
  return std::nullopt;
}

void KeyGuard::charge_daily_limit(const PreparedTransfer& transfer) {
  if (!transfer.batch->is_delegated) return;
  if (const auto usage = compute_usage(transfer.fields))
    tables_.resident.get_table<DailyUsage>().store_record(usage->first);
}

std::array<RecordKey, 2> KeyGuard::get_key_ids(const PreparedTransfer& transfer) {
  std::array<RecordKey, 2> key_ids{};
  if (transfer.batch->is_delegated) key_ids[0] = compute_key_id(transfer.batch->signed_batch->public_key);
  const SharedApproval& approval = transfer.item->condition.approval;
  if (approval && approval->list.public_key != transfer.batch->member->public_key)
    key_ids[1] = compute_key_id(approval->list.public_key);
  return key_ids;
}

}  // namespace lemark
