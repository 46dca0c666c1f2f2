#include "history/rebuild.h"

#include <algorithm>
#include <bit>

#include "common/codec.h"

namespace lemark {
namespace {

constexpr size_t read_target_bytes = size_t{1} << 20;
// The limits of HistoryOptions, plus the frame that crosses them.
constexpr uint64_t max_rebuilt_entry_count = 2 * max_segment_entry_count;
constexpr uint64_t max_rebuilt_bytes = max_segment_frame_bytes + max_frame_bytes;

// Throws Error(unavailable) if `access_disk` fails, since a local failure shows nothing about a source.
template <typename Access>
std::invoke_result_t<Access> run_local_access(const Access& access_disk) {
  try {
    return access_disk();
  } catch (const Error& error) {
    throw Error(ErrorCode::unavailable, error.what());
  }
}

// Several chunks per request keep a rebuild busy for longer than the next request takes.
std::vector<SharedFrame> read_several_chunks(SegmentReader& segment, LogIndex index) {
  std::vector<SharedFrame> frames;
  for (size_t total_bytes = 0;
       total_bytes < read_target_bytes && segment.get_range().contains_index(index);) {
    for (SharedFrame& frame : segment.read_frames(index)) {
      total_bytes += frame->encoded.size();
      index = frame->header.get_last_id().index + 1;
      frames.push_back(std::move(frame));
    }
  }
  return frames;
}

class OwnHistorySource final : public HistorySource {
 public:
  explicit OwnHistorySource(const History& history) : history_(history) {}

  MerkleFrontier find_segment_start(IndexRange candidates) override {
    const auto segment = history_.open_segment(candidates.last_index);
    return build_frontier(segment->get_node_reader(),
                          std::max(candidates.first_index, segment->get_range().first_index));
  }
  std::vector<SharedFrame> read_frames(LogIndex index) override {
    return read_several_chunks(*history_.open_segment(index), index);
  }

 private:
  const History& history_;
};

// The log stores no frontiers, so this source computes them forwards from candidates.first_index.
class LogSource final : public HistorySource {
 public:
  using FrontierReader = std::function<MerkleFrontier(uint64_t tree_size)>;

  LogSource(FrontierReader read_frontier, const LogStore& log, HistoryOptions options)
      : read_frontier_(std::move(read_frontier)), log_(log), options_(std::move(options)) {}

  MerkleFrontier find_segment_start(IndexRange candidates) override {
    const std::lock_guard lock(mutex_);
    if (!starts_.contains(candidates.first_index)) {
      check_file_ends(candidates);
      compute_starts(read_frontier_(candidates.first_index), candidates.last_index);
    }
    return std::prev(starts_.upper_bound(candidates.last_index))->second;
  }
  std::vector<SharedFrame> read_frames(LogIndex index) override {
    return log_.read_frames(index, read_target_bytes);
  }
  // Makes find_segment_start accept the candidates that start at `start`.
  void scan_from(const MerkleFrontier& start, LogIndex last_index) {
    const std::lock_guard lock(mutex_);
    check_file_ends({start.tree_size, last_index});
    compute_starts(start, last_index);
  }

 private:
  // Fails before the scan if the log lacks the end of `range`, or has a gap between its files there.
  // Newest first, since a backfill that has reached a permanent gap repeats this in every round.
  void check_file_ends(IndexRange range) const {
    log_.read_frames(range.last_index, 1);
    log_.read_frames(range.first_index, 1);
    std::vector<LogIndex> file_indexes;
    for (LogIndex index = log_.find_next_file_index(range.first_index); index <= range.last_index;
         index = log_.find_next_file_index(index))
      file_indexes.push_back(index);
    for (; !file_indexes.empty(); file_indexes.pop_back()) log_.read_frames(file_indexes.back() - 1, 1);
  }

  void compute_starts(const MerkleFrontier& start, LogIndex last_index) {
    MerkleTree tree(start);
    std::map<LogIndex, MerkleFrontier> starts;
    while (true) {
      starts[tree.get_size()] = build_frontier(tree.get_node_reader(), tree.get_size());
      append_segment_frames(last_index, tree);
      if (tree.get_size() > last_index) break;
    }
    starts_.merge(starts);
  }

  // Extends `tree` to the end of the segment that starts at its size, or through `last_index`.
  void append_segment_frames(LogIndex last_index, MerkleTree& tree) {
    for (SegmentSize size;;) {
      for (const SharedFrame& frame : read_frames(tree.get_size())) {
        size.add_frame(append_frame_to_tree(frame, tree));
        if (tree.get_size() > last_index || is_segment_end(options_, *frame, size)) return;
      }
    }
  }

