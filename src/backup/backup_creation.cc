#include "backup/backup_creation.h"

#include <thread>

#include "backup/frame_hasher.h"
#include "backup/replica_files.h"
#include "common/codec.h"
#include "common/file.h"
#include "common/text.h"
#include "history/certified_catalog.h"
#include "history/ledger_match.h"
#include "startup/config_values.h"
#include "startup/server_config.h"

namespace lemark {
namespace {

using SteadyClock = std::chrono::steady_clock;

constexpr size_t target_chunk_bytes = size_t{16} << 20;
constexpr size_t upload_thread_count = 4;
// The first attempt at a large snapshot can outlast the timeout. Each further one has less to copy.
constexpr size_t min_attempt_count = 5;
constexpr auto attempt_interval = std::chrono::milliseconds(50);
constexpr auto max_certificate_delay = std::chrono::seconds(2);

// A replica stores a certificate shortly after it has issued the receipts, and the backup should cover those.
void wait_for_certificate(const std::filesystem::path& data_directory) {
  std::optional<LogIndex> checkpoint_index;
  for (const auto deadline = SteadyClock::now() + max_certificate_delay; SteadyClock::now() < deadline;) {
    const Result<LogTail> result = capture_error([&] { return read_log_tail(data_directory); });
    if (const auto* tail = std::get_if<LogTail>(&result)) {
      checkpoint_index = checkpoint_index.value_or(tail->last_checkpoint_index);
      if (!tail->certificates.empty() && tail->certificates.back().checkpoint.id.index >= *checkpoint_index)
        return;
    }
    std::this_thread::sleep_for(attempt_interval);
  }
}

// Returns nothing if there is none, or if its manifest is damaged.
std::optional<BackupManifest> read_previous_backup(BackupStore& store, const ConfigurationHistory& history) {
  const std::vector<EntryId> ids = store.list_backups();
  if (ids.empty()) return std::nullopt;
  Result<BackupManifest> result = capture_error([&] { return store.read_manifest(ids.back()); });
  if (const auto* error = std::get_if<Error>(&result)) {
    if (error->get_code() == ErrorCode::corrupt_data) return std::nullopt;
    throw *error;
  }
  const ConfigurationHistory stored = std::get<BackupManifest>(result).parse_history();
  if (stored.get_genesis() != history.get_genesis() ||
      stored.get_latest().origin != history.get_latest().origin) {
    throw_error(ErrorCode::invalid_argument, "{} holds backups of another ledger, with the origin {}",
                store.get_location(), quote_text(stored.get_latest().origin));
  }
  return std::get<BackupManifest>(std::move(result));
}

// One pass over the files of a replica. It fails if the replica removes one too early, or has stored a
// snapshot but not yet its certificate. The next attempt then finds the pieces that this one has stored.
class BackupAttempt {
 public:
  BackupAttempt(const BackupOptions& options, BackupStore& store, std::optional<BackupManifest>& previous)
      : options_(options),
        store_(store),
        previous_(previous),
        config_(load_membership_config(options.replica_config_path)),
        directory_(config_.replica.data_directory),
        history_(config_.replica.configuration_history.value()),
        pinned_pieces_(directory_) {}

  BackupManifest write_backup() {
    manifest_.genesis_file = read_file(get_posix_file_system(), config_.genesis_path);
    manifest_.history_file = to_bytes(to_byte_view(format_configuration_history(history_)));
    read_catalog();
    pin_snapshot();
    // The replica removes only entries that are archived and precede its snapshot.
    const ArchivedPrefix archived(directory_, history_);
    const LogIndex first_index =
        std::min(archived.get_next_index(), snapshot_ ? snapshot_->id.last_id.index + 1 : 1);
    std::optional<MerkleFrontier> start = reuse_chunks(first_index);
    const bool is_continuation = start.has_value();
    // The certificate comes first, so that the listed files have all of its entries.
    manifest_.certificate = select_certificate();
    ReplicaFrames frames(directory_, start ? start->tree_size : first_index);
    if (!start) start = find_frontier(archived, first_index);
    FrameHasher hasher(*start);
    copy_frames(frames, hasher);
    try {
      hasher.verify_root(manifest_.certificate.checkpoint);
    } catch (const Error&) {
      // A disaster recovery may have discarded the end of the previous backup.
      if (is_continuation) previous_.reset();
      throw;
    }
    manifest_.end = hasher.compute_frontier();
    copy_snapshot();
    store_.write_manifest(manifest_);
    return manifest_;
  }

