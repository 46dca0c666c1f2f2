#include "snapshot/snapshot_store.h"

#include "common/codec.h"
#include "io/unreadable_blocks.h"
#include "receipt/recovery.h"

namespace lemark {
namespace {

constexpr uint8_t certified_file_version = 1;
constexpr std::string_view certified_file_name = "certified";

// Unused pieces stay until they may be this fraction of all pieces.
constexpr size_t unused_piece_divisor = 256;

class SnapshotReferences final : public StoredReferences {
 public:
  SnapshotReferences(SharedSnapshot snapshot, RunTree runs, KeyLevels keys)
      : snapshot_(std::move(snapshot)), runs_(std::move(runs)), keys_(std::move(keys)) {}

  std::vector<ReferenceRecord> find_records(std::span<const RecordKey> keys) const override {
    return runs_.find_records(keys);
  }
  std::vector<PermanentKey> find_keys(KeySet set, std::span<const PermanentKey> keys) const override {
    return keys_.find_keys(set, keys);
  }
  void scrub_memory(uint64_t step_number) const override { runs_.scrub_memory(step_number); }

 private:
  SharedSnapshot snapshot_;  // Keeps the pieces from deletion.
  RunTree runs_;
  KeyLevels keys_;
};

// The duplicate window can have the only copy of a lost entry's key, so it drops nothing until the key import
// has passed every lost range.
Timestamp compute_record_horizon(const LedgerSummary& summary) {
  const KeyImportProgress& progress = summary.key_import;
  if (progress.is_complete()) return summary.time.get_final_horizon();
  for (const Recovery& recovery : list_recoveries(summary.configuration_state.history)) {
    for (const LostRange& range : recovery.lost_ranges) {
      if (range.last_index > progress.imported_index && range.first_index <= progress.target_index) return 0;
    }
  }
  return summary.time.get_final_horizon();
}

// Changes no file, unlike PieceStore::read_piece.
Bytes read_saved_manifest(FileSystem& file_system, const std::filesystem::path& directory) {
  const PieceId id = read_snapshot_proof(file_system, directory).parse_attestation().snapshot.manifest;
  Bytes encoded =
      PieceStore(file_system, directory / "pieces").read_range(id, 0, std::min(id.size, max_manifest_bytes));
  if (compute_piece_id(encoded) != id) {
    throw_error(ErrorCode::corrupt_data, "the manifest in {} does not match its digest", directory.string());
  }
  return encoded;
}

}  // namespace

SnapshotProof read_snapshot_proof(FileSystem& file_system, const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / certified_file_name;
  const Bytes content = read_file_around_damage(file_system, path);
  ByteReader reader(content);
  if (const auto version = reader.read_value<uint8_t>(); version != certified_file_version) {
    throw_error(ErrorCode::corrupt_data, "{} has version {}, expected {}", path.string(), version,
                certified_file_version);
  }
  return decode_value<SnapshotProof>(reader.get_remaining());
}

Configuration read_snapshot_genesis(FileSystem& file_system, const std::filesystem::path& directory) {
  return parse_manifest(read_saved_manifest(file_system, directory))
      .summary.configuration_state.history.get_genesis();
}

void reject_later_snapshot_format(FileSystem& file_system, const std::filesystem::path& directory) {
  const auto read_version = [](const std::function<Bytes()>& read_content) {
    const auto content = capture_error(read_content);
    const auto* bytes = std::get_if<Bytes>(&content);
    return bytes == nullptr || bytes->empty() ? 0 : bytes->front();
  };
  const int file_version =
      read_version([&] { return read_file(file_system, directory / certified_file_name); });
  const int manifest_version = read_version([&] { return read_saved_manifest(file_system, directory); });
  // `certified` has no checksum. No flipped bit yields the next version, and any other value may be damage.
  if (file_version != certified_file_version + 1 && manifest_version <= max_manifest_version) return;
  throw_error(ErrorCode::invalid_argument,
              "{} holds a snapshot of a later format version; nothing was changed: install a later lemarkd",
              directory.string());
}

SnapshotStore::SnapshotStore(FileSystem& file_system, std::filesystem::path directory)
    : file_system_(file_system),
      directory_(std::move(directory)),
      pieces_(file_system, directory_ / "pieces") {
  file_system.create_directories(directory_ / "pieces");
}

SharedSnapshot SnapshotStore::register_snapshot(const SnapshotId& id, Manifest manifest) {
  auto snapshot = std::make_shared<const Snapshot>(Snapshot{id, std::move(manifest)});
  snapshots_.push_back(snapshot);
  return snapshot;
}

CertifiedSnapshot SnapshotStore::register_certified(const SnapshotProof& proof, Manifest manifest) {
  return {register_snapshot(proof.parse_attestation().snapshot, std::move(manifest)), proof};
}

BuiltSnapshot SnapshotStore::build_snapshot(LogSummary log, const LedgerDelta& delta) {
  delta.verify_checksums();
  const LedgerSummary& summary = delta.summary;
  RunTree runs = builder_state_.runs;
  runs.add_table(pieces_, *delta.tables.references, compute_record_horizon(summary));
  KeyLevels keys = builder_state_.keys;
  keys.add_keys(pieces_, delta.tables.list_keys());
  builder_state_.runs = std::move(runs);
  builder_state_.keys = std::move(keys);
  Manifest manifest{std::move(log), summary, builder_state_.accounts.apply_delta(pieces_, delta),
                    builder_state_.runs.get_descriptor()};
  const Snapshot* previous = builder_state_.snapshot.get();
  manifest.keys = write_key_directory(pieces_, builder_state_.keys,
                                      previous != nullptr ? previous->manifest.keys : KeyDirectory());
  LEMARK_CHECK(manifest.keys.pieces.empty() || summary.manifest_version >= permanent_keys_manifest_version,
               "a manifest of version {} cannot hold permanent keys", summary.manifest_version);
  if (summary.manifest_version >= permanent_keys_manifest_version)
    manifest.table_pieces = builder_state_.tables.apply_delta(pieces_, delta.tables);
  if (summary.manifest_version > 1) {
    if (previous != nullptr) manifest.link_pieces = previous->manifest.link_pieces;
    const ConfigurationState& state = summary.configuration_state;
    if (manifest.link_pieces.empty() || previous == nullptr ||
        previous->id.configuration_number != state.configuration.number)
      manifest.link_pieces = write_link_pieces(pieces_, state.history, manifest.link_pieces);
  }
  const SnapshotId id{summary.last_id, summary.configuration_state.configuration.number,
                      pieces_.write_piece(encode_manifest(manifest))};
  builder_state_.snapshot = register_snapshot(id, std::move(manifest));
  return {builder_state_.snapshot, std::make_shared<SnapshotReferences>(
                                       builder_state_.snapshot, builder_state_.runs, builder_state_.keys)};
}

CertifiedSnapshot SnapshotStore::add_manifest(const ConfigurationHistory& known, const SnapshotProof& proof,
                                              ByteView encoded_manifest) {
  CertifiedSnapshot certified = register_certified(proof, verify_manifest(known, proof, encoded_manifest));
  pieces_.write_piece(certified.snapshot->id.manifest, encoded_manifest);
  return certified;
}

CertifiedSnapshot SnapshotStore::load_key_directory(const CertifiedSnapshot& certified) {
  Manifest manifest = certified.snapshot->manifest;
  manifest.keys.load_runs(create_piece_reader());
  return register_certified(certified.proof, std::move(manifest));
}

std::vector<PieceId> SnapshotStore::list_missing_pieces(const Snapshot& snapshot) const {
  return pieces_.list_missing_pieces(snapshot.manifest.list_pieces());
}

void SnapshotStore::require_all_pieces(const Snapshot& snapshot) const {
  if (const size_t count = list_missing_pieces(snapshot).size(); count > 0) {
    throw_error(ErrorCode::not_found, "snapshot at index {} lacks {} pieces", snapshot.id.last_id.index,
                count);
  }
}

LoadedSnapshot SnapshotStore::load_snapshot(const SharedSnapshot& snapshot, uint64_t hash_seed,
                                            const ParallelLoop& run_loop) const {
  require_all_pieces(*snapshot);
  return load_resident_state(snapshot, hash_seed, run_loop);
}

LoadedSnapshot SnapshotStore::load_resident_state(const SharedSnapshot& snapshot, uint64_t hash_seed,
                                                  const ParallelLoop& run_loop) const {
  Manifest manifest = snapshot->manifest;
  LEMARK_CHECK(manifest.keys.is_loaded(), "the key directory of the snapshot at index {} is not loaded",
               snapshot->id.last_id.index);
  load_links(manifest, snapshot->manifest.summary.configuration_state.history, create_piece_reader());
  // Loading every filter can take longer than the interval between snapshots.
  RunTree runs(pieces_, manifest.references, builder_state_.runs.list_runs());
  KeyLevels keys(pieces_, *manifest.keys.runs, manifest.keys.cursors, builder_state_.keys.list_runs());
  Ledger ledger(manifest.summary, std::make_shared<SnapshotReferences>(snapshot, runs, keys), hash_seed);
  AccountImage accounts;
  TableImage tables;
  std::vector<PieceId> segment_pieces;
  for (const TablePiece& piece : manifest.table_pieces) {
    if (piece.is_sealed_segment()) segment_pieces.push_back(piece.id);
  }
  // The sealed segments can be most of the state, and each has its own index.
  std::vector<RecordTable<RecentUse>> segments(segment_pieces.size(), RecordTable<RecentUse>(hash_seed));
  run_loop(1 + segments.size(), [&](size_t index) {
    if (index > 0) {
      segments[index - 1] = decode_sealed_segment(pieces_.read_piece(segment_pieces[index - 1]), hash_seed);
      return;
    }
    accounts = AccountImage(pieces_, manifest.account_groups, ledger);
    tables = TableImage(pieces_, manifest.table_pieces,
                        [&](ByteView piece) { ledger.restore_table_piece(piece); });
  });
  for (RecordTable<RecentUse>& segment : segments) ledger.restore_sealed_segment(std::move(segment));
  ledger.finish_restore();
  return {std::move(ledger),
          {snapshot, std::move(accounts), std::move(runs), std::move(keys), std::move(tables)}};
}

void SnapshotStore::save_certified(const CertifiedSnapshot& certified) {
  if (last_saved_ && last_saved_->id.last_id > certified.snapshot->id.last_id) return;
  pieces_.sync_names();
  replace_file(file_system_, directory_ / certified_file_name,
               encode_fields(certified_file_version, certified.proof));
  last_saved_ = certified.snapshot;
}

std::optional<CertifiedSnapshot> SnapshotStore::read_certified(const ConfigurationHistory& known) {
  if (!file_system_.has_path(directory_ / certified_file_name)) return std::nullopt;
  const SnapshotProof proof = read_snapshot_proof(file_system_, directory_);
  const Bytes encoded_manifest = pieces_.read_piece(proof.parse_attestation().snapshot.manifest);
  CertifiedSnapshot certified =
      register_certified(proof, verify_manifest(known, proof, encoded_manifest, create_piece_reader()));
  last_saved_ = certified.snapshot;
  return certified;
}

void SnapshotStore::remove_unused_pieces() {
  std::erase_if(snapshots_, [](const auto& snapshot) { return snapshot.expired(); });
  std::set<PieceId> used_pieces;
  for (const auto& weak_snapshot : snapshots_) {
    if (const SharedSnapshot snapshot = weak_snapshot.lock()) {
      used_pieces.insert(snapshot->id.manifest);
      snapshot->manifest.visit_pieces([&](const PieceId& id) { used_pieces.insert(id); });
    }
  }
  pieces_.remove_other_pieces(used_pieces);
  next_removal_write_count_ = pieces_.get_write_count() + used_pieces.size() / unused_piece_divisor;
}

}  // namespace lemark