  const FrontierReader read_frontier_;
  const LogStore& log_;
  const HistoryOptions options_;
  std::mutex mutex_;
  std::map<LogIndex, MerkleFrontier> starts_;
};

// After a disaster recovery that lost entries, a missing range starts before the log does, or before a gap in
// it. This source then yields the entries from the frontier that the recovery has stored.
class OwnLogSource final : public HistorySource {
 public:
  OwnLogSource(const LogSource::FrontierReader& read_frontier, const SegmentStore& store, const LogStore& log,
               const HistoryOptions& options)
      : store_(store), log_source_(read_frontier, log, options) {}

  MerkleFrontier find_segment_start(IndexRange candidates) override {
    if (const LogIndex index = recovered_index_; candidates.contains_index(index))
      candidates.first_index = index;
    try {
      return log_source_.find_segment_start(candidates);
    } catch (const Error&) {
      for (const MerkleFrontier& frontier : store_.list_uncataloged_frontiers()) {
        if (!candidates.contains_index(frontier.tree_size) ||
            !describe_failure([&] { log_source_.scan_from(frontier, candidates.last_index); }).empty())
          continue;
        recovered_index_ = frontier.tree_size;
        return log_source_.find_segment_start({frontier.tree_size, candidates.last_index});
      }
      throw;
    }
  }
  std::vector<SharedFrame> read_frames(LogIndex index) override { return log_source_.read_frames(index); }

 private:
  const SegmentStore& store_;
  LogSource log_source_;
  std::atomic<LogIndex> recovered_index_ = UINT64_MAX;  // The tree size of that frontier, once it is used.
};

class ArchiveSource final : public HistorySource {
 public:
  ArchiveSource(const History& history, Archive& archive, uint64_t seed)
      : store_(history.get_store()),
        archive_(archive),
        log_(history.get_log()),
        seed_(seed),
        log_source_(
            [this](uint64_t tree_size) {
              return build_frontier(store_.open_reader(find_record(tree_size - 1))->get_node_reader(),
                                    tree_size);
            },
            log_, history.get_options()) {}

  MerkleFrontier find_segment_start(IndexRange candidates) override {
    return classify_failure([&] { return read_segment_start(candidates); });
  }

  std::vector<SharedFrame> read_frames(LogIndex index) override {
    if (index >= log_start_index_)
      return run_local_access([&] { return log_.read_frames(index, read_target_bytes); });
    return classify_failure(
        [&] { return read_several_chunks(*store_.open_reader(find_record(index)), index); });
  }

 private:
  static constexpr size_t max_recent_record_count = 16;

  // Throws Error(unavailable) for an outage, which a bare mount point is too. If the archive shows its
  // marker, the code is not_found for an absent or wrong object, and io_failure for an unreadable one.
  template <typename Read>
  std::invoke_result_t<Read> classify_failure(const Read& read) {
    try {
      return read();
    } catch (const Error& error) {
      const auto markers = capture_error([&] { return archive_.list_objects(archive_marker_directory); });
      if (markers.index() != 0 || std::get<0>(markers).empty())
        throw Error(ErrorCode::unavailable, error.what());
      if (dynamic_cast<const LostObjectError*>(&error) != nullptr)
        throw Error(ErrorCode::not_found, error.what());
      if (error.get_code() == ErrorCode::unavailable) throw Error(ErrorCode::io_failure, error.what());
      throw;
    }
  }

  MerkleFrontier read_segment_start(IndexRange candidates) {
    if (candidates.last_index < log_start_index_) {
      log_start_index_ = find_unarchived_start(candidates).value_or(log_start_index_);
    }
    if (candidates.last_index >= log_start_index_) {
      return log_source_.find_segment_start({log_start_index_, candidates.last_index});
    }
    const auto segment = store_.open_reader(find_record(candidates.last_index));
    return build_frontier(segment->get_node_reader(),
                          std::max(candidates.first_index, segment->get_range().first_index));
  }

