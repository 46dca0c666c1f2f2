#include "server/callers.h"

#include "common/text.h"

namespace lemark {
namespace {

std::string_view get_role_name(CallerRole role) {
  constexpr std::array<std::string_view, 6> names = {"member",   "auditor",   "operator",
                                                     "governor", "validator", "replica"};
  return names.at(static_cast<size_t>(role));
}

[[noreturn]] void deny_access(const Caller& caller, std::string_view action) {
  throw_error(ErrorCode::permission_denied, "{} {} may not {}", get_role_name(caller.role),
              quote_text(caller.name), action);
}

bool can_read_leaf(const Caller& caller, ByteView encoded_leaf) {
  const Leaf leaf = parse_leaf(encoded_leaf);
  const auto* transfer = std::get_if<TransferBody>(&leaf.body);
  return transfer == nullptr || caller.can_read_member(transfer->fields.member) ||
         caller.can_read_member(get_account_owner(transfer->fields.debtor_account)) ||
         caller.can_read_member(get_account_owner(transfer->fields.creditor_account));
}

}  // namespace

void Caller::require_role(CallerRole expected_role) const {
  if (role != expected_role) {
    deny_access(*this, fmt::format("make a call that needs the role {}", get_role_name(expected_role)));
  }
}

void Caller::require_active_member() const {
  require_role(CallerRole::member);
  if (is_suspended) deny_access(*this, "submit transfers while it is suspended");
}

bool Caller::can_read_member(std::string_view member_name) const {
  return role == CallerRole::auditor || (role == CallerRole::member && name == member_name);
}

void Caller::require_account_access(std::string_view account_name) const {
  if (!can_read_member(get_account_owner(account_name))) {
    deny_access(*this, fmt::format("read account {}", quote_text(account_name)));
  }
}

void Caller::require_status_access(const StatusQuery& query) const {
  if (std::holds_alternative<ReferenceKey>(query.key) && role != CallerRole::member &&
      role != CallerRole::auditor) {
    deny_access(*this, "read transfers");
  }
}

void Caller::require_answer_access(const StatusQuery& query, const StatusAnswer& answer) const {
  const auto* key = std::get_if<ReferenceKey>(&query.key);
  // The refusal is the same whether or not another member's reference exists.
  const bool is_allowed = answer.receipt ? can_read_leaf(*this, answer.receipt->leaves.get_leaf(0))
                                         : key == nullptr || can_read_member(key->member);
  if (!is_allowed) deny_access(*this, "read a transfer that it is not party to");
}

void CallerRegistry::apply_configuration(const Configuration& configuration) {
  const std::scoped_lock lock(mutex_);
  configuration_number_ = configuration.number;
  member_count_ = std::max<size_t>(1, configuration.members.size());
  callers_.clear();
  member_names_.clear();
  for (const MemberRecord& member : configuration.members) {
    member_names_.insert(member.name);
    add_caller({member.name, CallerRole::member, member.public_key, member.is_suspended});
  }
  for (const ReplicaRecord& replica : configuration.replicas) {
    add_caller({format_replica_name(replica.id), CallerRole::replica, replica.public_key});
  }
  for (const auto& [parties, role] : {std::pair(&configuration.auditors, CallerRole::auditor),
                                      std::pair(&configuration.operators, CallerRole::operator_role),
                                      std::pair(&configuration.governors, CallerRole::governor),
                                      std::pair(&configuration.validators, CallerRole::validator)}) {
    for (const PartyRecord& party : *parties) add_caller({party.name, role, party.public_key});
  }
}

bool CallerRegistry::has_member(const std::string& name) const {
  const std::scoped_lock lock(mutex_);
  return member_names_.contains(name);
}

void CallerRegistry::set_frozen_keys(std::vector<PublicKey> keys) {
  const std::scoped_lock lock(mutex_);
  frozen_keys_ = std::move(keys);
}

void CallerRegistry::add_caller(Caller caller) {
  std::shared_ptr<CallerUsage>& usage = usages_[{caller.role, caller.name}];
  if (!usage) {
    usage = std::make_shared<CallerUsage>(caller.role == CallerRole::auditor
                                              ? limits_.max_auditor_calls_per_second
                                              : limits_.max_calls_per_second,
                                          limits_.max_calls_per_second);
  }
  caller.usage = usage;
  const PublicKey key = caller.public_key;
  callers_.emplace(key, std::make_shared<Caller>(std::move(caller)));
}

std::shared_ptr<http2::Quota> CallerRegistry::find_quota(const PublicKey& key) const {
  const std::scoped_lock lock(mutex_);
  const auto found = callers_.find(key);
  if (found == callers_.end()) return nullptr;
  return {found->second->usage, &found->second->usage->quota};
}

SharedCaller CallerRegistry::get_caller(const std::optional<PublicKey>& key,
                                        uint64_t client_configuration_number) const {
  if (!key) throw_error(ErrorCode::permission_denied, "the client certificate has no Ed25519 key");
  const std::scoped_lock lock(mutex_);
  const auto found = callers_.find(*key);
  if ((found == callers_.end() || found->second->is_suspended) &&
      client_configuration_number > configuration_number_) {
    throw_error(ErrorCode::unavailable, "the replica is at configuration {}, and the client at {}",
                get_configuration_number(), client_configuration_number);
  }
  if (found == callers_.end()) {
    throw_error(ErrorCode::permission_denied, "key {} belongs to no party of configuration {}", to_hex(*key),
                get_configuration_number());
  }
  return found->second;
}

void CallerRegistry::require_current_caller(const Caller& caller) const {
  const SharedCaller current = get_caller(caller.public_key);
  if (current->role != caller.role || current->name != caller.name) deny_access(caller, "use its former key");
  if (!current->is_suspended) return;
  const std::scoped_lock lock(mutex_);
  if (std::ranges::count(frozen_keys_, caller.public_key) > 0)
    deny_access(caller, "read with a key that it has frozen");
}

}  // namespace lemark
