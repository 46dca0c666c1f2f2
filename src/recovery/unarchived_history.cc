#include "recovery/unarchived_history.h"

#include <deque>
#include <set>

#include "audit/segment_objects.h"
#include "audit/snapshot_directory.h"
#include "history/certified_catalog.h"
#include "history/ledger_match.h"
#include "ledger/hashed_leaves.h"
#include "recovery/anchor_search.h"

namespace lemark {
namespace {

// Only hashing shows that a manifest is false, and then the copy starts a segment earlier.
constexpr size_t max_start_count = 4;
constexpr size_t max_frontier_attempt_count = 16;
constexpr size_t max_hashing_frame_count = 128;

// Throws an Error unless the manifest is intact, and has a valid certificate for an entry of `terms`.
SegmentManifest read_certified_manifest(const SegmentFile& file, const TermRuns& terms,
                                        const ConfigurationHistory& configurations) {
  verify_object_digest(file.path, ObjectKind::manifest);
  SegmentManifest manifest = read_segment_manifest(file.path);
  const Checkpoint& checkpoint = manifest.certificate.checkpoint;
  if (manifest.range != file.range || !terms.holds_entry(checkpoint.id))
    throw_error(ErrorCode::corrupt_data, "{} is not part of the salvaged ledger", file.path.string());
  verify_commit_certificate(configurations.get_certifying_configuration(checkpoint), manifest.certificate);
  return manifest;
}

// Consecutive intact segments.
struct ArchivedRun {
  std::optional<IndexRange> preceding_gap;
  std::deque<MerkleFrontier> ends;      // Unverified, of its last segments, the latest first.
  std::optional<SegmentAnchor> anchor;  // Of its last segment.
};

// Follows the archived segments of `range`, from the one that holds its first entry. The first run has no
// gap.
std::vector<ArchivedRun> list_archived_runs(const AuditContext& context, const TermRuns& terms,
                                            const ConfigurationHistory& configurations, IndexRange range) {
  std::multimap<LogIndex, SegmentFile> files;
  for (const std::filesystem::path& source : context.archives) {
    if (exists(source / "log")) continue;
    SegmentFiles(source, ObjectKind::manifest).visit_files(range, [&](const SegmentFile& file) {
      if (file.range.last_index <= range.last_index) files.emplace(file.range.first_index, file);
    });
  }
  std::vector<ArchivedRun> runs{{.ends = {{1, {compute_genesis_leaf_hash(context.genesis)}}}}};
  const auto get_next_index = [&] { return std::max(range.first_index, runs.back().ends.front().tree_size); };
  // The end of a segment with a damaged object. It starts a run unless an intact segment replaces that one.
  std::optional<MerkleFrontier> damaged_end;
  const auto start_run = [&](MerkleFrontier start) {
    if (start.tree_size > get_next_index())
      runs.push_back({IndexRange{get_next_index(), start.tree_size - 1}, {std::move(start)}});
  };
  const auto add_segment = [&](const SegmentFile& file) {
    const SegmentManifest manifest = read_certified_manifest(file, terms, configurations);
    // The two sides of a fork can have the same terms.
    if (context.branch.get_last_index_on_side(get_object_path(file.path, manifest, ObjectKind::frames)) !=
        UINT64_MAX)
      return;
    const NodeReader read_node = make_manifest_node_reader(manifest);
    damaged_end = build_frontier(read_node, file.range.last_index + 1);
    for (const ObjectKind kind : {ObjectKind::frames, ObjectKind::index})
      verify_object_digest(get_object_path(file.path, manifest, kind), kind);
    SegmentAnchor anchor = extract_anchor(manifest);
    start_run(build_frontier(read_node, file.range.first_index));
    runs.back().anchor = std::move(anchor);
    std::deque<MerkleFrontier>& ends = runs.back().ends;
    ends.push_front(*std::exchange(damaged_end, std::nullopt));
    if (ends.size() > max_start_count) ends.pop_back();
  };
  for (const auto& entry : files) {
    if (entry.second.range.last_index >= get_next_index())
      describe_failure([&] { add_segment(entry.second); });
  }
  if (damaged_end) start_run(*damaged_end);
  return runs;
}

// The first indexes of the data directories' log files and frames objects.
std::set<LogIndex> list_local_start_indexes(const AuditContext& context) {
  std::set<LogIndex> indexes;
  for (const std::filesystem::path& source : context.archives) {
    if (!exists(source / "log")) continue;
    for (const StoredLogFile& file : list_stored_log_files(source)) indexes.insert(file.first_index);
    SegmentFiles(source, ObjectKind::frames).visit_files({1, UINT64_MAX}, [&](const SegmentFile& file) {
      indexes.insert(file.range.first_index);
    });
  }
  return indexes;
}

// No surviving disk could fill an earlier gap, so the older subdirectories of the archives are not read.
LogIndex find_first_checked_index(const std::set<LogIndex>& local_start_indexes, LogIndex snapshot_index) {
  const LogIndex index =
      local_start_indexes.empty() ? snapshot_index : std::min(snapshot_index, *local_start_indexes.begin());
  return std::max(index, archive_directory_entry_count + 1) - archive_directory_entry_count;
}

// Makes `source` start at `first_index`, if a directory has the frames of the snapshot's terms from there to
// the snapshot. Without the frontier at that index, only their checksums are verified.
bool try_select_start(const StoredSnapshot& snapshot, LogIndex first_index, LedgerSource& source) {
  const TermRuns& terms = snapshot.manifest.log.terms;
  LedgerSource candidate = source;
  candidate.start_id = terms.get_entry_id(first_index - 1);
  const auto read_frames = [&] {
    read_ledger_frames(candidate, snapshot.id.last_id.index, [&](const SharedFrame& frame) {
      if (!terms.holds_entry(frame->header.get_last_id()))
        throw_error(ErrorCode::corrupt_data, "frame {} is of another branch", frame->header.first_index);
    });
  };
  for (const std::filesystem::path& directory : source.archives) {
    candidate.directory = directory;
    if (!describe_failure(read_frames).empty()) continue;
    source = candidate;
    return true;
  }
  return false;
}

void verify_frames(WorkerPool& pool, const UnarchivedHistory& history, const MerkleFrontier& start,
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
  history.read_frames(end.id.index, [&](const SharedFrame& frame) {
    if (frame->header.get_last_id().index < start.tree_size) return;
    if (frame->header.first_index < start.tree_size)
      throw_error(ErrorCode::corrupt_data, "no frame starts at index {}", start.tree_size);
    if (frames.size() == max_hashing_frame_count) append_oldest_frame();
    frames.push_back(run_on_pool(
        pool, [frame] { return hash_stated_leaves(*frame, decompress_batches(frame->batches)); }));
  });
  while (!frames.empty()) append_oldest_frame();
  if (compute_root(tree.get_node_reader(), tree.get_size()) != end.root) {
    throw_error(ErrorCode::corrupt_data, "entries {} to {} of {} do not hash to the snapshot's root",
                start.tree_size, end.id.index, history.source.directory.string());
  }
}

// Returns the manifests that have a frontier at an index of `range`, by that index, except those whose
// certificate `configurations` refutes.
std::multimap<LogIndex, std::filesystem::path> list_frontier_manifests(
    const AuditContext& context, const ConfigurationHistory& configurations, IndexRange range) {
  std::multimap<LogIndex, std::filesystem::path> paths;
  const auto add_manifest = [&](const SegmentFile& file) {
    const SegmentManifest manifest = read_segment_manifest(file.path);
    // A rebuilt segment has the certificate of its successor, which may follow a change of configuration.
    const Checkpoint& checkpoint = manifest.certificate.checkpoint;
    if (checkpoint.configuration_number <= configurations.get_latest().number) {
      verify_commit_certificate(configurations.get_certifying_configuration(checkpoint),
                                manifest.certificate);
    }
    for (const LogIndex index : {manifest.range.first_index, manifest.range.last_index + 1}) {
      // The segment that starts at `index` comes first, since a replica replaces its manifest.
      if (range.contains_index(index)) paths.emplace_hint(paths.lower_bound(index), index, file.path);
    }
  };
  for (const std::filesystem::path& source : context.archives) {
    SegmentFiles(source, ObjectKind::manifest)
        .visit_files({range.first_index - 1, range.last_index},
                     [&](const SegmentFile& file) { describe_failure([&] { add_manifest(file); }); });
  }
  return paths;
}

// A replica rebuilds its history by hashing the copied frames forwards from a frontier, and a log has none.
// Selects the earliest one after the lost ranges from which those frames hash to the root of `snapshot`.
void select_frontier_manifest(const AuditContext& context, const StoredSnapshot& snapshot,
                              UnarchivedHistory& history) {
  const std::vector<IndexRange> lost_ranges = history.list_lost_ranges();
  if (lost_ranges.empty()) return;
  history.first_provable_index = lost_ranges.back().last_index + 1;
  const std::vector<IndexRange> archived_ranges = history.list_archived_ranges();
  if (!archived_ranges.empty() && archived_ranges.back().last_index >= history.first_provable_index) return;

  const IndexRange range{history.first_provable_index, snapshot.id.last_id.index};
  history.first_provable_index = range.last_index + 1;
  const auto try_manifest = [&](LogIndex index, const std::filesystem::path& path) {
    SegmentManifest manifest = read_segment_manifest(path);
    const MerkleFrontier frontier = build_frontier(make_manifest_node_reader(manifest), index);
    verify_frames(context.pool, history, frontier, snapshot.get_checkpoint());
    history.first_provable_index = index;
    history.frontier_manifests = {std::move(manifest)};
    history.frontiers = {frontier};
  };
  size_t attempt_count = 0;
  for (const auto& entry : list_frontier_manifests(context, snapshot.get_configurations(), range)) {
    if (!history.frontier_manifests.empty() || attempt_count++ == max_frontier_attempt_count) break;
    describe_failure([&] { try_manifest(entry.first, entry.second); });
  }
}

// Removes from the last of history.unprovable_ranges the entries between two of its losses that a manifest's
// frontier and a later certificate prove.
void exclude_provable_fragments(const AuditContext& context, const ConfigurationHistory& configurations,
                                UnarchivedHistory& history) {
  std::vector<LostRange>& ranges = history.unprovable_ranges;
  const std::vector<IndexRange> lost_ranges = history.list_lost_ranges();
  for (size_t position = 1; position < lost_ranges.size(); ++position) {
    const IndexRange intact{lost_ranges[position - 1].last_index + 1, lost_ranges[position].first_index - 1};
    if (intact.first_index <= ranges.back().first_index) continue;
    const auto try_manifest = [&](LogIndex index, const std::filesystem::path& path) {
      SegmentManifest manifest = read_segment_manifest(path);
      const MerkleFrontier frontier = build_frontier(make_manifest_node_reader(manifest), index);
      const auto certificate = find_certificate_before_loss(context, configurations, history.fragments,
                                                            frontier, intact.last_index + 1);
      if (!certificate) return;
      const LostRange later{certificate->checkpoint.get_tree_size(), ranges.back().last_index,
                            ranges.back().missing_index, encode_fields(SegmentAnchor{*certificate})};
      ranges.back().last_index = index - 1;
      ranges.back().missing_index = intact.first_index - 1;
      ranges.push_back(later);
      history.frontier_manifests.push_back(std::move(manifest));
      history.frontiers.push_back(frontier);
    };
    size_t attempt_count = 0;
    for (const auto& entry : list_frontier_manifests(context, configurations, intact)) {
      if (ranges.back().first_index > intact.first_index || attempt_count++ == max_frontier_attempt_count)
        break;
      describe_failure([&] { try_manifest(entry.first, entry.second); });
    }
  }
}

// A replica proves a segment by the frontier at its start, and by its successor or an anchor at its end. The
// range after runs[n] is history.missing_ranges[n].
void select_unprovable_ranges(const AuditContext& context, const StoredSnapshot& snapshot,
                              const std::vector<ArchivedRun>& runs, UnarchivedHistory& history) {
  std::vector<LostRange>& ranges = history.unprovable_ranges;
  const std::vector<IndexRange> lost_ranges = history.list_lost_ranges();
  for (size_t position = 0; position < history.missing_ranges.size(); ++position) {
    const auto [first_index, last_index] = history.missing_ranges[position];
    const auto lost = std::ranges::lower_bound(lost_ranges, first_index, {}, &IndexRange::first_index);
    if (lost == lost_ranges.end()) break;
    const ArchivedRun& run = runs[position];
    if (!ranges.empty() && !run.anchor) {
      ranges.back().last_index = ranges.back().missing_index = last_index;
      continue;
    }
    LostRange& range = ranges.emplace_back(
        LostRange{first_index, last_index, last_index, run.anchor ? encode_fields(*run.anchor) : Bytes()});
    const MerkleFrontier& start = run.ends.front();
    if (start.tree_size != first_index) continue;
    if (const auto certificate = find_certificate_before_loss(context, snapshot.get_configurations(),
                                                              history.fragments, start, lost->first_index))
      range = {certificate->checkpoint.get_tree_size(), last_index, last_index,
               encode_fields(SegmentAnchor{*certificate})};
  }
  if (ranges.empty()) return;
  ranges.back().last_index = history.first_provable_index - 1;
  ranges.back().missing_index = lost_ranges.back().last_index;
  exclude_provable_fragments(context, snapshot.get_configurations(), history);
}

}  // namespace

std::vector<IndexRange> UnarchivedHistory::list_lost_ranges() const {
  std::vector<IndexRange> copied_ranges;
  std::ranges::transform(fragments, std::back_inserter(copied_ranges), &FrameFragment::range);
  return subtract_ranges(missing_ranges, copied_ranges);
}

std::vector<IndexRange> UnarchivedHistory::list_archived_ranges() const {
  return subtract_ranges({{1, source.start_id.index}}, missing_ranges);
}

void UnarchivedHistory::read_frames(LogIndex last_index,
                                    const std::function<void(const SharedFrame&)>& visit_frame) const {
  for (const FrameFragment& fragment : fragments) read_fragment_frames(fragment, visit_frame);
  read_ledger_frames(source, last_index, visit_frame);
}

UnarchivedHistory find_unarchived_history(const AuditContext& context, const StoredSnapshot& snapshot) {
  const TermRuns& terms = snapshot.manifest.log.terms;
  const LogIndex snapshot_index = snapshot.id.last_id.index;
  UnarchivedHistory history{{.archives = context.archives,
                             .branch = context.branch.select_for_history(snapshot.get_configurations()),
                             .uses_damaged_objects = false}};
  LedgerSource& source = history.source;
  std::string first_error;
  const std::set<LogIndex> start_indexes = list_local_start_indexes(context);
  const LogIndex first_checked_index = find_first_checked_index(start_indexes, snapshot_index);
  const std::vector<ArchivedRun> runs = list_archived_runs(context, terms, snapshot.get_configurations(),
                                                           {first_checked_index, snapshot_index});
  for (const ArchivedRun& run : runs) {
    if (run.preceding_gap) history.missing_ranges.push_back(*run.preceding_gap);
    for (const MerkleFrontier& start : run.ends) {
      source.start_id = terms.get_entry_id(start.tree_size - 1);
      for (const std::filesystem::path& directory : context.archives) {
        source.directory = directory;
        const std::string error =
            describe_failure([&] { verify_frames(context.pool, history, start, snapshot.get_checkpoint()); });
        if (error.empty()) {
          select_frontier_manifest(context, snapshot, history);
          select_unprovable_ranges(context, snapshot, runs, history);
          return history;
        }
        if (first_error.empty()) first_error = error;
      }
    }
  }
  const LogIndex gap_index = runs.back().ends.front().tree_size;
  // The frames are all there, so they contradict the snapshot.
  if (try_select_start(snapshot, gap_index, source))
    throw_error(ErrorCode::corrupt_data, "the sources lack entries before it: {}", first_error);
  source.start_id = snapshot.id.last_id;
  // Each successful probe of this bisection is earlier than the one before it.
  std::ignore =
      std::partition_point(start_indexes.upper_bound(gap_index), start_indexes.upper_bound(snapshot_index),
                           [&](LogIndex index) { return !try_select_start(snapshot, index, source); });
  history.missing_ranges.push_back({gap_index, source.start_id.index});
  history.fragments = list_frame_fragments(context.archives, terms, source.branch,
                                           history.missing_ranges.back(), first_checked_index);
  // Fragments that close the gap leave no loss to consent to, so they must pass the same check as a whole
  // log.
  if (const auto lost = history.list_lost_ranges(); lost.empty() || lost.back().last_index < gap_index)
    verify_frames(context.pool, history, runs.back().ends.front(), snapshot.get_checkpoint());
  select_frontier_manifest(context, snapshot, history);
  select_unprovable_ranges(context, snapshot, runs, history);
  return history;
}

Bytes select_certified_catalog(const AuditContext& context,
                               const std::vector<std::filesystem::path>& directories,
                               const AuditedLedger& ledger, LogIndex first_copied_index) {
  AuditContext ledger_context = context;
  ledger_context.branch = ledger.branch;
  Bytes selected;
  CatalogVersion selected_version{};
  const auto try_catalog = [&](const std::filesystem::path& path) {
    Bytes encoded = read_file(get_posix_file_system(), path);
    const CertifiedCatalog catalog = parse_certified_catalog(encoded);
    verify_certified_catalog(*ledger.history, catalog);
    const CatalogVersion version = catalog.root.compute_version();
    const EntryId id = catalog.root.checkpoint.id;
    if (version <= selected_version || id.index > ledger.last_index || !ledger.terms.holds_entry(id)) return;
    const auto runs = list_archived_runs(ledger_context, ledger.terms, *ledger.history,
                                         {first_copied_index, version.last_index});
    if (std::max(first_copied_index, runs.front().ends.front().tree_size) <= version.last_index) return;
    selected = std::move(encoded);
    selected_version = version;
  };
  for (const std::filesystem::path& directory : directories)
    describe_failure([&] { try_catalog(locate_certified_catalog(directory)); });
  return selected;
}

}  // namespace lemark
