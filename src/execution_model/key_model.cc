#include "execution_model/key_model.h"

#include "common/codec.h"

namespace lemark {
namespace {

constexpr Timestamp microseconds_per_day = Timestamp{86'400} * 1'000'000;

bool is_key_command(Operation operation) {
  return operation == Operation::add_key || operation == Operation::revoke_key ||
         operation == Operation::resume_keys;
}

NameKey compute_record_key(ByteView bytes) {
  const Digest digest = compute_sha256({bytes});
  return ByteReader(digest).read_value<NameKey>();
}

}  // namespace

// The layouts are in docs/snapshots.md.
void KeyModel::restore_piece(ByteView piece) {
  ByteReader reader(piece);
  const auto table_number = reader.read_value<uint8_t>();
  while (table_number == 8 && !reader.get_remaining().empty()) {
    Key key;
    const auto key_id = reader.read_value<NameKey>();
    reader.read_fields(key.index);
    key.is_revoked = reader.read_value<uint64_t>() != 0;
    if (reader.read_value<uint64_t>() != 0) compromised_keys_.insert(key_id);
    reader.read_raw(sizeof(PublicKey));
    const std::string_view member = to_string_view(reader.read_raw(32));
    key.member = member.substr(0, member.find('\0'));
    ByteReader(reader.read_raw(672)).read_fields(key.grant);
    keys_[key.grant.public_key] = key;
  }
  while (table_number == 9 && !reader.get_remaining().empty()) {
    Usage& usage = usages_[reader.read_value<uint64_t>()];
    reader.read_fields(usage.day, usage.amount_minor);
  }
  while (table_number == 10 && !reader.get_remaining().empty()) {
    Member& member = members_[reader.read_value<NameKey>()];
    reader.read_fields(member.rotation_index, member.key_count, member.confirmed_recovery_id);
  }
  if (table_number == 13) recovery_id_ = reader.read_value<std::array<uint64_t, 2>>()[1];
}

bool KeyModel::has_role(const PublicKey& public_key, const MemberRecord& member, KeyRole role) const {
  if (public_key == member.public_key) return true;
  const auto entry = keys_.find(public_key);
  if (entry == keys_.end()) return false;
  const Key& key = entry->second;
  const Member& owner = members_.at(compute_record_key(to_byte_view(key.member)));
  return key.member == member.name && key.index >= owner.rotation_index && !key.is_revoked &&
         (key.grant.roles & static_cast<uint8_t>(role)) != 0 && owner.confirmed_recovery_id == recovery_id_;
}

void KeyModel::apply_rotation(std::string_view member, LogIndex index) {
  const auto entry = members_.find(compute_record_key(to_byte_view(member)));
  if (entry != members_.end()) entry->second = {index, 0, entry->second.confirmed_recovery_id};
}

void KeyModel::check_signer(const KeyedLeaf& leaf, const MemberRecord& member) const {
  const KeyRole role = is_key_command(leaf.item->fields.operation) ? KeyRole::administer : KeyRole::submit;
  if (member.is_suspended || !has_role(leaf.batch->public_key, member, role))
    throw ModelViolation(leaf.id.index, "is signed by a key that may not create it");
}

std::optional<std::pair<CurrencyLimits, uint64_t>> KeyModel::find_limits(const KeyedLeaf& leaf) const {
  const Key& key = keys_.at(leaf.batch->public_key);
  for (size_t offset = 0; offset < key.grant.limits.size(); ++offset) {
    if (key.grant.limits[offset].currency == leaf.item->fields.currency)
      return std::pair(key.grant.limits[offset], 16 * key.index + offset);
  }
  return std::nullopt;
}

uint64_t KeyModel::get_used_amount(uint64_t usage_key, Timestamp ledger_time) const {
  const auto entry = usages_.find(usage_key);
  const bool is_today = entry != usages_.end() && entry->second.day == ledger_time / microseconds_per_day;
  return is_today ? entry->second.amount_minor : 0;
}

std::optional<Outcome> KeyModel::find_rejection(const KeyedLeaf& leaf, const MemberRecord& member) const {
  const TransferFields& fields = leaf.item->fields;
  bool needs_approval = false;
  if (leaf.batch->public_key != member.public_key) {
    const KeyGrant& grant = keys_.at(leaf.batch->public_key).grant;
    needs_approval = is_key_command(fields.operation) && grant.needs_change_approval;
    if (fields.amount_minor > 0 && !grant.limits.empty()) {
      const auto found = find_limits(leaf);
      if (!found) return Outcome::key_limit_exceeded;
      const auto& [currency, amount_limit, daily_limit, threshold] = found->first;
      if ((amount_limit && fields.amount_minor > *amount_limit) ||
          (daily_limit &&
           fields.amount_minor > *daily_limit - get_used_amount(found->second, leaf.ledger_time)))
        return Outcome::key_limit_exceeded;
      needs_approval = threshold && fields.amount_minor > *threshold;
    }
  }
  const SharedApproval& approval = leaf.item->condition.approval;
  const bool is_accepted = approval ? approval->list.public_key != leaf.batch->public_key &&
                                          approval->list.expires_at >= leaf.ledger_time &&
                                          has_role(approval->list.public_key, member, KeyRole::approve)
                                    : !needs_approval;
  return is_accepted ? std::nullopt : std::optional(Outcome::approval_missing);
}

void KeyModel::add_usage(const KeyedLeaf& leaf, const MemberRecord& member) {
  if (leaf.batch->public_key == member.public_key) return;
  const auto found = find_limits(leaf);
  if (!found || !found->first.daily_limit_minor) return;
  const uint64_t amount_minor =
      get_used_amount(found->second, leaf.ledger_time) + leaf.item->fields.amount_minor;
  usages_[found->second] = {leaf.ledger_time / microseconds_per_day, amount_minor};
}

Outcome KeyModel::add_key(const KeyedLeaf& leaf, const MemberRecord& member) {
  const auto [certificate, recovery_id] = decode_value<KeyAddition>(leaf.item->payload);
  const KeyGrant& grant = certificate.grant;
  const bool is_administrator = (grant.roles & static_cast<uint8_t>(KeyRole::administer)) != 0;
  if ((is_administrator && leaf.batch->public_key != member.public_key) || recovery_id != recovery_id_)
    return Outcome::forbidden;
  if (grant.public_key == member.public_key || keys_.contains(grant.public_key)) return Outcome::key_in_use;
  uint64_t& count = members_
                        .try_emplace(compute_record_key(to_byte_view(member.name)),
                                     Member{.confirmed_recovery_id = recovery_id_})
                        .first->second.key_count;
  if (count == 1024) return Outcome::key_count_reached;
  ++count;
  keys_[grant.public_key] = {grant, member.name, leaf.id.index};
  return Outcome::settled;
}

Outcome KeyModel::execute_command(const KeyedLeaf& leaf, const MemberRecord& member) {
  if (leaf.item->fields.operation == Operation::add_key) return add_key(leaf, member);
  if (leaf.item->fields.operation == Operation::resume_keys) {
    if (decode_value<uint64_t>(leaf.item->payload) != recovery_id_) return Outcome::forbidden;
    const auto entry = members_.find(compute_record_key(to_byte_view(member.name)));
    if (entry != members_.end()) entry->second.confirmed_recovery_id = recovery_id_;
    return Outcome::settled;
  }
  const auto [public_key, is_compromised] = decode_value<KeyRevocation>(leaf.item->payload);
  const auto entry = keys_.find(public_key);
  if (entry == keys_.end() || entry->second.member != member.name || public_key == member.public_key)
    return Outcome::unknown_key;
  entry->second.is_revoked = true;
  if (is_compromised) compromised_keys_.insert(compute_record_key(public_key));
  return Outcome::settled;
}

KeyModel::PaymentKeys KeyModel::get_payment_keys(const KeyedLeaf& leaf, const MemberRecord& member) {
  const auto get_key_id = [&](const PublicKey& key) {
    return key == member.public_key ? NameKey() : compute_record_key(key);
  };
  const SharedApproval& approval = leaf.item->condition.approval;
  return {get_key_id(leaf.batch->public_key), approval ? get_key_id(approval->list.public_key) : NameKey()};
}

}  // namespace lemark