  // The newest entries may be in the log alone, which lacks the frontier at their start. Returns the index
  // after the last archived segment of the log's branch, if that is among `candidates` and the log has it.
  std::optional<LogIndex> find_unarchived_start(IndexRange candidates) {
    const auto is_in_log = [&](LogIndex index) {
      return capture_error([&] { return log_.read_frames(index, 1); }).index() == 0;
    };
    const LogIndex last_index = candidates.last_index;
    if (!is_in_log(last_index)) return std::nullopt;
    std::multimap<LogIndex, std::string, std::greater<>> names_by_end_index;
    for (LogIndex directory_index = last_index;; directory_index -= archive_directory_entry_count) {
      for (const std::string& name : archive_.list_objects(format_archive_directory(directory_index))) {
        const auto range = parse_manifest_name(name);
        if (range && range->first_index <= last_index)
          names_by_end_index.emplace(range->last_index + 1, name);
      }
      // A segment that starts in the previous directory may reach into this one.
      const LogIndex directory_end_index =
          std::min(last_index, directory_index + archive_directory_entry_count);
      if (!names_by_end_index.empty() || directory_index < archive_directory_entry_count ||
          !is_in_log(directory_end_index))
        break;
    }
    for (const auto& [end_index, name] : names_by_end_index) {
      const bool holds_last_index = end_index > last_index;
      if (!holds_last_index && (!candidates.contains_index(end_index) || !is_in_log(end_index))) break;
      const FrameHeader header = log_.read_frames(std::min(end_index, last_index), 1).front()->header;
      if (try_select_segment(name, holds_last_index ? header.get_last_id() : header.get_previous_id()))
        return holds_last_index ? std::nullopt : std::optional(end_index);
    }
    return std::nullopt;
  }

  // Makes find_record use the segment with manifest `name`, if one of its frames ends with `id`. An archive
  // also keeps the segments that a disaster recovery has discarded.
  bool try_select_segment(const std::string& name, EntryId id) {
    const auto result = capture_error([&] {
      const SegmentRecord record = read_record(name, id.index);
      if (store_.open_reader(record)->read_frames(id.index).front()->header.get_last_id() != id) return false;
      const std::lock_guard lock(mutex_);
      // This copy may be damaged elsewhere, so half of the seeds, of every remainder, choose by themselves.
      if (std::popcount(seed_) % 2 == 0) cache_record(record);
      return true;
    });
    return result.index() == 0 && std::get<bool>(result);
  }

  SegmentRecord find_record(LogIndex index) {
    const std::lock_guard lock(mutex_);
    for (const SegmentRecord& record : recent_records_) {
      if (record.range.contains_index(index)) return record;
    }
    // A segment that starts in the previous directory may reach into this one.
    std::vector<std::string> names = list_manifests(index, index);
    if (names.empty() && index >= archive_directory_entry_count) {
      names = list_manifests(index - archive_directory_entry_count, index);
    }
    if (names.empty()) {
      throw_error(ErrorCode::not_found, "{} has no segment with entry {}", archive_.get_location(), index);
    }
    return cache_record(read_record(names[seed_ % names.size()], index));
  }

  SegmentRecord read_record(const std::string& name, LogIndex index) {
    const Bytes encoded =
        read_encoded_manifest([&](size_t max_bytes) { return archive_.read_range(name, 0, max_bytes); });
    const SegmentRecord record{
        .range = parse_segment_manifest(encoded).range,
        .manifest = {0, static_cast<uint32_t>(encoded.size()), compute_sha256({encoded})},
        .state = SegmentState::evicted};
    if (!record.range.contains_index(index)) {
      throw_error(ErrorCode::corrupt_data, "{} does not hold entry {}", name, index);
    }
    return record;
  }

  // The caller holds mutex_.
  SegmentRecord cache_record(const SegmentRecord& record) {
    if (recent_records_.size() == max_recent_record_count) recent_records_.pop_front();
    return recent_records_.emplace_back(record);
  }

  std::vector<std::string> list_manifests(LogIndex directory_index, LogIndex index) {
    std::vector<std::string> names = archive_.list_objects(format_archive_directory(directory_index));
    std::erase_if(names, [&](const std::string& name) {
      const auto range = parse_manifest_name(name);
      return !range || !range->contains_index(index);
    });
    return names;
  }

