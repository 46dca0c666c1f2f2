#include "execution_model/execution_model.h"

#include <utility>

#include "common/codec.h"
#include "receipt/leaf_salt.h"
#include "receipt/proposal.h"

namespace lemark {
namespace {

constexpr Timestamp microseconds_per_second = 1'000'000;
constexpr Timestamp max_created_at_lead = 5 * microseconds_per_second;
constexpr uint64_t max_owned_account_count = 1'048'576;

std::string_view parse_owner(std::string_view account_name) {
  return account_name.substr(0, account_name.find('/'));
}

std::string format_result(const ExecutionResult& result) {
  return fmt::format("{} with debtor_sequence {}, creditor_sequence {} and detail {}",
                     get_reason_code(result.outcome).empty() ? describe_outcome(result.outcome)
                                                             : get_reason_code(result.outcome),
                     result.debtor_sequence, result.creditor_sequence, result.detail);
}

}  // namespace

ExecutionModel::ExecutionModel(Configuration configuration, TimeModel time, QueueLimits limits)
    : time_(std::move(time)), queues_(limits) {
  activate_configuration(std::move(configuration));
}

void ExecutionModel::restore_account(std::string_view name, std::string_view currency, Account account) {
  open_account(name, currency) = account;
}

void ExecutionModel::append_uses(const KeyedLeaf& leaf, std::vector<ReferenceUse>& uses) const {
  const auto* body = std::get_if<TransferBody>(&leaf.body);
  if (body == nullptr || is_final_leaf(leaf)) return;
  const TransferCondition& condition = leaf.get_condition();
  const bool is_duplicate = is_stated_duplicate(leaf);
  ReferenceUse use{
      .key = leaf.reference_key,
      .index = leaf.id.index,
      .original_index = is_duplicate ? static_cast<LogIndex>(body->result.detail) : leaf.id.index,
      .created_at = body->fields.created_at,
      .retention_horizon = compute_horizon(leaf.ledger_time),
      .final_horizon = time_.get_final_horizon(),
      .is_in_version_4_frame = leaf.frame_version >= format_version_4,
      .forbids_reuse = leaf.frame_version >= format_version_5 && (condition.identity || condition.options) &&
                       body->fields.reference.find("lemark-message/") == std::string_view::npos};
  if (condition.is_checked && leaf.get_batch_version() == guarded_format_version && !is_duplicate)
    use.created_at = std::max(use.created_at, leaf.ledger_time);
  // A batch of version 4 executes only after the keys of all earlier frames have been imported.
  const bool has_all_keys = leaf.get_batch_version() >= format_version_4;
  if (condition.duplicate_of) {
    if (!is_duplicate)
      throw ModelViolation(use.index, "has duplicate_of, but is not rejected as a duplicate");
    if (use.original_index == condition.duplicate_of) use.kind = UseKind::declared_duplicate;
  } else if (use.is_in_version_4_frame && (leaf.has_uuid || (condition.is_checked && !leaf.is_marker))) {
    use.forbidden_scope = has_all_keys ? KeyScope::all_frames : KeyScope::version_4_frames;
    use.forbids_retained_use = has_all_keys && condition.is_checked;
  }
  if (leaf.spelling_key == leaf.reference_key) return uses.push_back(use);
  if (is_duplicate && use.kind == UseKind::entry) use.kind = UseKind::duplicate_spelling;
  uses.push_back(use);
  use.key = leaf.spelling_key;
  use.kind = is_duplicate ? UseKind::duplicate_spelling : UseKind::absent_spelling;
  use.is_in_version_4_frame = false;
  use.forbids_reuse = false;
  uses.push_back(use);
}

void ExecutionModel::prefetch_accounts(const KeyedLeaf& leaf) const {
  accounts_.prefetch(leaf.debtor_key);
  accounts_.prefetch(leaf.creditor_key);
}

void ExecutionModel::check_leaf(const KeyedLeaf& leaf) {
  const LogIndex index = leaf.id.index;
  if (leaf.ledger_time != time_.ledger_time) finish_frame();
  time_.start_frame(leaf.ledger_time, leaf.frame_version, leaf.time_report.is_step);
  const uint64_t previous_number = configuration_.number;
  if (leaf.kind == EntryKind::governance) apply_governance(std::get<ByteView>(leaf.body), leaf.id);
  if (leaf.kind == EntryKind::configuration) {
    if (!pending_configuration_) throw ModelViolation(index, "activates a configuration without a proposal");
    pause_new_members(*pending_configuration_, leaf.id.term);
    activate_configuration(std::move(*pending_configuration_));
    pending_configuration_.reset();
  }
  if (configuration_.number != previous_number) configuration_starts_.push_back(index);
  if (leaf.kind == EntryKind::checkpoint || is_final_leaf(leaf)) return check_scheduled_leaf(leaf);
  const auto* body = std::get_if<TransferBody>(&leaf.body);
  has_control_entry_ |= body == nullptr;
  if (body == nullptr) return;

  time_.retention_horizon = compute_horizon(time_.ledger_time);
  const Timestamp created_at = body->fields.created_at;
  if (created_at < time_.retention_horizon || created_at > time_.ledger_time + max_created_at_lead) {
    throw ModelViolation(
        index, fmt::format("has created_at {}, expected {} to {}", created_at, time_.retention_horizon,
                           time_.ledger_time + max_created_at_lead));
  }
  const ExecutionResult expected = is_stated_duplicate(leaf)
                                       ? ExecutionResult{Outcome::duplicate, 0, 0, body->result.detail}
                                       : execute_operation(leaf);
  if (const ExecutionResult stated = remove_salt(*body); stated != expected) {
    throw ModelViolation(index,
                         fmt::format("is {}, expected {}", format_result(stated), format_result(expected)));
  }
  check_configuration_count(leaf, index);
}

void ExecutionModel::check_scheduled_leaf(const KeyedLeaf& leaf) {
  const auto read_account = [this](std::string_view name, std::string_view currency) {
    const auto owner = members_.find(parse_owner(name));
    return AccountTerms{find_account(compute_name_key(currency, name)), get_debit_cap(name, currency),
                        owner == members_.end() || owner->second->is_suspended};
  };
  if (!scheduled_leaves_ && !queues_.is_empty() && !has_control_entry_ && !pending_configuration_ &&
      !leaf.is_resume_checkpoint)
    scheduled_leaves_ = queues_.run_scheduler(leaf.ledger_time, leaf.time_report.clock_time,
                                              /*keeps_pauses=*/time_.max_lost_created_at != 0, read_account);
  const bool expects_checkpoint = !scheduled_leaves_ || scheduled_leaves_->empty();
  if (expects_checkpoint && leaf.kind == EntryKind::checkpoint) {
    scheduled_leaves_.reset();
    has_control_entry_ = false;
    return finish_frame();
  }
  if (expects_checkpoint)
    throw ModelViolation(leaf.id.index, "is not the checkpoint that ends the scheduler's run");
  const auto [key, commitment, result, opening_index] = scheduled_leaves_->front();
  scheduled_leaves_->pop_front();
  const auto* body = std::get_if<TransferBody>(&leaf.body);
  if (body == nullptr || QueueModel::compute_payment_key(body->fields) != key ||
      body->signature_commitment != commitment)
    throw ModelViolation(leaf.id.index, "is not the final leaf of the payment that the scheduler ends next");
  if (const ExecutionResult stated = remove_salt(*body); stated != result)
    throw ModelViolation(leaf.id.index,
                         fmt::format("is {}, expected {}", format_result(stated), format_result(result)));
  check_configuration_count(leaf, opening_index);
}

void ExecutionModel::check_configuration_count(const Leaf& leaf, LogIndex opening_index) const {
  if (configuration_.rules_version < 3) return;
  uint64_t expected = 1;
  for (auto start = configuration_starts_.rbegin();
       start != configuration_starts_.rend() && *start > opening_index; ++start)
    ++expected;
  if (const uint64_t stated = read_configuration_count(std::get<TransferBody>(leaf.body)); stated != expected)
    throw ModelViolation(leaf.id.index,
                         fmt::format("has the configuration count {}, expected {}", stated, expected));
}

void ExecutionModel::finish_frame() { time_.finish_frame(configuration_.duplicate_window_seconds); }

void ExecutionModel::pause_new_members(const Configuration& next, Term term) {
  const WideInteger window = WideInteger{next.duplicate_window_seconds} * microseconds_per_second;
  const WideInteger horizon = std::max<WideInteger>(time_.retention_horizon, time_.ledger_time - window);
  if (time_.max_lost_created_at == 0 || time_.max_lost_created_at < horizon || next.rules_version < 2) return;
  for (const MemberRecord& member : next.members) {
    if (configuration_.rules_version < 2 || !members_.contains(member.name))
      queues_.pause_member(member.name, term.get_number());
  }
}

Timestamp ExecutionModel::compute_horizon(Timestamp ledger_time) const {
  const WideInteger window = WideInteger{configuration_.duplicate_window_seconds} * microseconds_per_second;
  return static_cast<Timestamp>(std::max<WideInteger>(time_.retention_horizon, ledger_time - window));
}

void ExecutionModel::apply_governance(ByteView body, EntryId id) {
  auto signed_proposal = decode_value<SignedProposal>(body);
  if (signed_proposal.proposal.find_resume_checkpoint() == nullptr &&
      verify_suspended_freeze(configuration_, signed_proposal) != nullptr)
    return;
  Proposal& proposal = signed_proposal.proposal;
  if (const auto* reset = std::get_if<TimeReset>(&proposal.recovery)) time_.reset_time = reset->time;
  if (proposal.find_resume_checkpoint() != nullptr) {
    if (time_.has_version_5) time_.recovery_term = UINT64_MAX;
    if (const auto* epoch = std::get_if<EpochStart>(&proposal.recovery))
      time_.recovery_term = epoch->first_term.get_number();
    activate_configuration(std::move(proposal.configuration));
    pending_configuration_.reset();
    queues_.pause_members(id.term.get_number());
    if (!time_.has_version_5 || time_.confirmed_time == 0 || configuration_.rules_version < 2) return;
    for (const MemberRecord& member : configuration_.members)
      queues_.pause_member(member.name, id.term.get_number());
    return;
  }
  for (const MemberRecord& member : proposal.configuration.members) {
    const auto previous = members_.find(member.name);
    if (time_.has_version_5 && !member.is_suspended && queues_.has_payments(member.name) &&
        (previous == members_.end() || previous->second->is_suspended))
      throw ModelViolation(id.index, fmt::format("resumes {}, which has open payments", member.name));
  }
  pending_configuration_ = std::move(proposal.configuration);
}

void ExecutionModel::activate_configuration(Configuration configuration) {
  queues_.record_configuration();
  members_.clear();
  configuration_ = std::move(configuration);
  for (const MemberRecord& member : configuration_.members) {
    members_[member.name] = &member;
    for (const DebitCap& cap : member.debit_caps) open_account(member.name, cap.currency);
  }
}

ExecutionModel::Account* ExecutionModel::find_account(const NameKey& key) {
  const auto entry = accounts_.find(key);
  return entry == accounts_.end() ? nullptr : &entry->second;
}

ExecutionModel::Account& ExecutionModel::open_account(std::string_view name, std::string_view currency) {
  const auto [entry, is_new] = accounts_.try_emplace(compute_name_key(currency, name));
  if (is_new) ++owned_account_counts_[std::string(parse_owner(name))];
  return entry->second;
}

uint64_t ExecutionModel::get_debit_cap(std::string_view name, std::string_view currency) const {
  const auto member = members_.find(name);
  if (member == members_.end()) return 0;
  const std::vector<DebitCap>& caps = member->second->debit_caps;
  const auto cap = std::ranges::find(caps, currency, &DebitCap::currency);
  return cap == caps.end() ? 0 : cap->amount_minor;
}

ExecutionResult ExecutionModel::execute_operation(const KeyedLeaf& leaf) {
  const TransferFields& fields = std::get<TransferBody>(leaf.body).fields;
  // The hold of a reference, or the resend of a plain payment, can precede the checked range. So its effect
  // is accepted as stated.
  const bool is_held = !leaf.get_condition().identity &&
                       std::get<TransferBody>(leaf.body).result.outcome == Outcome::duplicate;
  if (leaf.frame_version >= format_version_4 && (leaf.is_hold || is_held)) return {Outcome::duplicate};
  if (leaf.ledger_time > leaf.get_condition().deadline.value_or(leaf.ledger_time))
    return {Outcome::deadline_passed};
  if (parse_owner(fields.debtor_account) != fields.member) return {Outcome::forbidden};
  if (configuration_.find_currency(fields.currency) == nullptr) return {Outcome::invalid_currency};
  Account* account = find_account(leaf.debtor_key);
  const std::optional<PaymentOptions>& options = leaf.get_condition().options;
  if ((options || fields.operation >= Operation::cancel_payment) && configuration_.rules_version < 2)
    throw ModelViolation(leaf.id.index, "uses the queue before rules_version 2");
  if (fields.operation >= Operation::cancel_payment) return execute_command(leaf);
  if (options && fields.operation == Operation::transfer) return enter_payment(leaf, options->priority);
  if (fields.operation == Operation::transfer)
    return execute_payment(fields, account, find_account(leaf.creditor_key), /*is_behind_queue=*/false);
  if (fields.operation == Operation::close_statement) {
    if (account == nullptr) return {Outcome::unknown_account};
    return {Outcome::settled, account->sequence, 0, account->balance_minor};
  }
  if (account != nullptr) return {Outcome::settled};
  uint64_t& owned_count = owned_account_counts_[std::string(fields.member)];
  if (owned_count >= max_owned_account_count) return {Outcome::account_limit_reached};
  ++owned_count;
  accounts_.try_emplace(leaf.debtor_key);
  return {Outcome::settled};
}

ExecutionResult ExecutionModel::execute_command(const KeyedLeaf& leaf) {
  const ExecutionResult result = queues_.execute_command(leaf);
  if (leaf.item->fields.operation == Operation::resume_payments && result.outcome == Outcome::settled &&
      std::exchange(time_.awaits_resumption, false))
    time_.max_lost_created_at = std::max(time_.max_lost_created_at, leaf.ledger_time);
  return result;
}

ExecutionResult ExecutionModel::enter_payment(const KeyedLeaf& leaf, Priority priority) {
  const TransferFields& fields = std::get<TransferBody>(leaf.body).fields;
  const bool has_recovered = time_.max_lost_created_at != 0;
  const bool may_be_lost = has_recovered && fields.created_at <= time_.max_lost_created_at;
  const bool must_wait = may_be_lost || (has_recovered && queues_.get_pause_id(fields.member) != 0) ||
                         queues_.is_behind_queue(fields, priority);
  const ExecutionResult result =
      execute_payment(fields, find_account(leaf.debtor_key), find_account(leaf.creditor_key), must_wait);
  if (result.outcome != Outcome::insufficient_funds) return result;
  const Outcome outcome = queues_.open_payment(leaf);
  if (may_be_lost && outcome == Outcome::queued)
    queues_.pause_member(fields.member, leaf.id.term.get_number() + ((1 + leaf.id.index % 4'194'303) << 42));
  return {outcome};
}

ExecutionResult ExecutionModel::execute_payment(const TransferFields& fields, Account* debtor,
                                                Account* creditor, bool is_behind_queue) {
  if (fields.amount_minor == 0) return {Outcome::zero_amount};
  if (fields.amount_minor > max_amount_minor) return {Outcome::invalid_amount};
  if (debtor == nullptr || creditor == nullptr) return {Outcome::unknown_account};
  if (debtor == creditor) return {Outcome::forbidden};
  const auto payee = members_.find(parse_owner(fields.creditor_account));
  if (payee == members_.end() || payee->second->is_suspended) return {Outcome::blocked_account};
  const WideInteger debtor_balance = WideInteger{debtor->balance_minor} - fields.amount_minor;
  const WideInteger creditor_balance = WideInteger{creditor->balance_minor} + fields.amount_minor;
  if (debtor_balance + get_debit_cap(fields.debtor_account, fields.currency) < 0 ||
      debtor_balance < INT64_MIN || is_behind_queue)
    return {Outcome::insufficient_funds};
  if (creditor_balance > INT64_MAX) return {Outcome::invalid_amount};
  debtor->balance_minor = static_cast<int64_t>(debtor_balance);
  queues_.record_credit(fields.creditor_account, fields.currency);
  creditor->balance_minor = static_cast<int64_t>(creditor_balance);
  return {Outcome::settled, ++debtor->sequence, ++creditor->sequence};
}

}  // namespace lemark
