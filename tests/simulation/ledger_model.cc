#include "simulation/ledger_model.h"

#include "common/codec.h"
#include "execution_model/memory_model.h"
#include "receipt/proposal.h"
#include "simulation/context.h"

namespace lemark::simulation {

struct LedgerModel::Checkers {
  MemoryModel execution;
};

LedgerModel::~LedgerModel() = default;

LedgerModel::LedgerModel(const Configuration& genesis)
    : genesis_(genesis), checkers_(new Checkers{MemoryModel(genesis)}) {
  const Digest digest = compute_configuration_digest(genesis);
  Bytes encoded;
  lemark::append_leaf({.kind = EntryKind::genesis, .body = ByteView(digest)}, encoded);
  tree_.append_leaf_hash(hash_leaf(encoded));
  leaves_.emplace_back();
}

void LedgerModel::append_leaf(ByteView encoded, SignedItem item, FormatVersion frame_version,
                              TimeReport time_report) {
  const Leaf leaf = parse_leaf(encoded);
  const Leaf& previous = leaves_.back();
  require_condition(leaf.id.index == leaves_.size() && leaf.id.term >= previous.id.term,
                    "P2: entry {} follows entry {}", format_transaction_id(leaf.id),
                    format_transaction_id(previous.id));
  require_condition(leaf.ledger_time >= times_.back().ledger_time, "ledger time decreases at index {}",
                    leaf.id.index);
  require_condition((leaf.kind == EntryKind::term_start) == (leaf.id.term != previous.id.term),
                    "a term must begin with exactly one term-start entry, but index {} has kind {}",
                    leaf.id.index, static_cast<int>(leaf.kind));
  leaves_.push_back(leaf);
  tree_.append_leaf_hash(hash_leaf(encoded));
  check_execution(leaf, item, frame_version, time_report);
  times_.push_back(checkers_->execution.get_time());
  if (const auto* body = std::get_if<TransferBody>(&leaf.body)) apply_transfer(leaf, *body);
}

void LedgerModel::check_execution(const Leaf& leaf, SignedItem item, FormatVersion frame_version,
                                  TimeReport time_report) {
  KeyedLeaf keyed_leaf(leaf, frame_version, item);
  keyed_leaf.time_report = time_report;
  const std::string repetition = describe_failure([&] { checkers_->execution.check_repetition(keyed_leaf); });
  require_condition(repetition.empty(), "P7: {}", repetition);
  const std::string violation = describe_failure([&] { checkers_->execution.check_result(keyed_leaf); });
  require_condition(violation.empty(), "{}", violation);
}

void LedgerModel::apply_transfer(const Leaf& leaf, const TransferBody& body) {
  const TransferFields& fields = body.fields;
  const LogIndex index = leaf.id.index;
  const std::span<const LogIndex> earlier_entries = find_entries(fields.member, fields.reference);
  const bool is_final_leaf = earlier_entries.size() == 1 &&
                             is_opening_event(leaves_[earlier_entries.front()]) &&
                             body.result.outcome != Outcome::duplicate;
  require_condition(is_final_leaf || fields.created_at >= times_.at(index).get_final_horizon(),
                    "P7: index {} executes a transfer that is older than the duplicate window", index);
  reference_entries_[{fields.member, fields.reference}].push_back(index);
  if (!is_settled_transfer(leaf)) return;
  const auto amount_minor = static_cast<int64_t>(fields.amount_minor);
  update_balance({fields.debtor_account, fields.currency}, -amount_minor, body.result.debtor_sequence, index);
  update_balance({fields.creditor_account, fields.currency}, amount_minor, body.result.creditor_sequence,
                 index);
}

void LedgerModel::update_balance(NamePair account, int64_t change_minor, uint64_t sequence, LogIndex index) {
  const Balance previous = get_balance(account.first, account.second, index);
  balance_history_[account][index] = {previous.balance_minor + change_minor, sequence};
}

Digest LedgerModel::get_root(uint64_t tree_size) const {
  return compute_root(tree_.get_node_reader(), tree_size);
}

LedgerModel::Balance LedgerModel::get_balance(std::string_view account, std::string_view currency,
                                              LogIndex commit_index) const {
  const auto history = balance_history_.find({account, currency});
  if (history == balance_history_.end()) return {};
  const auto next = history->second.upper_bound(commit_index);
  return next == history->second.begin() ? Balance{} : std::prev(next)->second;
}

std::span<const LogIndex> LedgerModel::find_entries(std::string_view member,
                                                    std::string_view reference) const {
  const auto entries = reference_entries_.find({member, reference});
  if (entries == reference_entries_.end()) return {};
  return entries->second;
}

std::vector<LogIndex> LedgerModel::list_feed_entries(std::string_view member, LogIndex cursor,
                                                     LogIndex last_index) const {
  std::vector<LogIndex> indexes;
  for (LogIndex index = cursor + 1; index <= std::min(last_index, get_last_index()); ++index) {
    const auto* body = std::get_if<TransferBody>(&leaves_[index].body);
    if (leaves_[index].kind != EntryKind::transfer) continue;
    const bool is_credit = body->result.outcome == Outcome::settled &&
                           get_account_owner(body->fields.creditor_account) == member;
    if (is_credit || body->fields.member == member) indexes.push_back(index);
  }
  return indexes;
}

// A recovery's first frame has a term-start entry, and then the governors' proposal.
bool LedgerModel::is_resume_id(EntryId id) const {
  if (id.index + 2 > get_last_index() || leaves_[id.index + 2].kind != EntryKind::governance) return false;
  const Proposal proposal =
      decode_value<SignedProposal>(std::get<ByteView>(leaves_[id.index + 2].body)).proposal;
  return proposal.find_resume_checkpoint() != nullptr && proposal.find_resume_checkpoint()->id == id;
}

bool LedgerModel::is_outside_window(Timestamp created_at, LogIndex index) const {
  return created_at < times_.at(index).get_expiry_horizon();
}

}  // namespace lemark::simulation
