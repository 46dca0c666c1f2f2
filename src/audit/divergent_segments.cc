#include "audit/divergent_segments.h"

#include "audit/log_scan.h"
#include "audit/segment_objects.h"

namespace lemark {
namespace {

struct CertifiedSegment {
  SegmentFile frames;
  DivergentSegment description;
  MerkleFrontier start;
  MerkleFrontier end;
};

Digest compute_tree_root(const MerkleTree& tree) {
  return compute_root(tree.get_node_reader(), tree.get_size());
}

Digest compute_frontier_root(const MerkleFrontier& frontier) {
  return compute_tree_root(MerkleTree(frontier));
}

void append_frame(const Frame& frame, MerkleTree& tree) {
  const LeafList leaves = build_frame_leaves(frame);
  for (size_t offset = 0; offset < leaves.size(); ++offset)
    tree.append_leaf_hash(hash_leaf(leaves.get_leaf(offset)));
}

const CommitCertificate* find_certificate(const LogRecord& record) {
  const auto* frame = std::get_if<SharedFrame>(&record);
  if (frame == nullptr) return &std::get<CommitCertificate>(record);
  return (*frame)->certificate ? &*(*frame)->certificate : nullptr;
}

// Hashes a ledger's frames onto a frontier, until the first of them that states a root.
class FrontierCheck {
 public:
  explicit FrontierCheck(const MerkleFrontier& frontier) : tree_(frontier) {}

  // Returns false once no later frame is needed.
  bool add_frame(const Frame& frame) {
    const LogIndex next_index = tree_.get_size();
    if (frame.header.get_last_id().index < next_index) return true;
    // All copies of a ledger have the same frame boundaries.
    if (frame.header.first_index < next_index) is_shared_ = false;
    if (frame.header.first_index != next_index) return false;
    append_frame(frame, tree_);
    if (frame.proposal) compare_root(frame.proposal->checkpoint.root);
    return !is_shared_.has_value();
  }

  void add_end(const MerkleFrontier& end) {
    if (!is_shared_.has_value() && tree_.get_size() == end.tree_size)
      compare_root(compute_frontier_root(end));
  }

  std::optional<bool> get_result() const { return is_shared_; }

 private:
  void compare_root(const Digest& root) { is_shared_ = compute_tree_root(tree_) == root; }

  MerkleTree tree_;
  std::optional<bool> is_shared_;
};

// The replay reports the files that cannot be read.
void try_read(const std::function<void()>& read_files) {
  try {
    describe_failure(read_files);
  } catch (const std::filesystem::filesystem_error&) {
    return;
  }
}

// The segments of several directories that have a valid certificate.
class CertifiedSegments {
 public:
  CertifiedSegments(const EpochTree& tree, const std::vector<std::filesystem::path>& directories)
      : tree_(tree) {
    for (const std::filesystem::path& directory : directories)
      try_read([&] { manifests_.emplace_back(directory, ObjectKind::manifest); });
  }

  // Those that end latest come first.
  std::vector<CertifiedSegment> read_segments(IndexRange range) const {
    std::vector<CertifiedSegment> segments;
    const auto add_segment = [&](const SegmentFile& file) {
      if (is_archived_object(file.path)) verify_object_digest(file.path, ObjectKind::manifest);
      const SegmentManifest manifest = read_segment_manifest(file.path);
      const Epoch* epoch =
          manifest.chunks.empty() ? nullptr : tree_.find_certifying_epoch(manifest.certificate);
      if (epoch == nullptr) return;
      const NodeReader read_node = make_manifest_node_reader(manifest);
      segments.push_back({{manifest.range, get_object_path(file.path, manifest, ObjectKind::frames)},
                          {file.path, epoch, manifest.certificate.checkpoint},
                          build_frontier(read_node, manifest.range.first_index),
                          build_frontier(read_node, manifest.range.last_index + 1)});
    };
    for (const SegmentFiles& files : manifests_) {
      try_read([&] {
        files.visit_files(range, [&](const SegmentFile& file) { try_read([&] { add_segment(file); }); });
      });
    }
    std::ranges::stable_sort(segments, std::greater(),
                             [](const CertifiedSegment& segment) { return segment.end.tree_size; });
    return segments;
  }

