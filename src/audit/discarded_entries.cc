#include "audit/discarded_entries.h"

#include "common/error.h"
#include "receipt/leaf.h"

namespace lemark {
namespace {

// Returns the first entry after the last common checkpoint, if `ledger` has committed other entries than
// `recovered` before `resume_index`.
std::optional<LogIndex> find_fork_index(const AuditedLedger& ledger, const AuditedLedger& recovered,
                                        LogIndex resume_index) {
  const size_t position = count_common_checkpoints(ledger, recovered);
  if (position == ledger.checkpoints.size() || position == recovered.checkpoints.size()) return std::nullopt;
  const LogIndex index = ledger.get_checkpoint(position).id.index;
  if (index > ledger.commit_index ||
      std::min(index, recovered.get_checkpoint(position).id.index) >= resume_index)
    return std::nullopt;
  return ledger.get_checkpoint(position - 1).id.index + 1;
}

}  // namespace

size_t count_common_checkpoints(const AuditedLedger& first, const AuditedLedger& second) {
  const size_t max_count = std::min(first.checkpoints.size(), second.checkpoints.size());
  // A root covers every earlier checkpoint.
  if (first.get_checkpoint(max_count - 1) == second.get_checkpoint(max_count - 1)) return max_count;
  size_t count = 0;
  while (first.get_checkpoint(count) == second.get_checkpoint(count)) ++count;
  return count;
}

size_t count_common_recoveries(const ConfigurationHistory& first, const ConfigurationHistory& second) {
  return count_common_recoveries(list_recoveries(first), list_recoveries(second));
}

bool is_discarded_snapshot(const ConfigurationHistory& history, const StoredSnapshot& snapshot) {
  const std::vector<Recovery> recoveries = list_recoveries(history);
  const size_t common_count = count_common_recoveries(history, snapshot.get_configurations());
  return common_count < recoveries.size() &&
         (list_recoveries(snapshot.get_configurations()).size() > common_count ||
          is_discarded(snapshot.id.last_id, recoveries[common_count].resume_id));
}

std::optional<DiscardedTail> find_discarded_tail(const ConfigurationHistory& history,
                                                 const AuditedLedger& ledger,
                                                 const AuditedLedger* recovered) {
  const std::vector<Recovery> recoveries = list_recoveries(history);
  const size_t common_count = count_common_recoveries(history, *ledger.history);
  if (common_count == recoveries.size()) return std::nullopt;
  const Recovery& recovery = recoveries[common_count];
  DiscardedTail tail{recovery, recovery.resume_id.index,
                     list_recoveries(*ledger.history).size() > common_count};
  if (ledger.holds_checkpoint(*history.find_resume_checkpoint(recovery.configuration_number - 1))) {
    ++tail.first_index;
  } else if (ledger.resume_indexes.size() > common_count) {
    tail.first_index = std::min(tail.first_index, ledger.resume_indexes[common_count]);
  }
  if (const auto election = ledger.elections.upper_bound(recovery.resume_id.term);
      election != ledger.elections.end())
    tail.first_index = std::min(tail.first_index, election->second.ballot.checkpoint.id.index + 1);
  if (recovered != nullptr && count_common_recoveries(history, *recovered->history) > common_count) {
    if (const auto fork_index = find_fork_index(ledger, *recovered, recovery.resume_id.index))
      tail.first_index = std::min(tail.first_index, *fork_index);
  }
  return tail.first_index <= ledger.last_index ? std::optional(tail) : std::nullopt;
}

std::string describe_discarded_tail(const DiscardedTail& tail, const AuditedLedger& ledger) {
  return fmt::format("entries {} to {} of {} were discarded by the recovery that resumed from {}",
                     tail.first_index, ledger.last_index, ledger.directory.string(),
                     format_transaction_id(tail.recovery.resume_id));
}

}  // namespace lemark
