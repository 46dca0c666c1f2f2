#include "audit/record_source.h"

#include <algorithm>

#include "audit/frame_copies.h"
#include "audit/known_entries.h"
#include "audit/segment_objects.h"
#include "audit/source_directories.h"
#include "snapshot/snapshot_store.h"

namespace lemark {
namespace {

// Ends read_ledger_records early.
struct ReadingStop : std::exception {};

// Starts with the file that holds source.start_id, in which certificates may follow that entry.
std::vector<StoredLogFile> list_required_log_files(const LedgerSource& source) {
  std::vector<StoredLogFile> files = list_stored_log_files(source.directory);
  const auto successor =
      std::ranges::upper_bound(files, source.start_id.index, {}, &StoredLogFile::first_index);
  if (successor != files.begin()) files.erase(files.begin(), std::prev(successor));
  return files;
}

// Returns the index at which a replica starts to replay the log of `directory`.
LogIndex read_replay_start_index(const std::filesystem::path& directory) {
  LogIndex snapshot_index = 0;
  describe_failure([&] {
    const SnapshotProof proof = read_snapshot_proof(get_posix_file_system(), directory / "snapshots");
    snapshot_index = proof.parse_attestation().snapshot.last_id.index;
  });
  return snapshot_index + 1;
}

// Merges a log with the other copies of its frames. Replicas may have cut their segments at different
// indexes.
class RecordMerger {
 public:
  RecordMerger(const LedgerSource& source, const RecordVisitor& visit_record, ReadReport& report)
      : source_(source),
        visit_record_(visit_record),
        report_(report),
        copies_(source),
        last_id_(source.start_id) {}

  void visit_log() {
    const std::vector<StoredLogFile> files = list_required_log_files(source_);
    if (is_data_directory(source_.directory)) tail_index_ = files.empty() ? 1 : files.back().first_index;
    for (const StoredLogFile& file : files) {
      std::optional<LogIndex> next_index = file.first_index;  // Unknown after damage.
      const auto visit_record = [&](const LogRecord& record) {
        if (const auto* frame = std::get_if<SharedFrame>(&record)) {
          const FrameHeader& header = (*frame)->header;
          if (next_index && header.first_index != *next_index) {
            add_log_damage(fmt::format("{}: a frame starts at index {}, expected {}", file.path.string(),
                                       header.first_index, *next_index));
          }
          next_index = header.get_last_id().index + 1;
          visit_log_frame(*frame, file);
          if (&file != &files.back() && header.first_index >= std::next(&file)->first_index)
            overlap_digests_.try_emplace(header.first_index, compute_sha256({(*frame)->encoded.get_view()}));
        } else if (log_index_ >= source_.start_id.index) {
          pass_record(record);
        }
        return true;
      };
      scan_stored_log_file(file, visit_record, [&](const LogDamage& damage) {
        // The next file has the entries from there on, so this one is a restored copy that was cut.
        if (damage.is_torn && &file != &files.back() && next_index > std::next(&file)->first_index)
          return add_object_damage(Kind::benign, damage.description);
        next_index.reset();
        if (pending_damage_.empty()) damaged_file_index_ = file.first_index;
        // A file is synced before its successor is created.
        add_log_damage(damage.description,
                       damage.is_torn && &file == &files.back() ? Kind::benign : Kind::unrecovered,
                       damage.max_frame_bytes);
        last_damage_ = {file, damage};
      });
      if (next_index)
        check_overlap(file, *next_index, &file == &files.back() ? UINT64_MAX : std::next(&file)->first_index);
    }
    replace_damaged_tail();
  }

  // Segments may belong to another branch than the log's uncommitted tail.
  void visit_remaining_frames() {
    const bool has_branches = log_index_ > 0 || source_.branch.has_other_branches();
    fill_gap({.has_branches = has_branches});
    visit_known_frames(has_branches);
  }

 private:
  using Kind = SourceDamage::Kind;

  struct Gap {
    LogIndex end_index =
        UINT64_MAX;  // Only a gap with an end is filled from other directories or damaged objects.
    bool has_branches = false;
    std::optional<Term> max_term;
    LogIndex last_shared_index = UINT64_MAX;  // The file that is being read leaves the branch after it.

    Gap limit_to(LogIndex index) const { return {end_index, has_branches, max_term, index}; }
  };

  struct PendingDamage {
    SourceDamage damage;
    std::optional<uint64_t> max_frame_bytes;
  };

  // Damaged records at the end of the log, and the copies that have continued the ledger in their place.
  struct DamagedTail {
    uint64_t byte_count = 0;
    uint64_t frame_byte_count = 0;
    uint64_t certificate_byte_count = 0;
    uint64_t last_certificate_byte_count = 0;
    SharedFrame last_frame;
    std::optional<StoredLogFile> last_frame_file;  // Absent for a segment, whose frames are committed.