  SegmentStore& store_;
  Archive& archive_;
  const LogStore& log_;
  const uint64_t seed_;
  LogSource log_source_;
  std::atomic<LogIndex> log_start_index_ = UINT64_MAX;  // The frames from it on are not archived.
  std::mutex mutex_;
  std::deque<SegmentRecord> recent_records_;
};

// The segment before `tree_size` may be damaged too, and is rebuilt only after its successor. The frontier is
// then computed from the log, from the end of the last readable segment.
MerkleFrontier compute_log_frontier(const History& history, const LogStore& log, uint64_t tree_size) {
  auto stored = capture_error([&] { return build_frontier(history.open_node_reader(), tree_size); });
  uint64_t start_size = tree_size;
  while (const auto* error = std::get_if<Error>(&stored)) {
    const auto record = history.get_store().get_catalog().find_record_from(start_size - 1);
    if (!record || !record->range.contains_index(start_size - 1) || record->state == SegmentState::evicted)
      throw *error;
    start_size = record->range.first_index;
    stored = capture_error([&] { return build_frontier(history.open_node_reader(), start_size); });
  }
  MerkleTree tree(std::get<MerkleFrontier>(stored));
  while (tree.get_size() < tree_size) {
    for (const SharedFrame& frame : log.read_frames(tree.get_size(), read_target_bytes)) {
      if (tree.get_size() < tree_size) append_frame_to_tree(frame, tree);
    }
  }
  return build_frontier(tree.get_node_reader(), tree_size);
}

}  // namespace

CommittedFrame append_frame_to_tree(const SharedFrame& frame, MerkleTree& tree) {
  if (frame->header.first_index != tree.get_size()) {
    throw_error(ErrorCode::invalid_argument, "frame starts at index {}, expected {}",
                frame->header.first_index, tree.get_size());
  }
  const std::vector<SharedBatch> batches = decompress_batches(frame->batches);
  auto leaves = std::make_shared<const LeafList>(build_frame_leaves(*frame, batches));
  tree.prune_below(tree.get_size());
  for (size_t offset = 0; offset < leaves->size(); ++offset) {
    tree.append_leaf_hash(hash_leaf(leaves->get_leaf(offset)));
  }
  CommittedFrame committed = make_committed_frame(frame, std::move(leaves), tree);
  committed.payments =
      std::make_shared<const std::vector<EntryPayment>>(list_entry_payments(*frame, batches));
  return committed;
}

std::shared_ptr<HistorySource> make_history_source(const History& history) {
  return std::make_shared<OwnHistorySource>(history);
}

std::shared_ptr<HistorySource> make_log_source(const History& history, const LogStore& log,
                                               const HistoryOptions& options) {
  const auto read_frontier = [&history, &log](uint64_t tree_size) {
    return compute_log_frontier(history, log, tree_size);
  };
  return std::make_shared<OwnLogSource>(read_frontier, history.get_store(), log, options);
}

std::shared_ptr<HistorySource> make_archive_source(const History& history, Archive& archive, uint64_t seed) {
  return std::make_shared<ArchiveSource>(history, archive, seed);
}

SegmentRebuild::SegmentRebuild(const MerkleFrontier& start, LogIndex last_index, bool is_in_log)
    : builder_(std::make_shared<SegmentBuilder>(start)),
      tree_(start),
      last_index_(last_index),
      is_in_log_(is_in_log) {
  if (start.tree_size == 0 || last_index - start.tree_size >= max_rebuilt_entry_count) {
    throw_error(ErrorCode::invalid_argument, "entries {} to {} cannot be one segment", start.tree_size,
                last_index);
  }
}

void SegmentRebuild::add_frames(std::span<const SharedFrame> frames) {
  if (frames.empty()) throw_error(ErrorCode::invalid_argument, "no frame at index {}", get_next_index());
  for (const SharedFrame& frame : frames) {
    if (is_complete()) return;
    const FrameHeader& header = frame->header;
    if (header.get_last_id().index > last_index_ ||
        builder_->get_size().frame_bytes + frame->encoded.size() > max_rebuilt_bytes) {
      throw_error(ErrorCode::invalid_argument, "frame at index {} does not fit entries {} to {}",
                  header.first_index, get_next_index(), last_index_);
    }
    builder_->append_frame(append_frame_to_tree(frame, tree_));
    if (!is_in_log_) frames_.push_back(frame);
  }
}

const SegmentBuilder& SegmentRebuild::close_segment(const History& history) {
  const auto successor = capture_error([&] { return history.open_successor(last_index_); });
  if (successor.index() == 0) {
    builder_->close_before(*std::get<0>(successor));
  } else if (const SegmentAnchor* anchor = history.get_lost_ranges().find_anchor(last_index_)) {
    builder_->close_at_anchor(*anchor);
  } else {
    throw Error(ErrorCode::unavailable, std::get<Error>(successor).what());
  }
  return *builder_;
}

void SegmentRebuild::install_segment(const History& history) {
  const EncodedSegment segment = close_segment(history).encode_segment();
  Bytes frames_object;
  frames_object.reserve(is_in_log_ ? 0 : segment.manifest.frames_object.size);
  for (const SharedFrame& frame : frames_) ByteWriter(frames_object).write_fields(frame->encoded);
  run_local_access([&] { history.get_store().add_segment(segment, frames_object); });
  // The archiver's next step repeats a failed scan, but an archive can delay that step.
  describe_failure([&] { history.scan_spellings(last_index_); });
}

}  // namespace lemark