 private:
  const EpochTree& tree_;
  std::vector<SegmentFiles> manifests_;
};

// Returns the tree of `segment`, or nothing unless its frames are intact.
std::optional<MerkleTree> hash_segment(const CertifiedSegment& segment) {
  const FramesObject object = read_frames_object(segment.frames);
  if (!object.error.empty()) return std::nullopt;
  MerkleTree tree(segment.start);
  for (const SharedFrame& frame : object.frames) append_frame(*frame, tree);
  if (compute_tree_root(tree) != compute_frontier_root(segment.end)) return std::nullopt;
  return tree;
}

class DivergenceSearch {
 public:
  DivergenceSearch(const EpochTree& tree, const std::vector<std::filesystem::path>& directories,
                   const LedgerTip& tip)
      : segments_(tree, directories), tip_(tip) {}

  DivergentSegments run_search(LogIndex first_index) {
    for (const CertifiedSegment& segment : segments_.read_segments({tip_.last_index, tip_.last_index})) {
      if (segment.frames.range.last_index > tip_.last_index) classify_segment(segment);
    }
    // One subdirectory of the archives at a time bounds the memory.
    for (LogIndex last_index = tip_.last_index; last_index >= first_index;) {
      const IndexRange range{std::max(first_index, last_index - last_index % archive_directory_entry_count),
                             last_index};
      for (const CertifiedSegment& segment : segments_.read_segments(range)) {
        if (range.contains_index(segment.frames.range.last_index)) classify_segment(segment);
      }
      last_index = range.first_index - 1;
    }
    std::ranges::move(retained_segments_, std::back_inserter(proven_segments_));
    for (const CertifiedSegment& segment : suspect_segments_) try_read([&] { locate_divergence(segment); });
    if (divergent_segments_.empty()) return {};
    std::vector<CertifiedSegment> later_segments = segments_.read_segments({tip_.last_index + 1, UINT64_MAX});
    std::ranges::reverse(later_segments);
    for (const CertifiedSegment& segment : later_segments) {
      if (segment.start.tree_size > tip_.last_index &&
          divergent_roots_.contains(compute_frontier_root(segment.start)))
        add_divergent_segment(segment, segment.start.tree_size - 1);
    }
    return std::move(divergent_segments_);
  }

 private:
  // No later classification needs the proven segments that start after `tree_size`.
  void release_proven_segments(LogIndex tree_size) {
    std::erase_if(proven_segments_, [&](const CertifiedSegment& proven) {
      if (proven.start.tree_size <= tree_size) return false;
      if (std::ranges::any_of(suspect_segments_, [&](const CertifiedSegment& suspect) {
            return suspect.start.tree_size < proven.end.tree_size &&
                   proven.start.tree_size <= suspect.end.tree_size;
          }))
        retained_segments_.push_back(proven);
      return true;
    });
  }

  void classify_segment(const CertifiedSegment& segment) {
    release_proven_segments(segment.end.tree_size);
    const bool is_proven = segment.description.epoch == tip_.segment_epoch || has_tip_checkpoint(segment);
    const std::optional<bool> is_shared = is_proven ? true : compare_frontier(segment.end);
    if (is_shared == true) {
      proven_segments_.push_back(segment);
    } else if (is_archived_object(segment.frames.path) &&
               (is_shared.has_value() || segment.end.tree_size > tip_.last_index)) {
      suspect_segments_.push_back(segment);
    }
  }

  // No committed frame of a log follows such a segment.
  bool has_tip_checkpoint(const CertifiedSegment& segment) const {
    if (!segment.frames.range.contains_index(tip_.log_checkpoint.id.index) ||
        segment.end.tree_size <= tip_.last_index)
      return false;
    bool has_checkpoint = segment.description.checkpoint == tip_.log_checkpoint;
    try_read([&] {
      for (const SharedFrame& frame : read_frames_object(segment.frames).frames)
        has_checkpoint |= frame->proposal && frame->proposal->checkpoint == tip_.log_checkpoint;
    });
    return has_checkpoint;
  }