    // Replicas store the same frames, but each writes a certificate only if no frame has brought it yet.
    bool is_replaced() const {
      return byte_count == frame_byte_count || byte_count == frame_byte_count + last_certificate_byte_count ||
             byte_count == frame_byte_count + certificate_byte_count;
    }
    bool is_exhausted() const { return is_replaced() || frame_byte_count > byte_count; }
  };

  bool is_filled(const Gap& gap) const {
    return last_id_.index + 1 >= gap.end_index || (damaged_tail_ && damaged_tail_->is_exhausted());
  }

  // Reports it if an entry that the directory's files show has no copy. An archive grows while it is read,
  // so that takes a listing of the copies which is later than that of the known entries, and yields no frame.
  void visit_known_frames(bool has_branches) {
    while (true) {
      const EntryId initial_id = last_id_;
      const LogIndex known_index = find_last_known_index(source_, last_id_);
      if (known_index <= last_id_.index) return;
      copies_ = FrameCopies(source_);
      last_foreign_index_ = 0;
      fill_gap({known_index + 1, has_branches});
      if (last_foreign_index_ >= tail_index_) {
        report_.damage.push_back(
            {Kind::bypassed,
             fmt::format("{}: its log lacks entries through {}, which its other files show",
                         source_.directory.string(), known_index),
             initial_id.index + 1});
      }
      if (last_id_.index >= known_index) {
        fill_gap({.has_branches = has_branches});
        return;
      }
      if (last_id_ == initial_id) {
        report_.unread_range = {last_id_.index + 1, known_index};
        return;
      }
    }
  }

  void pass_record(const LogRecord& record) {
    if (!visit_record_(record)) throw ReadingStop();
  }

  bool is_own_file(const std::filesystem::path& path) const {
    return std::ranges::mismatch(source_.directory, path).in1 == source_.directory.end();
  }

  void add_log_damage(std::string description, Kind kind = Kind::unrecovered,
                      std::optional<uint64_t> max_frame_bytes = std::nullopt) {
    pending_damage_.push_back({{kind, std::move(description), last_id_.index + 1}, max_frame_bytes});
  }

  // No later frame shows which entries these records held. Their size does: they are replaced once records of
  // exactly as many bytes have continued the ledger, unless those may be a deposed leader's tail.
  void replace_damaged_tail() {
    uint64_t damaged_byte_count = 0;
    bool is_bounded = true;
    for (const auto& [damage, max_frame_bytes] : pending_damage_) {
      if (damage.kind != Kind::unrecovered) continue;
      is_bounded &= max_frame_bytes.has_value();
      damaged_byte_count += max_frame_bytes.value_or(0);
    }
    const size_t first_position = report_.damage.size();
    for (PendingDamage& pending : pending_damage_) report_.damage.push_back(std::move(pending.damage));
    if (!is_bounded) return;
    if (damaged_byte_count > 0) fill_gap({damaged_file_index_, source_.branch.has_other_branches()});
    damaged_tail_ = DamagedTail{damaged_byte_count};
    fill_gap({.end_index = UINT64_MAX - 1, .has_branches = true});
    const DamagedTail tail = *std::exchange(damaged_tail_, std::nullopt);
    if (!tail.is_replaced() || may_be_other_branch(tail)) return;
    for (SourceDamage& damage : std::span(report_.damage).subspan(first_position, pending_damage_.size()))
      damage.kind = std::min(damage.kind, Kind::bypassed);
  }

  bool may_be_other_branch(const DamagedTail& tail) const {
    return tail.last_frame_file && !has_certificate_from(*tail.last_frame_file, last_id_.index) &&
           !has_frame_remnant(last_damage_.first, last_damage_.second, *tail.last_frame);
  }

  void add_object_damage(Kind kind, const std::string& description) {
    const auto damage = std::ranges::find(report_.damage, description, &SourceDamage::description);
    if (damage == report_.damage.end())
      return report_.damage.push_back({kind, description, last_id_.index + 1});
    damage->kind = std::max(damage->kind, kind);
  }

  // A replica discards the files after one that ends elsewhere than its successor starts. So overlapping
  // files are harmless only before the replayed part of the log. `end_index` follows the last frame of
  // `file`.
  void check_overlap(const StoredLogFile& file, LogIndex end_index, LogIndex successor_index) {
    const bool has_overlap =
        end_index > successor_index || (end_index < successor_index && end_index <= log_index_);
    if (!has_overlap || successor_index <= read_replay_start_index(source_.directory)) return;
    add_object_damage(
        Kind::bypassed,
        fmt::format("{} overlaps another log file, so a replica would discard the entries from {} on",
                    file.path.string(), end_index));
  }

