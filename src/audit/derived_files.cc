#include "audit/derived_files.h"

#include "audit/record_source.h"
#include "audit/segment_coverage.h"
#include "audit/segment_objects.h"
#include "common/codec.h"
#include "common/text.h"
#include "history/leaf_block.h"
#include "history/segment_store.h"
#include "snapshot/snapshot_store.h"

namespace lemark {
namespace {

Bytes read_verified_extent(const File& object, const Extent& extent) {
  if (uint64_t{extent.offset} + extent.size > object.get_size())
    throw_error(ErrorCode::corrupt_data, "the index ends before offset {}",
                uint64_t{extent.offset} + extent.size);
  Bytes content = read_file_range(object, extent.offset, extent.size);
  verify_extent(content, extent);
  return content;
}

void verify_whole_object(const File& object, const Extent& extent) {
  const uint64_t size = object.get_size();
  if (extent.offset != 0 || size != extent.size || compute_file_digest(object) != extent.digest)
    throw_error(ErrorCode::corrupt_data, "the {} bytes of the index do not match their digest", size);
}

void verify_segment_leaves(const SegmentManifest& manifest, const File& index_object) {
  verify_whole_object(index_object, manifest.index_object);
  for (const Extent& bucket : manifest.buckets) read_verified_extent(index_object, bucket);
  if (manifest.chunks.empty()) return;
  if (manifest.frames_object.offset != 0 ||
      manifest.frames_object.digest != compute_sha256({encode_fields(manifest.chunks)}))
    throw_error(ErrorCode::corrupt_data, "its chunks do not match the digest of its frames");
  const NodeReader read_stored_node = make_manifest_node_reader(manifest);
  MerkleTree tree(build_frontier(read_stored_node, manifest.range.first_index));
  TimeRange created_at;
  bool are_nodes_valid = std::ranges::is_sorted(manifest.nodes);
  for (const Extent& page : manifest.pages) {
    for (const BlockRecord& block :
         decode_value<std::vector<BlockRecord>>(read_verified_extent(index_object, page))) {
      const LeafList leaves = decode_leaf_block(read_verified_extent(index_object, block.extent));
      for (size_t offset = 0; offset < leaves.size(); ++offset) {
        tree.append_leaf_hash(hash_leaf(leaves.get_leaf(offset)));
        const Leaf leaf = parse_leaf(leaves.get_leaf(offset));
        if (const auto* transfer = std::get_if<TransferBody>(&leaf.body))
          created_at.add_time(transfer->fields.created_at);
      }
    }
    for (const auto& [level, position, hash] : manifest.nodes)
      are_nodes_valid &=
          level < 64 && (!tree.has_node(level, position) || tree.get_node(level, position) == hash);
    tree.prune_below(tree.get_size());
  }
  const Checkpoint& checkpoint = manifest.certificate.checkpoint;
  if (tree.get_size() != manifest.range.last_index + 1 || tree.get_size() > checkpoint.get_tree_size()) {
    throw_error(ErrorCode::corrupt_data, "its leaves end at index {}, expected {}", tree.get_size() - 1,
                std::min(manifest.range.last_index, checkpoint.id.index));
  }
  const NodeReader read_node = [&](unsigned level, uint64_t position) {
    if ((position + 1) << level <= tree.get_size()) return tree.get_node(level, position);
    if (position << level >= tree.get_size()) return read_stored_node(level, position);
    return hash_node(read_node(level - 1, 2 * position), read_node(level - 1, 2 * position + 1));
  };
  if (const Digest root = compute_root(read_node, checkpoint.get_tree_size()); root != checkpoint.root) {
    throw_error(ErrorCode::bad_signature, "Merkle proof yields root {}, expected {}", to_base64(root),
                to_base64(checkpoint.root));
  }
  if (!are_nodes_valid || encode_fields(created_at) != encode_fields(manifest.created_at) ||
      compute_root(read_stored_node, tree.get_size()) !=
          compute_root(tree.get_node_reader(), tree.get_size()))
    throw_error(ErrorCode::corrupt_data, "its tree nodes or its range of created_at do not match its leaves");
}

// Checks that the leaves hash to the root of the segment's certificate, which it does not verify.
void verify_segment(const SegmentFile& manifest_file) {
  FileSystem& file_system = get_posix_file_system();
  const SegmentManifest manifest = read_segment_manifest(manifest_file.path);
  if (manifest_file.range.first_index != manifest.range.first_index) {
    throw_error(ErrorCode::corrupt_data, "it describes the segment that starts at index {}",
                manifest.range.first_index);
  }
  const std::filesystem::path index_path = get_object_path(manifest_file.path, manifest, ObjectKind::index);
  if (file_system.has_path(index_path))
    verify_segment_leaves(manifest, *file_system.open_file(index_path, OpenMode::read_only));
}

// Every archived object is checked, also one that no manifest names or that the replay does not need.
void verify_object(const SegmentFile& file, ObjectKind kind) {
  if (kind == ObjectKind::manifest) verify_segment(file);
  if (is_archived_object(file.path) || kind == ObjectKind::frames) verify_object_digest(file.path, kind);
}

// For a segment whose certificate cannot be verified.
void compare_segment_with_frames(const SegmentManifest& manifest, const AuditedLedger& ledger,
                                 LedgerSource source) {
  const auto [first_index, last_index] = manifest.range;
  if (first_index <= ledger.start_index || last_index > ledger.last_index) return;
  const NodeReader read_stored_node = make_manifest_node_reader(manifest);
  MerkleTree tree(build_frontier(read_stored_node, first_index));
  source.start_id = ledger.terms.get_entry_id(first_index - 1);
  read_ledger_frames(source, last_index, [&](const SharedFrame& frame) {
    const LeafList leaves = build_frame_leaves(*frame);
    for (size_t offset = 0; offset < leaves.size(); ++offset)
      tree.append_leaf_hash(hash_leaf(leaves.get_leaf(offset)));
  });
  if (compute_root(tree.get_node_reader(), last_index + 1) != compute_root(read_stored_node, last_index + 1))
    throw_error(ErrorCode::corrupt_data, "its leaves are not those of entries {} to {}", first_index,
                last_index);
}

void add_certificate(AuditedLedger& ledger, const Checkpoint& checkpoint, ReplicaSet signers) {
  if (checkpoint.id.index < ledger.start_index || checkpoint.id.index > ledger.last_index ||
      ledger.try_add_certificate(checkpoint, signers))
    return;
  throw_error(ErrorCode::corrupt_data, "its certificate of {} is for another ledger",
              format_transaction_id(checkpoint.id));
}

// Whether governors have selected another side than that of an archived segment whose checkpoint `ledger`
// lacks.
bool is_on_discarded_side(const AuditedLedger& ledger, const SegmentFile& file,
                          const SegmentManifest& manifest, const Epoch& signer) {
  if (!is_archived_object(file.path) || !ledger.branch.has_recovered_from(signer)) return false;
  const bool has_resumed = ledger.resume_indexes.size() > signer.recoveries.size() &&
                           manifest.certificate.checkpoint.id.index > ledger.start_index;
  return has_resumed || ledger.branch.get_last_index_on_side(
                            get_object_path(file.path, manifest, ObjectKind::frames)) != UINT64_MAX;
}

void add_segment_certificate(AuditedLedger& ledger, const SegmentFile& file, const SegmentManifest& manifest,
                             const LedgerSource& source) {
  const ConfigurationHistory& history = *ledger.history;
  const Checkpoint& checkpoint = manifest.certificate.checkpoint;
  if (const Epoch* signer = source.branch.find_signing_epoch(manifest.certificate);
      signer != nullptr && !ledger.holds_checkpoint(checkpoint)) {
    if (!source.branch.get_epoch()->keeps_entry(*signer, checkpoint.id)) {
      const bool is_drill = signer->history.is_drill() && !history.is_drill();
      ledger.warnings.push_back(
          {fmt::format("the segment certified at {} {}", format_transaction_id(checkpoint.id),
                       is_drill ? "is from a recovery drill" : "was discarded by a recovery")});
      return;
    }
    if (is_on_discarded_side(ledger, file, manifest, *signer)) {
      if (signer->history.find_configuration(checkpoint.configuration_number) != nullptr)
        verify_commit_certificate(signer->history.get_certifying_configuration(checkpoint),
                                  manifest.certificate);
      ledger.warnings.push_back(
          {fmt::format("the segment certified at {} is of a fork's other side, and was "
                       "discarded by a recovery",
                       format_transaction_id(checkpoint.id))});
      return;
    }
    if (checkpoint.id.index > ledger.last_index && manifest.range.last_index > ledger.last_index) return;
  }
  // The certificate may be beyond the directory's frames, and so beyond its configurations.
  const bool is_verifiable = history.find_configuration(checkpoint.configuration_number) != nullptr;
  if (!is_verifiable) compare_segment_with_frames(manifest, ledger, source);
  add_certificate(ledger, checkpoint,
                  is_verifiable ? verify_commit_certificate(history.get_certifying_configuration(checkpoint),
                                                            manifest.certificate)
                                : 0);
}

void verify_piece(const std::filesystem::path& path) {
  const Digest digest = compute_file_piece_id(path).digest;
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

DerivedFileAudit::DerivedFileAudit(WorkerPool& pool, size_t task_count,
                                   const std::filesystem::path& directory, IndexRange range)
    : directory_(directory), snapshot_directory_(directory / "snapshots"), range_(range) {
  for (size_t task_number = 0; task_number < task_count; ++task_number) {
    segment_errors_.push_back(run_on_pool(pool, [=] {
      std::map<std::filesystem::path, std::string> errors;
      size_t file_number = 0;
      for (const ObjectKind kind : {ObjectKind::manifest, ObjectKind::index, ObjectKind::frames}) {
        SegmentFiles(directory, kind).visit_files(range, [&](const SegmentFile& file) {
          if (file_number++ % task_count != task_number) return;
          std::string error = describe_failure([&] { verify_object(file, kind); });
          if (!error.empty()) errors[file.path] = std::move(error);
        });
      }
      return errors;
    }));
  }
  if (!exists(snapshot_directory_ / "pieces")) return;
  for (const std::string& name : get_posix_file_system().list_directory(snapshot_directory_ / "pieces")) {
    const std::filesystem::path path = snapshot_directory_ / "pieces" / name;
    if (is_piece_name(name)) piece_checks_.push_back(run_on_pool(pool, [path] { verify_piece(path); }));
  }
}

void DerivedFileAudit::finish_audit(const AuditContext& context, AuditedLedger& ledger) {
  if (exists(snapshot_directory_ / "pieces") || exists(snapshot_directory_ / "certified")) {
    record_problem(ledger, snapshot_directory_, [&] { audit_snapshot(context.genesis, ledger); });
  }
  std::map<std::filesystem::path, std::string> errors;
  for (auto& task_errors : segment_errors_) errors.merge(task_errors.get());
  for (const auto& [path, error] : errors)
    ledger.problems.push_back({fmt::format("{}: {}", path.string(), error)});
  SegmentFiles(directory_, ObjectKind::manifest).visit_files(range_, [&](const SegmentFile& file) {
    if (errors.contains(file.path)) return;
    record_problem(ledger, file.path, [&] {
      // A table of the reference tree has no certificate.
      const SegmentManifest manifest = read_segment_manifest(file.path);
      if (!manifest.chunks.empty() && manifest.range.last_index >= range_.first_index)
        add_segment_certificate(ledger, file, manifest, {directory_, context.archives, ledger.branch});
    });
  });
  check_segment_coverage(directory_, range_, context.archives, ledger);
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
  if (range_.contains_index(checkpoint.id.index) && !ledger.holds_checkpoint(checkpoint)) {
    ledger.problems.push_back({fmt::format("the frames end at index {}, before the snapshot at {}",
                                           ledger.last_index, format_transaction_id(checkpoint.id)),
                               ledger.last_index + 1});
  }
}

}  // namespace lemark
