#include "tools/audit/derived_files.h"

#include "common/codec.h"
#include "common/text.h"
#include "history/leaf_block.h"
#include "history/segment_store.h"
#include "snapshot/snapshot_store.h"
#include "tools/audit/record_source.h"

namespace lemark {
namespace {

ByteView read_verified_extent(const Bytes& object, const Extent& extent) {
  const ByteView content = slice_extent(object, extent);
  verify_extent(content, extent);
  return content;
}

// A local object has its manifest's stem, and an archived one is named by its digest.
std::filesystem::path get_index_path(std::filesystem::path manifest_path, const SegmentManifest& manifest) {
  if (manifest_path.stem().string().find('-') == std::string::npos) {
    return manifest_path.replace_extension(get_object_extension(ObjectKind::index));
  }
  return manifest_path.parent_path().parent_path() /
         format_object_name(manifest.range, ObjectKind::index, manifest.index_object.digest);
}

void verify_segment_leaves(const SegmentManifest& manifest, const Bytes& index_object) {
  verify_extent(index_object, manifest.index_object);
  if (manifest.chunks.empty()) return;
  std::vector<Digest> leaf_hashes;
  for (const Extent& page : manifest.pages) {
    for (const BlockRecord& block :
         decode_value<std::vector<BlockRecord>>(read_verified_extent(index_object, page))) {
      const LeafList leaves = decode_leaf_block(read_verified_extent(index_object, block.extent));
      for (size_t offset = 0; offset < leaves.size(); ++offset)
        leaf_hashes.push_back(hash_leaf(leaves.get_leaf(offset)));
    }
  }
  const NodeReader read_node = [&](unsigned level, uint64_t position) {
    const Digest* node = find_tree_node(manifest.nodes, level, position);
    if (node == nullptr)
      throw_error(ErrorCode::corrupt_data, "node {} of level {} is missing", position, level);
    return *node;
  };
  const auto [first_index, last_index] = manifest.range;
  const Checkpoint& checkpoint = manifest.certificate.checkpoint;
  verify_range(
      leaf_hashes, first_index, checkpoint.get_tree_size(),
      build_range_proof(read_node, first_index, last_index + 1 - first_index, checkpoint.get_tree_size()),
      checkpoint.root);
}

// Returns the unverified certificate to whose root the segment's leaves hash.
std::optional<CommitCertificate> verify_segment(const std::filesystem::path& manifest_path) {
  FileSystem& file_system = get_posix_file_system();
  const SegmentManifest manifest = parse_segment_manifest(read_file(file_system, manifest_path));
  if (parse_first_index(manifest_path) != manifest.range.first_index) {
    throw_error(ErrorCode::corrupt_data, "it describes the segment that starts at index {}",
                manifest.range.first_index);
  }
  const std::filesystem::path index_path = get_index_path(manifest_path, manifest);
  if (file_system.has_path(index_path)) verify_segment_leaves(manifest, read_file(file_system, index_path));
  if (manifest.chunks.empty()) return std::nullopt;
  return manifest.certificate;
}

void add_certificate(AuditedLedger& ledger, const Checkpoint& checkpoint, ReplicaSet signers) {
  if (checkpoint.id.index > ledger.last_index || ledger.try_add_certificate(checkpoint, signers)) return;
  throw_error(ErrorCode::corrupt_data, "its certificate of {} is for another ledger",
              format_transaction_id(checkpoint.id));
}

// A recovery reuses the numbers of discarded configurations, but skips their terms.
bool is_discarded_checkpoint(const AuditedLedger& ledger, const Checkpoint& checkpoint) {
  if (ledger.holds_checkpoint(checkpoint)) return false;
  const auto has_skipped_term = [&](const Recovery& recovery) {
    return is_discarded(checkpoint.id, recovery.resume_id) &&
           checkpoint.id.term <= recovery.get_base_term() &&
           recovery.get_base_term() < ledger.get_last_checkpoint().id.term;
  };
  return find_discarding_recovery(*ledger.history, checkpoint) ||
         std::ranges::any_of(list_recoveries(*ledger.history), has_skipped_term);
}

void add_segment_certificate(AuditedLedger& ledger, const CommitCertificate& certificate) {
  const ConfigurationHistory& history = *ledger.history;
  const Checkpoint& checkpoint = certificate.checkpoint;
  if (is_discarded_checkpoint(ledger, checkpoint)) {
    ledger.warnings.push_back({fmt::format("the segment certified at {} was discarded by a recovery",
                                           format_transaction_id(checkpoint.id))});
    return;
  }
  // The certificate may be beyond the directory's frames, and so beyond its configurations.
  const bool is_verifiable = history.find_configuration(checkpoint.configuration_number) != nullptr;
  add_certificate(
      ledger, checkpoint,
      is_verifiable ? verify_commit_certificate(history.get_certifying_configuration(checkpoint), certificate)
                    : 0);
}

void verify_piece(const std::filesystem::path& path) {
  const Digest digest = compute_piece_id(read_file(get_posix_file_system(), path)).digest;
  if (to_hex(digest) != path.filename()) {
    throw_error(ErrorCode::corrupt_data, "piece {} does not match its digest", path.filename().string());
  }
}

void record_problem(AuditedLedger& ledger, const std::filesystem::path& path,
                    const std::function<void()>& check) {
  try {
    check();
  } catch (const Error& error) {
    ledger.problems.push_back({fmt::format("{}: {}", path.string(), error.what())});
  }
}

}  // namespace

DerivedFileAudit::DerivedFileAudit(WorkerPool& pool, const std::filesystem::path& directory)
    : snapshot_directory_(directory / "snapshots") {
  for (const std::filesystem::path& path :
       list_files(directory, get_object_extension(ObjectKind::manifest))) {
    segment_certificates_[path] = run_on_pool(pool, [path] { return verify_segment(path); });
  }
  if (!exists(snapshot_directory_ / "pieces")) return;
  for (const std::filesystem::path& path : list_files(snapshot_directory_ / "pieces", "")) {
    piece_checks_.push_back(run_on_pool(pool, [path] { verify_piece(path); }));
  }
}

void DerivedFileAudit::finish_audit(const Configuration& genesis, AuditedLedger& ledger) {
  if (exists(snapshot_directory_ / "pieces")) {
    record_problem(ledger, snapshot_directory_, [&] { audit_snapshot(genesis, ledger); });
  }
  for (auto& entry : segment_certificates_) {
    record_problem(ledger, entry.first, [&] {
      if (const auto certificate = entry.second.get()) add_segment_certificate(ledger, *certificate);
    });
  }
}

void DerivedFileAudit::audit_snapshot(const Configuration& genesis, AuditedLedger& ledger) {
  for (std::future<void>& check : piece_checks_) check.get();
  SnapshotStore store(get_posix_file_system(), snapshot_directory_);
  const std::optional<CertifiedSnapshot> certified = store.read_certified(genesis);
  if (!certified) return;
  if (const auto missing = store.list_missing_pieces(*certified->snapshot); !missing.empty()) {
    throw_error(ErrorCode::corrupt_data, "piece {} is missing", to_hex(missing.front().digest));
  }
  add_certificate(ledger, certified->proof.certificate.checkpoint, 0);
  const Checkpoint& checkpoint = certified->snapshot->manifest.log.checkpoint;
  if (!ledger.holds_checkpoint(checkpoint)) {
    ledger.problems.push_back({fmt::format("the frames end at index {}, before the snapshot at {}",
                                           ledger.last_index, format_transaction_id(checkpoint.id)),
                               ledger.last_index + 1});
  }
}

}  // namespace lemark
