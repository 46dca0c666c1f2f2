#include "recovery/losses.h"

#include "audit/known_entries.h"
#include "common/error.h"
#include "receipt/shortcut.h"

namespace lemark {
namespace {

void add_source_losses(const AuditedLedger& ledger, const AuditedLedger& selected, Losses& losses) {
  const std::string directory = ledger.directory.string();
  if (!ledger.problems.empty()) {
    losses.by_damage.push_back(fmt::format("{} is usable only through index {}: {}", directory,
                                           ledger.last_index, ledger.problems.front().message));
  }
  // Entries without a certificate may have had receipts too.
  LogIndex known_index = 0;
  // A file that cannot be read is among the problems.
  describe_failure([&] {
    known_index = find_last_known_index({.directory = ledger.directory, .branch = ledger.branch},
                                        ledger.terms.get_entry_id(ledger.last_index));
  });
  if (known_index > std::max(ledger.last_index, selected.last_index)) {
    losses.by_damage.push_back(fmt::format("the recovery loses entries {} to {}, which the files of {} show",
                                           selected.last_index + 1, known_index, directory));
  }
}

void add_history_losses(const UnarchivedHistory& history, Losses& losses) {
  for (const IndexRange range : history.list_lost_ranges()) {
    losses.by_damage.push_back(fmt::format(
        "the snapshot is usable, but the sources lack entries before it: the new replicas need an intact "
        "archived copy of entries {} to {}",
        range.first_index, range.last_index));
  }
  for (const LostRange& range : history.unprovable_ranges) {
    losses.by_damage.push_back(fmt::format(
        "without that copy, expect no receipt or feed of entries {} to {}, and that each member must run "
        "`lemark reconcile`; --from-genesis instead ends the ledger before the first missing entry",
        range.first_index, range.last_index));
  }
}

// A snapshot of the same epoch has the term of each entry, and so shows where a later term replaced the tail.
LogIndex find_last_unreplaced_index(const AuditedLedger& ledger, const StoredSnapshot& snapshot) {
  if (list_recoveries(snapshot.get_configurations()) != list_recoveries(*ledger.history))
    return ledger.last_index;
  const LogIndex common_index =
      ledger.terms.find_common_entry(snapshot.manifest.log.terms.list_run_ends(0)).index;
  const bool is_tail_replaced = common_index < std::min(ledger.last_index, snapshot.id.last_id.index) &&
                                common_index >= std::max(ledger.commit_index, ledger.start_index);
  return is_tail_replaced ? common_index : ledger.last_index;
}

void add_configuration_losses(const ConfigurationHistory& highest, const AuditedLedger& selected,
                              Losses& losses) {
  const ConfigurationHistory& salvaged = *selected.history;
  if (const auto lost = list_unknown_recoveries(highest, salvaged); !lost.empty()) {
    losses.by_disaster.push_back(fmt::format(
        "no source holds the earlier recovery from {}, so it is discarded with all later entries, "
        "and entries that it discarded can commit again",
        format_transaction_id(lost.front().resume_id)));
  }
  for (const Configuration* configuration : highest.list_configurations()) {
    const uint64_t number = configuration->number;
    const Configuration* kept = salvaged.find_configuration(number);
    if (kept != nullptr && *kept == *configuration) continue;
    if (std::holds_alternative<TimeReset>(get_link_proposal(highest, number).proposal.recovery)) {
      losses.by_disaster.push_back(fmt::format(
          "the reset of ledger time in configuration {} cannot be repeated here; if new transfers "
          "expire, reset it again",
          number));
    }
    if (number < highest.get_latest().number) continue;
    losses.by_disaster.push_back(fmt::format(
        "the ledger ends at index {}, and lacks the committed entries through configuration {}; the proposal "
        "repeats their changes, except for replicas, a longer duplicate window and a reset of ledger time",
        selected.last_index, number));
  }
}

}  // namespace

Losses list_losses(const ReplayedSources& replayed, const AuditedLedger& selected,
                   const Epoch& highest_epoch) {
  Losses losses{.last_kept_index = selected.last_index};
  for (const AuditedLedger& ledger : replayed.ledgers) add_source_losses(ledger, selected, losses);
  for (const RecoveryBase& base : replayed.snapshots)
    losses.last_kept_index =
        std::min(losses.last_kept_index, find_last_unreplaced_index(selected, *base.snapshot));
  if (const auto base = replayed.bases.find(selected.directory); base != replayed.bases.end())
    add_history_losses(base->second.unarchived_history, losses);
  add_configuration_losses(highest_epoch.history, selected, losses);
  return losses;
}

}  // namespace lemark