  // Whether the ledger has `frontier`. Returns nothing if no proven frame follows it.
  std::optional<bool> compare_frontier(const MerkleFrontier& frontier) {
    const auto is_same = [&](const MerkleFrontier& other) {
      return other.tree_size == frontier.tree_size && other.nodes == frontier.nodes;
    };
    if (std::ranges::any_of(proven_segments_, is_same, &CertifiedSegment::start) ||
        std::ranges::any_of(proven_segments_, is_same, &CertifiedSegment::end))
      return true;
    const Digest root = compute_frontier_root(frontier);
    if (divergent_roots_.contains(root)) return false;
    std::optional<bool> is_shared;
    for (const CertifiedSegment& proven : proven_segments_) {
      if (!is_shared.has_value() && proven.frames.range.contains_index(frontier.tree_size))
        try_read([&] { is_shared = compare_with_segment(frontier, proven); });
    }
    for (const std::filesystem::path& directory : tip_.data_directories) {
      if (!is_shared.has_value() && frontier.tree_size <= tip_.last_index)
        try_read([&] { is_shared = compare_with_log(frontier, directory); });
    }
    if (is_shared == false) divergent_roots_.insert(root);
    return is_shared;
  }

  static std::optional<bool> compare_with_segment(const MerkleFrontier& frontier,
                                                  const CertifiedSegment& proven) {
    const FramesObject object = read_frames_object(proven.frames);
    if (!object.error.empty()) return std::nullopt;
    FrontierCheck check(frontier);
    for (const SharedFrame& frame : object.frames) {
      if (!check.add_frame(*frame)) break;
    }
    check.add_end(proven.end);
    return check.get_result();
  }

  // Visits the records from the file that holds `index` on.
  static void scan_log(const std::filesystem::path& directory, LogIndex index,
                       const RecordVisitor& visit_record) {
    const std::vector<StoredLogFile> files = list_stored_log_files(directory);
    const auto successor = std::ranges::upper_bound(files, index, {}, &StoredLogFile::first_index);
    if (successor == files.begin()) return;
    for (auto file = std::prev(successor); file != files.end(); ++file) {
      if (!scan_stored_log_file(*file, visit_record)) break;
    }
  }

  // A later term can have replaced the frames of a log, so they count only if consecutive ones lead to a
  // certificate.
  static std::optional<bool> compare_with_log(const MerkleFrontier& frontier,
                                              const std::filesystem::path& directory) {
    FrontierCheck check(frontier);
    EntryId last_id;
    std::vector<Checkpoint> checkpoints;
    bool is_committed = false;
    scan_log(directory, frontier.tree_size, [&](const LogRecord& record) {
      if (const auto* frame = std::get_if<SharedFrame>(&record)) {
        const FrameHeader& header = (*frame)->header;
        if (!check.get_result().has_value()) {
          if (!check.add_frame(**frame) && !check.get_result().has_value()) return false;
        } else if (header.get_previous_id() != last_id) {
          return false;
        }
        last_id = header.get_last_id();
        if (check.get_result().has_value() && (*frame)->proposal)
          checkpoints.push_back((*frame)->proposal->checkpoint);
      }
      const CommitCertificate* certificate = find_certificate(record);
      is_committed = certificate != nullptr && std::ranges::count(checkpoints, certificate->checkpoint) > 0;
      return !is_committed;
    });
    return is_committed ? check.get_result() : std::nullopt;
  }

  // An altered frame of a log fails the hash too, but still names the ledger's checkpoints.
  bool is_named_by_log(const Checkpoint& checkpoint) const {
    bool is_named = false;
    const auto visit_record = [&](const LogRecord& record) {
      const CommitCertificate* certificate = find_certificate(record);
      is_named |= certificate != nullptr && certificate->checkpoint == checkpoint;
      const auto* frame = std::get_if<SharedFrame>(&record);
      if (frame == nullptr) return true;
      is_named |= (*frame)->proposal && (*frame)->proposal->checkpoint == checkpoint;
      return (*frame)->header.first_index <= checkpoint.id.index;
    };
    for (const std::filesystem::path& directory : tip_.data_directories) {
      for (const LogIndex index : {checkpoint.id.index, checkpoint.id.index + 1})
        scan_log(directory, index, visit_record);
    }
    return is_named;
  }

