#include "testing/key_workload.h"

#include <utility>

#include "testing/test_genesis.h"

namespace lemark {
namespace {

void require_promise(bool holds, LogIndex index, std::string_view violation) {
  if (!holds) throw_error(ErrorCode::corrupt_data, "index {} {}", index, violation);
}

}  // namespace

std::string KeyWorkload::draw_key(KeyRole role) const {
  if (draw_percent(3)) return options_.creditors.front() + "-key0";
  for (auto grant = grants_.rbegin(); grant != grants_.rend(); ++grant) {
    if (draw_percent(grant->has_role(role) ? 50 : 3)) return grant->name;
  }
  return configuration_key_;
}

KeyGrant KeyWorkload::draw_grant() const {
  KeyGrant grant = make_test_grant(fmt::format("{}-key{}", options_.member, grants_.size()), {});
  grant.roles = static_cast<KeyRoles>(1 + options_.draw_below(all_key_roles));
  grant.needs_change_approval = grant.has_role(KeyRole::administer) && draw_percent(40);
  const auto draw_limit = [&](uint64_t max_unit_count) {
    return draw_percent(60) ? std::optional(options_.draw_below(max_unit_count) * options_.amount_unit_minor)
                            : std::nullopt;
  };
  for (const char* currency : {"EUR", "USD"}) {
    if (grant.has_role(KeyRole::submit) && draw_percent(70))
      grant.limits.push_back({currency, draw_limit(14), draw_limit(30), draw_limit(10)});
  }
  return grant;
}

TestTransfer KeyWorkload::draw_request(Request& request, const std::string& reference, Timestamp time,
                                       uint64_t recovery_id) {
  const std::string& member = options_.member;
  const uint64_t choice = grants_.empty() ? 0 : options_.draw_below(100);
  if (draw_percent(10)) recovery_id = 0;
  request.signer = choice >= 28       ? draw_key(KeyRole::submit)
                   : draw_percent(60) ? configuration_key_
                                      : draw_key(KeyRole::administer);
  if (choice < 14) {
    if (grants_.empty() || draw_percent(85)) grants_.push_back(draw_grant());
    request.target = grants_.back().name;
    return make_add_key_command(member, reference, request.signer, grants_.back(), recovery_id);
  }
  if (choice < 22) {
    request.target = draw_key(draw_percent(70) ? KeyRole::submit : KeyRole::approve);
    request.marks_compromised = draw_percent(60);
    const KeyRevocation revocation{make_test_key(request.target).get_public_key(), request.marks_compromised};
    return make_key_command(Operation::revoke_key, member, reference, encode_fields(revocation));
  }
  if (choice < 28)
    return make_key_command(Operation::resume_keys, member, reference, encode_fields(recovery_id));
  TestTransfer transfer{
      .reference = reference,
      .debtor_account = member,
      .creditor_account = options_.creditors[options_.draw_below(options_.creditors.size())],
      .amount_minor = (1 + options_.draw_below(10)) * options_.amount_unit_minor,
      .currency = draw_percent(70) ? "EUR" : "USD"};
  if (draw_percent(60))
    transfer.condition = {
        .is_checked = true, .deadline = time + options_.draw_below(6'000'000), .options = PaymentOptions()};
  return transfer;
}

SharedBatch KeyWorkload::draw_batch(Timestamp time, uint64_t recovery_id) {
  const std::string reference = fmt::format("key-request-{}", requests_.size());
  Request& request = requests_[reference];
  TestTransfer transfer = draw_request(request, reference, time, recovery_id);
  transfer.created_at = time;
  if (draw_percent(35)) {
    request.approver = draw_key(KeyRole::approve);
    transfer = approve_request(request.approver, transfer, draw_percent(90) ? max_timestamp : time - 1);
  }
  return sign_delegated_batch(request.signer, {transfer});
}

void KeyWorkload::record_rotation(std::string key_name) { configuration_key_ = std::move(key_name); }

KeyState KeyWorkload::get_state(const Key& key) const {
  if (key.state != KeyState::active) return key.state;
  if (key.configuration_key != configuration_key_) return KeyState::superseded;
  return is_paused_ ? KeyState::paused : KeyState::active;
}

void KeyWorkload::require_role(const std::string& key_name, KeyRole role, LogIndex index) const {
  if (key_name == configuration_key_) return;
  const auto key = keys_.find(key_name);
  require_promise(key != keys_.end() && get_state(key->second) == KeyState::active &&
                      std::ranges::find(grants_, key_name, &KeyGrant::name)->has_role(role),
                  index,
                  fmt::format("rests on key {}, which lacks the role {}", key_name, format_key_role(role)));
}

void KeyWorkload::check_accepted_request(const Request& request, const Leaf& leaf) {
  const TransferFields& fields = std::get<TransferBody>(leaf.body).fields;
  const LogIndex index = leaf.id.index;
  const bool is_approved = !request.approver.empty();
  if (is_approved) require_role(request.approver, KeyRole::approve, index);
  require_promise(request.approver != request.signer, index, "is approved by its own signer");
  if (request.signer == configuration_key_) return;
  const KeyGrant& grant = *std::ranges::find(grants_, request.signer, &KeyGrant::name);
  if (fields.operation != Operation::transfer)
    return require_promise(is_approved || !grant.needs_change_approval, index,
                           "changes keys without an approval");
  if (grant.limits.empty()) return;
  const auto limits = std::ranges::find(grant.limits, fields.currency, &CurrencyLimits::currency);
  require_promise(limits != grant.limits.end(), index, "pays in a currency without limits");
  const uint64_t total_minor =
      keys_.at(request.signer).daily_totals[{limits->currency, leaf.ledger_time / 86'400'000'000}] +=
      fields.amount_minor;
  require_promise(fields.amount_minor <= limits->amount_limit_minor.value_or(UINT64_MAX) &&
                      total_minor <= limits->daily_limit_minor.value_or(UINT64_MAX),
                  index, "exceeds a limit");
  require_promise(is_approved || fields.amount_minor <= limits->approval_threshold_minor.value_or(UINT64_MAX),
                  index, "exceeds the threshold without an approval");
}

void KeyWorkload::apply_key_change(const Request& request, const Leaf& leaf) {
  const Operation operation = std::get<TransferBody>(leaf.body).fields.operation;
  const LogIndex index = leaf.id.index;
  if (operation == Operation::resume_keys) is_paused_ = false;
  if (operation == Operation::add_key) {
    require_promise(keys_.try_emplace(request.target, Key{index, configuration_key_}).second, index,
                    "adds a key again");
    require_promise(
        request.signer == configuration_key_ ||
            !std::ranges::find(grants_, request.target, &KeyGrant::name)->has_role(KeyRole::administer),
        index, "lets an administrator add another");
  }
  if (operation != Operation::revoke_key) return;
  require_promise(keys_.contains(request.target), index, "revokes a key that is not the member's");
  KeyState& state = keys_.at(request.target).state;
  state = std::max(state, request.marks_compromised ? KeyState::compromised : KeyState::revoked);
}

std::string KeyWorkload::check_leaf(const Leaf& leaf) {
  const auto* body = std::get_if<TransferBody>(&leaf.body);
  if (body == nullptr || body->fields.member != options_.member) return "";
  const auto entry = requests_.find(body->fields.reference);
  if (entry == requests_.end()) return "";
  Request& request = entry->second;
  const Outcome outcome = body->result.outcome;
  const std::string label(describe_outcome(outcome));
  if (std::exchange(request.is_open, outcome == Outcome::queued)) {
    const auto is_compromised = [&](const std::string& key_name) {
      return keys_.contains(key_name) && keys_.at(key_name).state == KeyState::compromised;
    };
    const bool is_stopped = is_compromised(request.signer) || is_compromised(request.approver);
    require_promise(outcome != (is_stopped ? Outcome::settled : Outcome::cancelled), leaf.id.index,
                    "must be cancelled exactly if one of its keys is compromised");
    return "later " + label;
  }
  const bool is_transfer = body->fields.operation == Operation::transfer;
  require_role(request.signer, is_transfer ? KeyRole::submit : KeyRole::administer, leaf.id.index);
  if (outcome == Outcome::settled || outcome == Outcome::queued) check_accepted_request(request, leaf);
  if (outcome == Outcome::settled) apply_key_change(request, leaf);
  return (request.signer == configuration_key_ ? "own " : "delegated ") + label;
}

void KeyWorkload::check_list(const std::vector<ListedKey>& keys) const {
  require_promise(keys.size() == keys_.size(), 0, "precedes a list with another number of keys");
  for (const ListedKey& listed : keys) {
    const auto key = keys_.find(listed.certificate.grant.name);
    require_promise(
        key != keys_.end() && key->second.index == listed.index && get_state(key->second) == listed.state,
        listed.index, "has added a key that the list has in another state");
  }
}

}  // namespace lemark
