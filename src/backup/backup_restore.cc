#include "backup/backup_restore.h"

#include <thread>

#include "audit/ledger_replay.h"
#include "audit/snapshot_directory.h"
#include "audit/source_survey.h"
#include "backup/frame_hasher.h"
#include "common/file.h"
#include "history/certified_catalog.h"
#include "receipt/revoked_governors.h"

namespace lemark {
namespace {

constexpr size_t download_thread_count = 4;

// Returns the index of the snapshot, or 0 if there is none.
LogIndex restore_snapshot(BackupStore& store, const BackupManifest& manifest, const Configuration& genesis,
                          const std::filesystem::path& directory) {
  if (!manifest.snapshot_proof) return 0;
  SnapshotStore snapshots(get_posix_file_system(), directory);
  WorkerPool pool(download_thread_count);
  visit_on_pool(pool, manifest.snapshot_pieces, [&](const PieceId& piece) {
    snapshots.get_pieces().write_piece(piece, store.read_piece(piece));
  });
  const auto snapshot = std::make_shared<StoredSnapshot>(
      open_certified_snapshot(genesis, *manifest.snapshot_proof, directory / "pieces"));
  locate_pieces(pool, {directory / "pieces"}, *snapshot);
  if (manifest.snapshot_proof->certificate.checkpoint.id > manifest.get_checkpoint_id())
    throw_error(ErrorCode::corrupt_data, "the frames do not reach the certificate of the snapshot");
  snapshots.save_certified({snapshot, *manifest.snapshot_proof});
  return snapshot->id.last_id.index;
}

void restore_log(BackupStore& store, const BackupManifest& manifest, const std::filesystem::path& directory) {
  LogStore log(get_posix_file_system(), directory, {});
  log.replay_records(manifest.get_first_index(), [](const LogRecord& /*record*/) { return false; });
  FrameHasher hasher(manifest.chunks.front().start);
  Timestamp ledger_time = 0;
  for (const BackupChunk& chunk : manifest.chunks) {
    for (const SharedFrame& frame : parse_frames(SharedBytes(store.read_piece(chunk.piece)))) {
      hasher.add_frame(*frame);
      log.append_record(frame);
      ledger_time = frame->header.ledger_time;
    }
  }
  hasher.verify_root(manifest.certificate.checkpoint);
  if (ledger_time != manifest.ledger_time)
    throw_error(ErrorCode::corrupt_data, "the ledger time of the manifest is not that of its checkpoint");
  log.append_record(manifest.certificate);
  log.sync_records();
}

}  // namespace

void restore_backup(BackupStore& store, const BackupManifest& manifest,
                    const std::filesystem::path& directory) {
  const ConfigurationHistory history = manifest.parse_history();
  verify_commit_certificate(history.get_certifying_configuration(manifest.certificate.checkpoint),
                            manifest.certificate);
  const LogIndex snapshot_index =
      restore_snapshot(store, manifest, history.get_genesis(), directory / "snapshots");
  if (manifest.get_first_index() > snapshot_index + 1) {
    throw_error(ErrorCode::corrupt_data, "the frames start at entry {}, but no snapshot reaches that",
                manifest.get_first_index());
  }
  restore_log(store, manifest, directory / "log");
  FileSystem& file_system = get_posix_file_system();
  if (!manifest.certified_catalog.empty()) {
    verify_certified_catalog(history, parse_certified_catalog(manifest.certified_catalog));
    file_system.create_directories(directory / "history");
    replace_file(file_system, directory / "history" / certified_catalog_file_name,
                 manifest.certified_catalog);
  }
  replace_file(directory / "genesis.toml", to_string_view(manifest.genesis_file), public_file_mode);
  replace_file(directory / "history.txt", to_string_view(manifest.history_file), public_file_mode);
}

uint64_t verify_backup(BackupStore& store, const BackupManifest& manifest,
                       const ConfigurationHistory& known) {
  const ConfigurationHistory history = manifest.parse_history();
  const Configuration& genesis = known.get_genesis();
  if (history.get_genesis() != genesis || history.is_drill() != known.is_drill())
    throw_error(ErrorCode::bad_signature, "the backup is of another ledger than --genesis, or of a drill");
  reject_revoked_governors(history, known);
  const Checkpoint& checkpoint = manifest.certificate.checkpoint;
  const std::vector<Recovery> recoveries = list_recoveries(history);
  const std::vector<Recovery> known_recoveries = list_recoveries(known);
  const size_t common_count = count_common_recoveries(recoveries, known_recoveries);
  if (common_count < known_recoveries.size() &&
      (common_count < recoveries.size() || find_discarding_recovery(known, checkpoint))) {
    throw_error(ErrorCode::bad_signature, "a disaster recovery has discarded checkpoint {}",
                format_transaction_id(checkpoint.id));
  }

  const TemporaryDirectory temporary_directory;
  const std::filesystem::path& directory = temporary_directory.get_path();
  restore_backup(store, manifest, directory);
  WorkerPool pool(std::thread::hardware_concurrency());
  const SharedStoredSnapshot snapshot =
      manifest.snapshot_proof ? load_certified_snapshot(pool, genesis, directory / "snapshots") : nullptr;
  const auto survey = std::make_shared<SourceSurvey>(history);
  survey->add_sources({directory}, manifest.get_first_index());
  std::atomic<uint64_t> audited_bytes = 0;
  AuditedLedger ledger = replay_ledger(
      {genesis, {}, pool, audited_bytes, {survey, survey->find_current_epoch()}}, directory, snapshot);
  append_new_findings(ledger.damage, ledger.problems);
  if (!ledger.problems.empty())
    throw_error(ErrorCode::corrupt_data, "the audit fails: {}", ledger.problems.front().message);
  if (ledger.commit_index != checkpoint.id.index) {
    throw_error(ErrorCode::corrupt_data, "the audit ends at entry {}, expected {}", ledger.commit_index,
                checkpoint.id.index);
  }
  return ledger.transfer_count;
}

}  // namespace lemark
