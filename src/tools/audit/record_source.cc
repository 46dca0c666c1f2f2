#include "tools/audit/record_source.h"

#include "common/codec.h"
#include "storage/log_file.h"
#include "tools/audit/segment_files.h"

namespace lemark {
namespace {

bool is_resume_frame(const Frame& frame, const Recovery& recovery) {
  return frame.proposal && frame.proposal->signature == Signature{} &&
         frame.proposal->checkpoint.id == recovery.resume_id;
}

// `frame` follows an entry that the recovered ledger has.
bool is_discarded_frame(const Frame& frame, const Recovery& recovery) {
  const FrameHeader& header = frame.header;
  if (header.first_index == recovery.resume_id.index + 1) {
    return std::ranges::none_of(frame.control_entries, [&](const ControlEntry& entry) {
      return entry.kind == EntryKind::governance &&
             compute_recovery_salt(decode_value<SignedProposal>(entry.body).proposal.configuration) ==
                 recovery.salt;
    });
  }
  return header.first_index <= recovery.resume_id.index &&
         is_discarded(header.get_last_id(), recovery.resume_id) && !is_resume_frame(frame, recovery);
}

// Ends read_ledger_records early.
struct ReadingStop : std::exception {};

std::vector<SegmentFiles> open_frames_objects(const LedgerSource& source) {
  std::vector<SegmentFiles> objects{{source.directory, ObjectKind::frames}};
  for (const std::filesystem::path& archive : source.archives) {
    if (archive != source.directory) objects.emplace_back(archive, ObjectKind::frames);
  }
  return objects;
}

// Starts with the file that holds source.start_id, in which certificates may follow that entry.
std::vector<LogIndex> list_required_log_indexes(const LedgerSource& source) {
  std::vector<LogIndex> indexes = list_log_indexes(source.directory);
  const auto successor = std::ranges::upper_bound(indexes, source.start_id.index);
  if (successor != indexes.begin()) indexes.erase(indexes.begin(), std::prev(successor));
  return indexes;
}

// Merges a log with the frames objects of sealed segments. Replicas may have cut their segments at different
// indexes.
class RecordMerger {
 public:
  RecordMerger(const LedgerSource& source, const RecordVisitor& visit_record)
      : recoveries_(source.recoveries),
        followed_count_(recoveries_.size()),
        visit_record_(visit_record),
        frames_objects_(open_frames_objects(source)),
        last_id_(source.start_id),
        is_before_start_(last_id_.index > 0) {}

  void visit_log_record(const LogRecord& record) {
    if (const auto* frame = std::get_if<SharedFrame>(&record)) {
      const FrameHeader& header = (*frame)->header;
      has_log_frame_ = true;
      if (std::exchange(is_before_start_, false) && header.get_last_id().index <= last_id_.index) {
        is_before_start_ = header.get_last_id().index < last_id_.index;
        return;
      }
      if (header.first_index > last_id_.index + 1) {
        select_branch(**frame);
        fill_gap(header.first_index, !recoveries_.empty());
      }
      last_id_ = header.get_last_id();
    }
    if (!is_before_start_) pass_record(record);
  }

  // Segments may belong to another branch than the log's uncommitted tail. Where no segment continues with a
  // recovery, the branch that it discarded is read instead.
  void visit_remaining_segments() {
    const bool has_branches = has_log_frame_ || !recoveries_.empty();
    fill_gap(UINT64_MAX, has_branches);
    while (followed_count_ > 0 && last_id_.index < recoveries_[followed_count_ - 1].resume_id.index) {
      --followed_count_;
      fill_gap(UINT64_MAX, has_branches);
    }
  }

 private:
  void pass_record(const LogRecord& record) const {
    if (!visit_record_(record)) throw ReadingStop();
  }

  // The log of a replica that a recovery replaced needs the discarded segments.
  void select_branch(const Frame& frame) {
    if (!frame.proposal && !frame.certificate) return;
    const Checkpoint& checkpoint =
        frame.proposal ? frame.proposal->checkpoint : frame.certificate->checkpoint;
    const auto is_followed = [&](const Recovery& recovery) {
      return recovery.configuration_number <= checkpoint.configuration_number ||
             frame.header.term > recovery.get_base_term() ||
             !is_discarded(frame.header.get_previous_id(), recovery.resume_id);
    };
    followed_count_ = std::ranges::find_if_not(recoveries_, is_followed) - recoveries_.begin();
  }

  bool is_on_branch(const Frame& frame) const {
    for (size_t number = 0; number < recoveries_.size(); ++number) {
      if ((number < followed_count_ ? is_discarded_frame : is_resume_frame)(frame, recoveries_[number]))
        return false;
    }
    return frame.header.get_previous_id() == last_id_;
  }

