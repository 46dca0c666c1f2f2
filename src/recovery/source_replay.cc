#include "recovery/source_replay.h"

#include "audit/discarded_entries.h"
#include "audit/snapshot_directory.h"
#include "recovery/unarchived_history.h"

namespace lemark {
namespace {

using Paths = std::vector<std::filesystem::path>;

void try_snapshot(const std::filesystem::path& directory, const WarningHandler& report_warning,
                  const std::function<void()>& use_snapshot) {
  if (const std::string error = describe_failure(use_snapshot); !error.empty()) {
    report_warning(fmt::format(
        "the snapshot of {} is unusable, so the replay starts at an earlier one or at genesis: {}",
        directory.string(), error));
  }
}

// A log that ends before a snapshot adds nothing to it, unless a recovery has discarded that snapshot.
bool can_start_at(const AuditContext& context, const std::filesystem::path& source, const RecoveryBase& base,
                  bool is_base_discarded) {
  if (source == base.directory) return true;
  const EntryId snapshot_id = base.snapshot->id.last_id;
  const EntryId last_id = read_last_frame_id(list_stored_log_files(source));
  if (last_id.index <= snapshot_id.index)
    return !is_base_discarded && base.snapshot->manifest.log.terms.holds_entry(last_id);
  // The log is on another branch, or a later term has replaced its tail.
  const Epoch& epoch = *context.branch.select_for_directory(source).get_epoch();
  if (!list_unknown_recoveries(base.snapshot->get_configurations(), epoch.history).empty() ||
      is_discarded_snapshot(epoch.history, *base.snapshot) || last_id.term < snapshot_id.term)
    return false;
  EntryId previous_id;
  const auto visit_record = [&](const LogRecord& record) {
    const auto* frame = std::get_if<SharedFrame>(&record);
    if (frame != nullptr) previous_id = (*frame)->header.get_previous_id();
    return frame == nullptr;
  };
  ReadReport report;
  read_ledger_records(context.make_source(source, base.snapshot.get()), visit_record, report);
  // An earlier start would end at the same gap.
  return previous_id == snapshot_id || (previous_id.index > snapshot_id.index && !is_base_discarded);
}

// Throws an Error, and leaves `replayed` unchanged, if `base` is unusable.
void replay_from_snapshot(const AuditContext& context, RecoveryBase base, const Paths& sources,
                          const Paths& piece_directories, bool is_certificate_revoked,
                          ReplayedSources& replayed) {
  locate_pieces(context.pool, piece_directories, *base.snapshot);
  AuditContext base_context = context;
  base_context.branch = context.branch.select_fork_side(base.directory);
  base.unarchived_history = find_unarchived_history(base_context, *base.snapshot);

  const CommitCertificate& certificate = base.proof.certificate;
  std::vector<AuditedLedger> ledgers;
  bool is_certificate_kept = false;
  for (const std::filesystem::path& source : sources) {
    is_certificate_kept |=
        ledgers.emplace_back(replay_ledger(context, source, base.snapshot))
            .try_add_certificate(certificate.checkpoint, collect_replicas(certificate.signatures));
  }
  // Otherwise the recovery would revoke the proof of the snapshot.
  if (!is_certificate_kept) {
    throw_error(ErrorCode::not_found, "no source reaches its certificate at {}",
                format_transaction_id(certificate.checkpoint.id));
  }
  const size_t recovery_count = list_recoveries(base.snapshot->get_configurations()).size();
  for (AuditedLedger& ledger : ledgers) {
    // A ledger that resumed before the certificate cannot prove the snapshot, so it needs an earlier start.
    if (is_certificate_revoked && ledger.resume_indexes.size() > recovery_count &&
        !ledger.holds_checkpoint(certificate.checkpoint))
      continue;
    replayed.bases[ledger.directory] = base;
    replayed.ledgers.push_back(std::move(ledger));
  }
}

}  // namespace

std::vector<RecoveryBase> list_snapshots(const AuditContext& context, const Paths& directories,
                                         const WarningHandler& report_warning) {
  std::vector<RecoveryBase> bases;
  for (const std::filesystem::path& source : directories) {
    const std::filesystem::path directory = locate_snapshot_directory(source);
    // A replica may have no snapshot yet, but a backup must have one.
    if (!exists(directory / "certified") && std::ranges::count(context.archives, source) > 0) continue;
    try_snapshot(source, report_warning, [&] {
      const SnapshotProof proof = read_snapshot_proof(get_posix_file_system(), directory);
      auto snapshot = std::make_shared<StoredSnapshot>(
          open_certified_snapshot(context.genesis, proof, directory / "pieces"));
      bases.push_back({source, proof, std::move(snapshot)});
    });
  }
  std::ranges::stable_sort(bases, std::greater(),
                           [](const RecoveryBase& base) { return base.snapshot->id.last_id; });
  return bases;
}

ReplayedSources replay_sources(const AuditContext& context, const Paths& snapshot_directories,
                               const WarningHandler& report_warning) {
  const auto bases = list_snapshots(context, snapshot_directories, report_warning);
  Paths piece_directories;
  for (const std::filesystem::path& directory : snapshot_directories)
    piece_directories.push_back(locate_snapshot_directory(directory) / "pieces");
  const ConfigurationHistory& configurations = context.branch.get_epoch()->history;
  ReplayedSources replayed;
  replayed.snapshots = bases;
  for (const RecoveryBase& base : bases) {
    const bool is_base_discarded = is_discarded_snapshot(configurations, *base.snapshot);
    // A recovery resumed between the snapshot and its certificate, so the recovered branch cannot prove it.
    const bool is_certificate_revoked =
        !is_base_discarded && find_discarding_recovery(configurations, base.proof.certificate.checkpoint);
    Paths sources;
    for (const std::filesystem::path& source : context.archives) {
      if (replayed.bases.contains(source)) continue;
      // The replay reports a source that cannot be read.
      const auto can_start =
          capture_error([&] { return can_start_at(context, source, base, is_base_discarded); });
      if (std::holds_alternative<Error>(can_start) || std::get<bool>(can_start)) sources.push_back(source);
    }
    if (sources.empty()) continue;
    try_snapshot(base.directory, report_warning, [&] {
      replay_from_snapshot(context, base, sources, piece_directories, is_certificate_revoked, replayed);
    });
  }
  for (const std::filesystem::path& source : context.archives) {
    if (!replayed.bases.contains(source)) replayed.ledgers.push_back(replay_ledger(context, source));
  }
  return replayed;
}

}  // namespace lemark