 private:
  // It only spares new replicas the reading of the archives, so an invalid one is left out.
  void read_catalog() {
    describe_failure([&] {
      Bytes content =
          read_file(get_posix_file_system(), directory_ / "history" / certified_catalog_file_name);
      const CertifiedCatalog catalog = parse_certified_catalog(content);
      verify_certified_catalog(history_, catalog);
      min_checkpoint_id_ = catalog.root.checkpoint.id;
      manifest_.certified_catalog = std::move(content);
    });
  }

  std::filesystem::path get_piece_path(const PieceId& piece) const {
    return directory_ / "snapshots/pieces" / to_hex(piece.digest);
  }

  void pin_snapshot() {
    if (!exists(directory_ / "snapshots/certified")) return;
    const SnapshotProof proof = read_snapshot_proof(get_posix_file_system(), directory_ / "snapshots");
    snapshot_ = open_certified_snapshot(config_.replica.genesis, proof, directory_ / "snapshots/pieces");
    snapshot_->manifest.keys.load_runs([&](const PieceId& piece) {
      snapshot_->piece_paths[piece] = get_piece_path(piece);
      return snapshot_->read_piece(piece);
    });
    for (const PieceId& piece : snapshot_->list_all_pieces()) {
      manifest_.snapshot_pieces.push_back(piece);
      const bool is_stored = store_.is_known_piece(piece) ||
                             (previous_ && std::ranges::binary_search(previous_->snapshot_pieces, piece));
      if (!is_stored) pinned_pieces_.pin_file(get_piece_path(piece));
    }
    manifest_.snapshot_proof = proof;
    // A recovery uses a snapshot only if its sources reach that certificate.
    min_checkpoint_id_ = std::max(min_checkpoint_id_, proof.certificate.checkpoint.id);
  }

  CommitCertificate select_certificate() const {
    const LogTail tail = read_log_tail(directory_);
    for (auto certificate = tail.certificates.rbegin(); certificate != tail.certificates.rend();
         ++certificate) {
      const EntryId id = certificate->checkpoint.id;
      if (id < min_checkpoint_id_) break;
      if (previous_ && id < previous_->get_checkpoint_id()) {
        throw_error(ErrorCode::unavailable, "the replica is at checkpoint {}, before the backup of {}",
                    format_transaction_id(id), format_transaction_id(previous_->get_checkpoint_id()));
      }
      const auto result = capture_error([&] {
        return verify_commit_certificate(history_.get_certifying_configuration(certificate->checkpoint),
                                         *certificate);
      });
      const auto* error = std::get_if<Error>(&result);
      if (error == nullptr) return *certificate;
      // A leader can embed a forged certificate in a frame. But an outdated history must not age the backup.
      if (error->get_code() == ErrorCode::not_found) throw *error;
    }
    throw_error(ErrorCode::unavailable, "the log of {} has no certificate from entry {} on",
                directory_.string(), min_checkpoint_id_.index);
  }

  bool has_piece(const PieceId& piece) const {
    return options_.rewrites_pieces ? store_.is_known_piece(piece) : store_.has_piece(piece);
  }

