#include "audit/discarded_entries.h"

#include "common/error.h"
#include "receipt/leaf.h"

namespace lemark {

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
                                                 const AuditedLedger& ledger) {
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
  return tail.first_index <= ledger.last_index ? std::optional(tail) : std::nullopt;
}

std::string describe_discarded_tail(const DiscardedTail& tail, const AuditedLedger& ledger) {
  return fmt::format("entries {} to {} of {} were discarded by the recovery that resumed from {}",
                     tail.first_index, ledger.last_index, ledger.directory.string(),
                     format_transaction_id(tail.recovery.resume_id));
}

}  // namespace lemark