  // Visits the frames up to `end_index`, as far as segments hold them.
  void fill_gap(LogIndex end_index, bool has_branches) {
    while (last_id_.index + 1 < end_index) {
      std::vector<SegmentFile> files;
      for (SegmentFiles& objects : frames_objects_)
        std::ranges::copy(objects.find_files(last_id_.index + 1), std::back_inserter(files));
      std::ranges::stable_sort(files, std::greater(),
                               [](const SegmentFile& file) { return file.range.first_index; });
      const auto try_file = [&](const SegmentFile& file) {
        return visit_segment(file.path, end_index, has_branches);
      };
      if (std::ranges::none_of(files, try_file)) return;
    }
  }

  // Returns false if no frame of the segment continues the ledger.
  bool visit_segment(const std::filesystem::path& path, LogIndex end_index, bool has_branches) {
    const EntryId initial_id = last_id_;
    for (const SharedFrame& frame : parse_frames(SharedBytes(read_file(get_posix_file_system(), path)))) {
      if (frame->header.get_last_id().index <= last_id_.index) continue;
      if (last_id_.index + 1 >= end_index || (has_branches && !is_on_branch(*frame))) break;
      pass_record(frame);
      last_id_ = frame->header.get_last_id();
    }
    return last_id_ != initial_id;
  }

  const std::vector<Recovery>& recoveries_;
  size_t followed_count_;  // The ledger passes through this many of recoveries_.
  const RecordVisitor& visit_record_;
  std::vector<SegmentFiles> frames_objects_;
  EntryId last_id_;
  bool is_before_start_;  // The log has not reached LedgerSource::start_id.
  bool has_log_frame_ = false;
};

}  // namespace

std::vector<LogIndex> list_log_indexes(const std::filesystem::path& directory) {
  if (!std::filesystem::exists(directory / "log")) return {};
  return list_log_files(get_posix_file_system(), directory / "log");
}

EntryId read_last_log_id(const std::filesystem::path& directory) {
  EntryId last_id;
  for (auto indexes = list_log_indexes(directory); !indexes.empty() && last_id.index == 0;
       indexes.pop_back()) {
    scan_log_file(get_posix_file_system(), directory / "log", indexes.back(), [&](const LogRecord& record) {
      if (const auto* frame = std::get_if<SharedFrame>(&record)) last_id = (*frame)->header.get_last_id();
    });
  }
  return last_id;
}

uint64_t estimate_frame_bytes(const LedgerSource& source, LogIndex last_index) {
  uint64_t byte_count = 0;
  for (const LogIndex index : list_required_log_indexes(source)) {
    if (index <= last_index) byte_count += file_size(source.directory / "log" / format_log_file_name(index));
  }
  for (const SegmentFiles& objects : open_frames_objects(source)) {
    objects.visit_files({source.start_id.index + 1, last_index},
                        [&](const SegmentFile& file) { byte_count += file_size(file.path); });
  }
  return byte_count;
}

std::vector<std::filesystem::path> expand_directories(const std::vector<std::filesystem::path>& arguments) {
  std::vector<std::filesystem::path> directories;
  for (const std::filesystem::path& argument : arguments) {
    const std::filesystem::path directory = (argument / "").lexically_normal().parent_path();
    std::vector<std::filesystem::path> children;
    for (const auto& entry : std::filesystem::directory_iterator(directory)) {
      if (std::filesystem::is_directory(entry.path() / "log")) children.push_back(entry.path());
    }
    std::sort(children.begin(), children.end());
    if (children.empty()) {
      if (!std::filesystem::is_directory(directory / "log") &&
          SegmentFiles(directory, ObjectKind::frames).is_empty()) {
        throw_error(ErrorCode::invalid_argument, "{} is neither a replica's data directory nor an archive",
                    directory.string());
      }
      children = {directory};
    }
    directories.insert(directories.end(), children.begin(), children.end());
  }
  return directories;
}

void read_ledger_records(const LedgerSource& source, const RecordVisitor& visit_record,
                         std::vector<std::string>& damage) {
  RecordMerger merger(source, visit_record);
  try {
    for (const LogIndex index : list_required_log_indexes(source)) {
      const auto description =
          scan_log_file(get_posix_file_system(), source.directory / "log", index,
                        [&](const LogRecord& record) { merger.visit_log_record(record); });
      if (description) damage.push_back(*description);
    }
    merger.visit_remaining_segments();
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
  std::vector<std::string> damage;
  if (read_index < last_index) read_ledger_records(source, visit_record, damage);
  if (read_index != last_index) {
    throw_error(ErrorCode::corrupt_data, "the frames of {} end at index {}, expected {}",
                source.directory.string(), read_index, last_index);
  }
}

}  // namespace lemark
