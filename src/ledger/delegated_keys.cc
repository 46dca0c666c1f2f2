#include "ledger/delegated_keys.h"

#include "common/text.h"
#include "ledger/configuration_state.h"
#include "ledger/key_guard.h"

namespace lemark {
namespace {

std::shared_ptr<const DelegatedKey> create_delegated_key(const MemberKey& record) {
  const KeyState state = record.compromised_flag != 0   ? KeyState::compromised
                         : record.revocation_index != 0 ? KeyState::revoked
                                                        : KeyState::active;
  return std::make_shared<DelegatedKey>(
      DelegatedKey{std::string(record.member.get_view()),
                   record.configuration_key,
                   {record.decode_certificate(), state, record.index, record.revocation_index}});
}

Error create_inactive_member_error(std::string_view member) {
  return {ErrorCode::permission_denied,
          fmt::format("the batch is not signed by the current key of an active member {}", member)};
}

}  // namespace

SharedDelegatedKeys DelegatedKeys::copy_with_changes(LedgerTables& tables,
                                                     std::span<const RecordKey> key_ids) const {
  auto copy = std::make_shared<DelegatedKeys>(*this);
  for (const RecordKey& key_id : key_ids) {
    const MemberKey* record = tables.resident.get_table<MemberKey>().find_record(key_id);
    if (record == nullptr) continue;
    const auto key = create_delegated_key(*record);
    copy->keys_[key->listed.certificate.grant.public_key] = key;
    copy->members_.try_emplace(key->member);
  }
  for (auto& [name, member] : copy->members_) {
    const KeyRing& ring = get_key_ring(tables, name);
    member = {ring.rotation_index, are_keys_paused(tables, ring)};
  }
  copy->recovery_id_ = get_recovery_id(tables.resident.get_table<LastRecovery>());
  return copy;
}

const DelegatedKey* DelegatedKeys::find_key(const PublicKey& public_key) const {
  const auto entry = keys_.find(public_key);
  return entry != keys_.end() ? entry->second.get() : nullptr;
}

const DelegatedKey* DelegatedKeys::find_key(std::string_view member, const PublicKey& public_key) const {
  const DelegatedKey* key = find_key(public_key);
  return key != nullptr && key->member == member ? key : nullptr;
}

KeyState DelegatedKeys::get_state(const DelegatedKey& key, const PublicKey& configuration_key) const {
  if (key.listed.state != KeyState::active) return key.listed.state;
  const Member& member = members_.at(key.member);
  if (key.listed.index < member.rotation_index || key.configuration_key != configuration_key)
    return KeyState::superseded;
  return member.is_paused ? KeyState::paused : KeyState::active;
}

std::optional<Error> DelegatedKeys::find_key_error(const MemberRecord& member, const PublicKey& public_key,
                                                   KeyRole role) const {
  if (public_key == member.public_key) return std::nullopt;
  const DelegatedKey* key = find_key(member.name, public_key);
  if (key == nullptr) return create_inactive_member_error(member.name);
  const KeyGrant& grant = key->listed.certificate.grant;
  const auto create_error = [&](std::string_view cause) {
    return Error(ErrorCode::permission_denied,
                 fmt::format("key {} of {} {}", quote_text(grant.name), member.name, cause));
  };
  const KeyState state = get_state(*key, member.public_key);
  if (state == KeyState::paused)
    return create_error(
        "is paused by a disaster recovery, until the configuration key runs `lemark key resume`");
  if (state == KeyState::superseded)
    return create_error("was added under a configuration key that governors have replaced");
  if (state != KeyState::active) return create_error("is revoked");
  if (!grant.has_role(role)) return create_error(fmt::format("lacks the role {}", format_key_role(role)));
  return std::nullopt;
}

void DelegatedKeys::append_certificates(std::string_view member, const PublicKey& public_key,
                                        std::vector<KeyCertificate>& certificates) const {
  const DelegatedKey* key = find_key(member, public_key);
  if (key == nullptr) return;
  certificates.push_back(key->listed.certificate);
  if (const DelegatedKey* issuer = find_key(member, key->listed.certificate.issuer_key))
    certificates.push_back(issuer->listed.certificate);
}

KeysAnswer DelegatedKeys::list_keys(const MemberRecord& member, LogIndex after_index) const {
  std::vector<const DelegatedKey*> selected_keys;
  for (const auto& [public_key, key] : keys_) {
    if (key->member == member.name && key->listed.index > after_index) selected_keys.push_back(key.get());
  }
  std::ranges::sort(selected_keys, {}, [](const DelegatedKey* key) { return key->listed.index; });
  KeysAnswer answer{.has_more = selected_keys.size() > max_listed_key_count, .recovery_id = recovery_id_};
  if (answer.has_more) selected_keys.resize(max_listed_key_count);
  for (const DelegatedKey* key : selected_keys)
    answer.keys.emplace_back(key->listed).state = get_state(*key, member.public_key);
  return answer;
}

std::vector<PublicKey> DelegatedKeys::list_signing_keys_since(const DelegatedKeys& earlier) const {
  std::vector<PublicKey> public_keys;
  for (const auto& [public_key, key] : keys_) {
    if (key->listed.certificate.grant.has_role(KeyRole::submit) && !earlier.keys_.contains(public_key))
      public_keys.push_back(public_key);
  }
  return public_keys;
}

const SharedDelegatedKeys& get_empty_delegated_keys() {
  static const SharedDelegatedKeys empty_keys = std::make_shared<DelegatedKeys>();
  return empty_keys;
}

std::optional<Error> find_batch_error(const Configuration& configuration, const DelegatedKeys& keys,
                                      const SignedBatch& batch) {
  if (batch.rules_version > configuration.rules_version) {
    return Error(ErrorCode::permission_denied,
                 fmt::format("the batch needs rules_version {}, but governors have activated {}",
                             batch.rules_version, configuration.rules_version));
  }
  const MemberRecord* member = find_batch_member(configuration, batch);
  if (member == nullptr) return create_inactive_member_error(batch.member);
  return keys.find_key_error(*member, batch.public_key, batch.role);
}

}  // namespace lemark