  // A replica replays only its log, so other files that fill a gap there do not make the directory usable.
  void check_gap(LogIndex end_index) {
    if (end_index <= read_replay_start_index(source_.directory)) return;
    add_object_damage(
        Kind::bypassed,
        fmt::format(
            "{}: its log lacks entry {}, which no snapshot covers, so a replica would discard the rest",
            source_.directory.string(), end_index - 1));
  }

  // A restore into a directory that was not empty leaves log files that overlap.
  void check_repeated_frame(const Frame& frame, const StoredLogFile& file) {
    const auto digest = overlap_digests_.find(frame.header.first_index);
    if (digest != overlap_digests_.end() && digest->second == compute_sha256({frame.encoded.get_view()})) {
      add_object_damage(Kind::benign,
                        fmt::format("{} repeats entries of an earlier file", file.path.string()));
    } else if (std::exchange(conflicting_file_index_, file.first_index) != file.first_index) {
      add_log_damage(fmt::format("{}: entries from {} on are in the log twice, with different content",
                                 file.path.string(), frame.header.first_index));
    }
  }

  void visit_log_frame(const SharedFrame& frame, const StoredLogFile& file) {
    const FrameHeader& header = frame->header;
    const bool is_repeated = header.get_last_id().index <= log_index_;
    log_index_ = std::max(log_index_, header.get_last_id().index);
    if (header.get_last_id().index <= source_.start_id.index) return pending_damage_.clear();
    if (is_repeated) return check_repeated_frame(*frame, file);
    bool is_repaired = false;
    if (header.first_index > last_id_.index + 1) {
      is_repaired = fill_gap({header.first_index, source_.branch.has_other_branches(), header.previous_term});
      if (pending_damage_.empty() && last_id_.index + 1 == header.first_index) check_gap(header.first_index);
    }
    for (auto& [damage, max_frame_bytes] : std::exchange(pending_damage_, {})) {
      damage.kind = is_repaired ? Kind::benign : Kind::bypassed;
      report_.damage.push_back(std::move(damage));
    }
    last_id_ = header.get_last_id();
    has_passed_log_frame_ = true;
    pass_record(frame);
  }

  // Visits the frames of `gap`, as far as copies exist. Returns whether the directory's own segments closed
  // it.
  bool fill_gap(const Gap& gap) {
    const LogIndex first_index = last_id_.index + 1;
    bool is_local = true;
    while (!is_filled(gap)) {
      const std::filesystem::path path = visit_next_copy(gap);
      if (path.empty()) break;
      if (!is_own_file(path)) last_foreign_index_ = last_id_.index;
      is_local &= path.parent_path() == source_.directory / "history";
    }
    // Only the entries before the log are evicted.
    if (!is_local && has_passed_log_frame_) {
      report_.damage.push_back(
          {Kind::benign,
           fmt::format("its log lacks entries {} to {}, which were read from other files", first_index,
                       last_id_.index),
           first_index});
    }
    return is_local && last_id_.index + 1 == gap.end_index;
  }

  // Returns the path of the file that has continued the ledger, or an empty path.
  std::filesystem::path visit_next_copy(const Gap& gap) {
    const bool has_end = gap.end_index != UINT64_MAX;
    // A directory ends where its own files do, or an archive would hide its rollback.
    const auto segments = copies_.find_segments(last_id_.index + 1, has_end);
    for (const auto& [file, shared_index] : segments) {
      if (visit_segment(file, gap.limit_to(shared_index))) return file.path;
    }
    for (const auto& [file, shared_index] : copies_.find_log_files(last_id_.index + 1, has_end)) {
      if (visit_log_copy(file, gap.limit_to(shared_index))) return file.path;
    }
    for (const auto& [file, shared_index] : segments) {
      if (has_end && source_.uses_damaged_objects && visit_damaged_segment(file, gap.limit_to(shared_index)))
        return file.path;
    }
    return {};
  }

  // Passes `frame` unless it has been read. Returns false if it does not continue the ledger within `gap`.
  bool visit_frame_copy(const SharedFrame& frame, const Gap& gap, bool must_continue) {
    const FrameHeader& header = frame->header;
    if (header.get_last_id().index <= last_id_.index) return true;
    if (is_filled(gap) || header.term > gap.max_term.value_or(header.term) ||
        header.get_last_id().index > gap.last_shared_index || source_.branch.leaves_branch(*frame) ||
        ((must_continue || gap.has_branches) && header.get_previous_id() != last_id_))
      return false;
    pass_record(frame);
    last_id_ = header.get_last_id();
    if (damaged_tail_) {
      damaged_tail_->frame_byte_count += get_log_record_size(*frame);
      damaged_tail_->last_certificate_byte_count = 0;
      damaged_tail_->last_frame = frame;
      damaged_tail_->last_frame_file.reset();
    }
    return true;
  }

