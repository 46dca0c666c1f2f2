#include "tools/recovery/unarchived_history.h"

#include <deque>

#include "history/certified_catalog.h"
#include "history/ledger_match.h"
#include "ledger/hashed_leaves.h"
#include "tools/audit/segment_files.h"

namespace lemark {
namespace {

// Only hashing shows that a manifest is false, and then the copy starts a segment earlier.
constexpr size_t max_start_count = 4;
constexpr size_t max_hashing_frame_count = 128;

// Returns the unverified frontier at the end of the segment. Throws an Error if the segment lacks its frames,
// or its certificate is not for an entry of `terms`.
MerkleFrontier read_end_frontier(const SegmentFile& manifest_file, const TermRuns& terms,
                                 const ConfigurationHistory& configurations) {
  const SegmentManifest manifest = read_segment_manifest(manifest_file.path);
  const Checkpoint& checkpoint = manifest.certificate.checkpoint;
  const auto frames = get_posix_file_system().open_file(
      get_object_path(manifest_file.path, manifest, ObjectKind::frames), OpenMode::read_only);
  if (manifest.range != manifest_file.range || frames->get_size() != manifest.frames_object.size ||
      !terms.holds_entry(checkpoint.id)) {
    throw_error(ErrorCode::corrupt_data, "{} is not part of the salvaged ledger",
                manifest_file.path.string());
  }
  verify_commit_certificate(configurations.get_certifying_configuration(checkpoint), manifest.certificate);
  return build_frontier(make_manifest_node_reader(manifest), manifest.range.last_index + 1);
}

// Follows the archived segments of `range`, from the one that holds its first entry to their first gap.
// Returns the frontiers at the ends of the last ones, the latest first.
std::deque<MerkleFrontier> list_archived_ends(const AuditContext& context, const TermRuns& terms,
                                              const ConfigurationHistory& configurations, IndexRange range) {
  std::multimap<LogIndex, SegmentFile> files;
  for (const std::filesystem::path& source : context.archives) {
    if (exists(source / "log")) continue;
    SegmentFiles(source, ObjectKind::manifest).visit_files(range, [&](const SegmentFile& file) {
      if (file.range.last_index <= range.last_index) files.emplace(file.range.first_index, file);
    });
  }
  std::deque<MerkleFrontier> ends{{1, {compute_genesis_leaf_hash(context.genesis)}}};
  for (const auto& entry : files) {
    if (!entry.second.range.contains_index(std::max(range.first_index, ends.front().tree_size))) continue;
    describe_failure([&] { ends.push_front(read_end_frontier(entry.second, terms, configurations)); });
    if (ends.size() > max_start_count) ends.pop_back();
  }
  return ends;
}

void verify_frames(WorkerPool& pool, const LedgerSource& source, const MerkleFrontier& start,
                   const Checkpoint& end) {
  MerkleTree tree(start);
  std::deque<std::future<SharedHashedLeaves>> frames;
  const auto append_oldest_frame = [&] {
    const SharedHashedLeaves leaves = frames.front().get();
    frames.pop_front();
    if (!leaves) throw_error(ErrorCode::corrupt_data, "the frame at index {} is malformed", tree.get_size());
    tree.prune_below(tree.get_size());
    tree.append_range(leaves->nodes);
  };
  read_ledger_frames(source, end.id.index, [&](const SharedFrame& frame) {
    if (frames.size() == max_hashing_frame_count) append_oldest_frame();
    frames.push_back(run_on_pool(
        pool, [frame] { return hash_stated_leaves(*frame, decompress_batches(frame->batches)); }));
  });
  while (!frames.empty()) append_oldest_frame();
  if (compute_root(tree.get_node_reader(), tree.get_size()) != end.root) {
    throw_error(ErrorCode::corrupt_data, "entries {} to {} of {} do not hash to the snapshot's root",
                start.tree_size, end.id.index, source.directory.string());
  }
}

}  // namespace

LedgerSource find_unarchived_history(const AuditContext& context, const StoredSnapshot& snapshot,
                                     const std::filesystem::path& owner) {
  // No surviving log could fill an earlier gap, so the older subdirectories of the archives are not listed.
  const std::vector<LogIndex> log_indexes = list_log_indexes(owner);
  const LogIndex log_index =
      std::min(snapshot.id.last_id.index, log_indexes.empty() ? UINT64_MAX : log_indexes.front());
  const LogIndex first_index =
      std::max(log_index, archive_directory_entry_count + 1) - archive_directory_entry_count;
  std::string first_error;
  for (const MerkleFrontier& start :
       list_archived_ends(context, snapshot.manifest.log.terms, snapshot.get_configurations(),
                          {first_index, snapshot.id.last_id.index})) {
    for (const std::filesystem::path& directory : context.archives) {
      LedgerSource source{directory, context.archives, list_recoveries(snapshot.get_configurations()),
                          snapshot.manifest.log.terms.get_entry_id(start.tree_size - 1)};
      if (source.recoveries.size() < context.known_recoveries.size())
        source.recoveries = context.known_recoveries;
      const std::string error =
          describe_failure([&] { verify_frames(context.pool, source, start, snapshot.get_checkpoint()); });
      if (error.empty()) return source;
      if (first_error.empty()) first_error = error;
    }
  }
  throw_error(ErrorCode::corrupt_data, "the sources lack entries before it: {}", first_error);
}

Bytes select_certified_catalog(const AuditContext& context,
                               const std::vector<std::filesystem::path>& directories,
                               const AuditedLedger& ledger, LogIndex first_copied_index) {
  Bytes selected;
  CatalogVersion selected_version{};
  const auto try_catalog = [&](const std::filesystem::path& path) {
    Bytes encoded = read_file(get_posix_file_system(), path);
    const CertifiedCatalog catalog = parse_certified_catalog(encoded);
    verify_certified_catalog(*ledger.history, catalog);
    const CatalogVersion version = catalog.root.compute_version();
    const EntryId id = catalog.root.checkpoint.id;
    if (version <= selected_version || id.index > ledger.last_index || !ledger.terms.holds_entry(id)) return;
    const auto ends =
        list_archived_ends(context, ledger.terms, *ledger.history, {first_copied_index, version.last_index});
    if (std::max(first_copied_index, ends.front().tree_size) <= version.last_index) return;
    selected = std::move(encoded);
    selected_version = version;
  };
  for (const std::filesystem::path& directory : directories)
    describe_failure([&] { try_catalog(directory / "history" / certified_catalog_file_name); });
  return selected;
}

}  // namespace lemark