  // Takes the chunks of the previous backup from entry `first_index` on, and returns the frontier after them.
  std::optional<MerkleFrontier> reuse_chunks(LogIndex first_index) {
    if (!previous_ || options_.rewrites_pieces || previous_->get_first_index() > first_index ||
        previous_->end.tree_size < first_index ||
        !describe_failure([&] {
           history_.get_certifying_configuration(previous_->certificate.checkpoint);
         }).empty())
      return std::nullopt;
    std::vector<BackupChunk> chunks;
    for (const BackupChunk& chunk : previous_->chunks) {
      if (chunk.last_index < first_index) continue;
      if (!store_.has_piece(chunk.piece)) return std::nullopt;
      chunks.push_back(chunk);
    }
    manifest_.chunks = std::move(chunks);
    manifest_.ledger_time = previous_->ledger_time;
    return previous_->end;
  }

  MerkleFrontier find_frontier(const ArchivedPrefix& archived, LogIndex index) const {
    if (snapshot_ && index == snapshot_->id.last_id.index + 1) return snapshot_->manifest.summary.frontier;
    if (index == 1) return {1, {compute_genesis_leaf_hash(config_.replica.genesis)}};
    return archived.read_frontier(
        [&] { return load_server_config(options_.replica_config_path).replica.history.archives; });
  }

  void copy_frames(ReplicaFrames& frames, FrameHasher& hasher) {
    const LogIndex last_index = manifest_.get_checkpoint_id().index;
    BackupChunk chunk;
    Bytes content;
    frames.read_frames({hasher.get_next_index(), last_index}, [&](const Frame& frame) {
      if (content.empty()) chunk.start = hasher.compute_frontier();
      hasher.add_frame(frame);
      ByteWriter(content).write_fields(frame.encoded.get_view());
      manifest_.ledger_time = frame.header.ledger_time;
      chunk.last_index = frame.header.get_last_id().index;
      if (content.size() < target_chunk_bytes && chunk.last_index < last_index) return;
      chunk.piece = compute_piece_id(content);
      if (!has_piece(chunk.piece)) store_.write_piece(chunk.piece, content);
      manifest_.chunks.push_back(chunk);
      content.clear();
    });
  }

  void copy_snapshot() {
    WorkerPool pool(upload_thread_count);
    visit_on_pool(pool, manifest_.snapshot_pieces, [&](const PieceId& piece) {
      if (has_piece(piece)) return;
      const Bytes content = read_file_range(*pinned_pieces_.take_file(get_piece_path(piece)), 0, piece.size);
      if (compute_piece_id(content) != piece)
        throw_error(ErrorCode::corrupt_data, "{} does not match its digest", get_piece_path(piece).string());
      store_.write_piece(piece, content);
    });
  }

  const BackupOptions& options_;
  BackupStore& store_;
  std::optional<BackupManifest>& previous_;
  const ServerConfig config_;
  const std::filesystem::path directory_;
  const ConfigurationHistory& history_;
  PinnedFiles pinned_pieces_;
  std::optional<StoredSnapshot> snapshot_;
  EntryId min_checkpoint_id_;
  BackupManifest manifest_;
};

}  // namespace

BackupManifest create_backup(const BackupOptions& options, BackupStore& store) {
  const ReplicaOptions replica = load_membership_config(options.replica_config_path).replica;
  if (!exists(replica.data_directory / "log"))
    throw_error(ErrorCode::not_found, "the data directory {} has no log", replica.data_directory.string());
  if (is_inside(store.get_location(), replica.data_directory) ||
      is_inside(store.get_location(), replica.signer_directory))
    throw_error(ErrorCode::invalid_argument, "{} is inside a directory of the replica", store.get_location());
  raise_file_limit();
  std::optional<BackupManifest> previous = read_previous_backup(store, replica.configuration_history.value());
  wait_for_certificate(replica.data_directory);
  const auto deadline = SteadyClock::now() + options.timeout;
  for (size_t attempt_count = 1;; ++attempt_count) {
    try {
      return BackupAttempt(options, store, previous).write_backup();
    } catch (const Error&) {
      if (attempt_count >= min_attempt_count && SteadyClock::now() >= deadline) throw;
    }
    std::this_thread::sleep_for(attempt_interval);
  }
}

}  // namespace lemark