  // This and the next three return false if no frame continues the ledger.
  bool visit_frame_copies(const std::vector<SharedFrame>& frames, const Gap& gap, bool must_continue) {
    const EntryId initial_id = last_id_;
    for (const SharedFrame& frame : frames) {
      if (!visit_frame_copy(frame, gap, must_continue)) break;
    }
    return last_id_ != initial_id;
  }

  bool visit_segment(const SegmentFile& file, const Gap& gap) {
    const FramesObject object = read_frames_object(file);
    if (object.error.empty()) return visit_frame_copies(object.frames, gap, false);
    // The damage of another directory is reported when that one is read.
    if (is_own_file(file.path)) add_object_damage(Kind::bypassed, object.error);
    return false;
  }

  bool visit_damaged_segment(const SegmentFile& file, const Gap& gap) {
    const FramesObject object = read_frames_object(file);
    if (object.error.empty()) return false;
    add_object_damage(Kind::unrecovered, object.error);
    return visit_frame_copies(object.frames, gap, true);
  }

  bool visit_log_copy(const StoredLogFile& file, const Gap& gap) {
    const EntryId initial_id = last_id_;
    scan_stored_log_file(file, [&](const LogRecord& record) {
      if (const auto* frame = std::get_if<SharedFrame>(&record)) return visit_frame_copy(*frame, gap, true);
      if (last_id_ == initial_id) return true;
      pass_record(record);
      if (damaged_tail_ && !damaged_tail_->is_exhausted()) {
        damaged_tail_->last_certificate_byte_count = get_log_record_size(std::get<CommitCertificate>(record));
        damaged_tail_->certificate_byte_count += damaged_tail_->last_certificate_byte_count;
      }
      return true;
    });
    if (damaged_tail_ && last_id_ != initial_id) damaged_tail_->last_frame_file = file;
    return last_id_ != initial_id;
  }

  const LedgerSource& source_;
  const RecordVisitor& visit_record_;
  ReadReport& report_;
  FrameCopies copies_;
  EntryId last_id_;
  LogIndex log_index_ = 0;  // The highest entry that the log has shown, also before source_.start_id.
  bool has_passed_log_frame_ = false;
  std::map<LogIndex, Digest> overlap_digests_;  // Of the frames that a later log file may repeat.
  LogIndex conflicting_file_index_ = 0;
  std::vector<PendingDamage> pending_damage_;  // Since the log's last frame.
  LogIndex damaged_file_index_ = 0;            // The first index of the file in which pending_damage_ starts.
  std::pair<StoredLogFile, LogDamage> last_damage_;
  std::optional<DamagedTail> damaged_tail_;  // Only while it is being replaced.
  LogIndex tail_index_ = UINT64_MAX;         // A data directory has evicted no entry from this one on.
  LogIndex last_foreign_index_ = 0;          // The last entry that another directory has supplied.
};

}  // namespace

uint64_t estimate_frame_bytes(const LedgerSource& source, LogIndex last_index) {
  uint64_t byte_count = 0;
  for (const StoredLogFile& file : list_required_log_files(source)) {
    if (file.first_index <= last_index) byte_count += file_size(file.path);
  }
  for (const std::filesystem::path& directory : list_source_directories(source)) {
    SegmentFiles(directory, ObjectKind::frames)
        .visit_files({source.start_id.index + 1, last_index},
                     [&](const SegmentFile& file) { byte_count += file_size(file.path); });
  }
  return byte_count;
}

void read_ledger_records(const LedgerSource& source, const RecordVisitor& visit_record, ReadReport& report) {
  RecordMerger merger(source, visit_record, report);
  try {
    merger.visit_log();
    merger.visit_remaining_frames();
  } catch (const ReadingStop&) {
    return;
  }
}

void read_ledger_frames(const LedgerSource& source, LogIndex last_index,
                        const std::function<void(const SharedFrame&)>& visit_frame) {
  LogIndex read_index = source.start_id.index;
  const auto visit_record = [&](const LogRecord& record) {
    if (const auto* frame = std::get_if<SharedFrame>(&record)) {
      if ((*frame)->header.first_index != read_index + 1) return false;
      visit_frame(*frame);
      read_index = (*frame)->header.get_last_id().index;
    }
    return read_index < last_index;
  };
  ReadReport report;
  if (read_index < last_index) read_ledger_records(source, visit_record, report);
  if (read_index != last_index) {
    throw_error(ErrorCode::corrupt_data, "the frames of {} end at index {}, expected {}",
                source.directory.string(), read_index, last_index);
  }
}

}  // namespace lemark
