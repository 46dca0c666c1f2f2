#include "tools/recovery/losses.h"

#include "common/error.h"
#include "history/certified_catalog.h"
#include "receipt/shortcut.h"
#include "tools/audit/discarded_entries.h"
#include "tools/audit/known_entries.h"
#include "tools/audit/segment_objects.h"
#include "tools/audit/snapshot_directory.h"
#include "tools/recovery/first_term.h"
#include "tools/recovery/lost_configurations.h"

namespace lemark {
namespace {

void add_source_losses(const AuditedLedger& ledger, const AuditedLedger& selected,
                       const ConfigurationHistory& history, Losses& losses) {
  const std::string directory = ledger.directory.string();
  if (!ledger.problems.empty()) {
    losses.by_damage.push_back(fmt::format("{} is usable only through index {}: {}", directory,
                                           ledger.last_index, ledger.problems.front().message));
  }
  KnownEntries known;
  // A file that cannot be read is among the problems.
  describe_failure([&] {
    known = find_known_entries({.directory = ledger.directory, .recoveries = list_recoveries(history)},
                               ledger.terms.get_entry_id(ledger.last_index),
                               ledger.get_last_checkpoint().configuration_number);
  });
  const LogIndex kept_index = std::max(ledger.last_index, selected.last_index);
  if (known.last_index > kept_index) {
    losses.by_damage.push_back(fmt::format("the recovery loses entries {} to {}, which the files of {} show",
                                           selected.last_index + 1, known.last_index, directory));
  } else if (known.last_sealed_index > kept_index) {
    losses.by_disaster.push_back(fmt::format("entries {} to {} committed, but {} has only their manifest",
                                             selected.last_index + 1, known.last_sealed_index, directory));
  }
}

// A recovery begins min_term_gap above the one that it discards. So a segment with such a term is of a
// recovery that `history` lacks, and that may have discarded `selected`.
void add_unknown_recovery_loss(const std::filesystem::path& directory, const AuditedLedger& selected,
                               const ConfigurationHistory& history, Losses& losses) {
  const std::vector<Recovery> recoveries = list_recoveries(history);
  const Term max_branch_term = recoveries.empty() ? Term(Recovery::min_skipped_term_count)
                                                  : Term(recoveries.back().get_base_term() + min_term_gap);
  const Term max_known_term = std::max(max_branch_term, selected.get_last_checkpoint().id.term);
  std::optional<EntryId> last_id;
  SegmentFiles(directory, ObjectKind::manifest).visit_files({1, UINT64_MAX}, [&](const SegmentFile& file) {
    const auto result = capture_error([&] { return read_segment_manifest(file.path); });
    const auto* manifest = std::get_if<SegmentManifest>(&result);
    if (manifest == nullptr || manifest->chunks.empty()) return;
    const EntryId id = manifest->certificate.checkpoint.id;
    if (id.term <= max_known_term) return;
    // Damage can raise the term, and only an archived manifest has a digest. The first recovery of a data
    // directory extends `history`, so its local manifests are not needed.
    const auto verify_digest = [&] { verify_object_digest(file.path, ObjectKind::manifest); };
    if (is_archived_object(file.path) ? describe_failure(verify_digest).empty() : !recoveries.empty())
      last_id = std::max(id, last_id.value_or(id));
  });
  if (!last_id) return;
  losses.by_damage.push_back(
      fmt::format("{} shows entries through {} of a recovery that --history lacks; if that is the later "
                  "recovery, they are lost unless --history is the current file",
                  directory.string(), format_transaction_id(*last_id)));
}

void add_history_losses(const UnarchivedHistory& history, Losses& losses) {
  for (const IndexRange range : history.list_lost_ranges()) {
    losses.by_damage.push_back(fmt::format(
        "the snapshot is usable, but the sources lack entries before it: the new replicas need an intact "
        "archived copy of entries {} to {}",
        range.first_index, range.last_index));
  }
  if (history.first_provable_index == 1) return;
  losses.by_damage.push_back(fmt::format(
      "without that copy, expect the new replicas to stay unhealthy, to serve no receipt or feed of entries "
      "1 to {}, and to settle no payment with a UUID or without created_at; --from-genesis instead ends "
      "the ledger before the first missing entry",
      history.first_provable_index - 1));
}

// Throws an Error if `directory` has no valid certified catalog.
void add_catalog_loss(const std::filesystem::path& directory, const AuditedLedger& selected,
                      const ConfigurationHistory& history, Losses& losses) {
  const CertifiedCatalog catalog =
      parse_certified_catalog(read_file(get_posix_file_system(), locate_certified_catalog(directory)));
  const CatalogRoot& root = catalog.root;
  const EntryId id = root.checkpoint.id;
  const bool is_other_branch = id.index <= selected.last_index && !selected.terms.holds_entry(id);
  if (root.get_last_index() <= selected.last_index && !is_other_branch) return;
  if (find_discarding_recovery(history, root.checkpoint)) return;
  if (root.configuration_number >
      std::max(history.get_latest().number, selected.history->get_latest().number)) {
    // Terms never decrease along a branch, so an earlier one is of a branch that a recovery discarded.
    if (id.term < selected.get_last_checkpoint().id.term) return;
    losses.by_damage.push_back(fmt::format(
        "the certified catalog of {} states that entries through {} are archived, but no source holds them "
        "all, nor configuration {}, which is needed to verify it",
        directory.string(), root.get_last_index(), root.configuration_number));
    return;
  }
  if (!describe_failure([&] { verify_certified_catalog(history, catalog); }).empty())
    verify_certified_catalog(*selected.history, catalog);
  losses.by_damage.push_back(fmt::format(
      "the certified catalog of {} shows that entries through {} are archived, but {}", directory.string(),
      root.get_last_index(),
      is_other_branch ? fmt::format("the sources lack its checkpoint {}", format_transaction_id(id))
                      : fmt::format("the recovery loses those from {} on", losses.last_kept_index + 1)));
}

LogIndex find_common_index(const AuditedLedger& ledger, const StoredSnapshot& snapshot) {
  return std::min(ledger.last_index,
                  ledger.terms.find_common_entry(snapshot.manifest.log.terms.list_run_ends(0)).index);
}

}  // namespace

Losses list_losses(const ReplayedSources& replayed, const AuditedLedger& selected,
                   const ConfigurationHistory& history,
                   const std::vector<std::filesystem::path>& snapshot_backups) {
  Losses losses{.last_kept_index = selected.last_index};
  for (const AuditedLedger& ledger : replayed.ledgers) add_source_losses(ledger, selected, history, losses);
  for (const AuditedLedger& ledger : replayed.ledgers)
    describe_failure([&] { add_unknown_recovery_loss(ledger.directory, selected, history, losses); });
  for (const RecoveryBase& candidate : replayed.snapshots) {
    const StoredSnapshot& snapshot = *candidate.snapshot;
    if (is_discarded_snapshot(history, snapshot)) continue;
    if (selected.contains_checkpoint(snapshot.get_checkpoint())) {
      const Checkpoint& certified = candidate.proof.certificate.checkpoint;
      if (certified.id.index > selected.last_index && !find_discarding_recovery(history, certified)) {
        losses.by_disaster.push_back(
            fmt::format("entries {} to {} committed, but {} has only their certificate",
                        selected.last_index + 1, certified.id.index, candidate.directory.string()));
      }
      continue;
    }
    const LogIndex common_index = find_common_index(selected, snapshot);
    losses.by_damage.push_back(
        fmt::format("the snapshot of {} shows that entries {} to {} committed, but no source holds them",
                    candidate.directory.string(), std::min(common_index + 1, snapshot.id.last_id.index),
                    snapshot.id.last_id.index));
    // A later term starts after a checkpoint. After a recovery, an ID may name two entries.
    const bool is_tail_replaced = common_index < std::min(selected.last_index, snapshot.id.last_id.index) &&
                                  common_index >= selected.commit_index &&
                                  common_index >= selected.start_index &&
                                  !has_further_recoveries(snapshot.get_configurations(), *selected.history);
    if (is_tail_replaced) losses.last_kept_index = std::min(losses.last_kept_index, common_index);
  }
  std::vector<std::filesystem::path> directories = snapshot_backups;
  std::ranges::transform(replayed.ledgers, std::back_inserter(directories), &AuditedLedger::directory);
  for (const std::filesystem::path& directory : directories)
    describe_failure([&] { add_catalog_loss(directory, selected, history, losses); });
  if (const auto base = replayed.bases.find(selected.directory); base != replayed.bases.end())
    add_history_losses(base->second.unarchived_history, losses);
  if (count_common_recoveries(history, *selected.history) < list_recoveries(history).size()) {
    losses.by_disaster.push_back(
        fmt::format("no source holds the earlier recovery from {}, so it is discarded with all later entries",
                    format_transaction_id(list_recoveries(history).back().resume_id)));
  } else if (const auto lost = list_lost_configurations(history, *selected.history); !lost.empty()) {
    losses.by_disaster.push_back(
        fmt::format("entries {} and later committed, through configuration {}, but no source holds them; the "
                    "proposal repeats the changes of --history",
                    selected.last_index + 1, lost.back()->number));
  }
  for (const Configuration* lost : list_lost_configurations(history, *selected.history)) {
    if (!std::holds_alternative<TimeReset>(get_link_proposal(history, lost->number).proposal.recovery))
      continue;
    losses.by_disaster.push_back(
        fmt::format("the reset of ledger time in configuration {} cannot be repeated here; if new transfers "
                    "expire, reset it again",
                    lost->number));
  }
  return losses;
}

}  // namespace lemark