  void locate_divergence(const CertifiedSegment& segment) {
    if (is_named_by_log(segment.description.checkpoint)) return;
    const auto may_be_shared = [&](const MerkleFrontier& frontier) {
      return compare_frontier(frontier).value_or(true);
    };
    if (!may_be_shared(segment.start)) return add_divergent_segment(segment, segment.start.tree_size - 1);
    std::vector<MerkleFrontier> frame_ends{segment.start};
    if (const FramesObject object = read_frames_object(segment.frames); object.error.empty()) {
      MerkleTree tree(segment.start);
      for (const SharedFrame& frame : object.frames) {
        if (frame->header.get_last_id().index >= tip_.last_index) break;
        append_frame(*frame, tree);
        frame_ends.push_back(build_frontier(tree.get_node_reader(), tree.get_size()));
      }
    }
    if (!may_be_shared(frame_ends.back()) || !may_be_shared(segment.end))
      add_divergent_segment(
          segment, std::prev(std::ranges::partition_point(frame_ends, may_be_shared))->tree_size - 1);
  }

  void add_divergent_segment(const CertifiedSegment& segment, LogIndex last_shared_index) {
    divergent_segments_.emplace(segment.frames.path, segment.description)->second.last_shared_index =
        last_shared_index;
    divergent_roots_.insert(compute_frontier_root(segment.end));
  }

  const CertifiedSegments segments_;
  const LedgerTip& tip_;
  std::vector<CertifiedSegment> proven_segments_;
  std::vector<CertifiedSegment> retained_segments_;  // Proven ones that overlap a suspect.
  std::vector<CertifiedSegment> suspect_segments_;
  std::set<Digest> divergent_roots_;  // Of trees that the ledger does not have.
  DivergentSegments divergent_segments_;
};

}  // namespace

DivergentSegments find_divergent_segments(const EpochTree& tree,
                                          const std::vector<std::filesystem::path>& directories,
                                          LogIndex first_index, const LedgerTip& tip) {
  if (tip.last_index == 0) return {};
  return DivergenceSearch(tree, directories, tip).run_search(std::max<LogIndex>(first_index, 1));
}

std::optional<RootConflict> find_root_conflict(const EpochTree& tree,
                                               const std::vector<std::filesystem::path>& directories,
                                               const Epoch& epoch, IndexRange range,
                                               const std::filesystem::path& checkpoint_path,
                                               const Checkpoint& checkpoint) {
  const CertifiedSegments certified_segments(tree, directories);
  // A replay that changes sides fails in the successor of the last segment that it has read.
  for (const CertifiedSegment& segment : certified_segments.read_segments(range))
    range.last_index = std::max(range.last_index, segment.end.tree_size);
  std::vector<CertifiedSegment> segments = certified_segments.read_segments(range);
  std::erase_if(segments, [&](const CertifiedSegment& segment) {
    return segment.description.epoch != &epoch || !is_archived_object(segment.frames.path);
  });
  // By tree size.
  std::map<LogIndex, std::pair<Digest, std::filesystem::path>> roots{
      {checkpoint.get_tree_size(), {checkpoint.root, checkpoint_path}}};
  std::optional<RootConflict> conflict;
  const auto add_root = [&](const CertifiedSegment& segment, LogIndex tree_size, const Digest& root) {
    const std::filesystem::path& path = segment.description.manifest_path;
    const auto& [known_root, known_path] = roots.try_emplace(tree_size, root, path).first->second;
    if (known_root != root) conflict = {known_path, path, tree_size - 1};
  };
  for (const CertifiedSegment& segment : segments) {
    add_root(segment, segment.start.tree_size, compute_frontier_root(segment.start));
    add_root(segment, segment.end.tree_size, compute_frontier_root(segment.end));
    const Checkpoint& certified = segment.description.checkpoint;
    add_root(segment, certified.get_tree_size(), certified.root);
  }
  for (const CertifiedSegment& segment : segments) {
    auto inner_root = roots.upper_bound(segment.start.tree_size);
    const auto end_root = roots.lower_bound(segment.end.tree_size);
    std::optional<MerkleTree> segment_tree;
    if (!conflict && inner_root != end_root) try_read([&] { segment_tree = hash_segment(segment); });
    for (; segment_tree && inner_root != end_root; ++inner_root)
      add_root(segment, inner_root->first, compute_root(segment_tree->get_node_reader(), inner_root->first));
  }
  return conflict;
}

}  // namespace lemark
