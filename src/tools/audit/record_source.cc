#include "tools/audit/record_source.h"

#include <map>

#include "common/codec.h"
#include "common/text.h"
#include "history/manifest.h"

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

// Merges a log with the frames objects of sealed segments. Replicas may have cut their segments at different
// indexes.
class RecordMerger {
 public:
  RecordMerger(const LedgerSource& source, const std::function<void(const LogRecord&)>& visit_record)
      : recoveries_(source.recoveries), followed_count_(recoveries_.size()), visit_record_(visit_record) {
    add_segments(source.directory);
    for (const std::filesystem::path& archive : source.archives) add_segments(archive);
  }

  void visit_log_record(const LogRecord& record) {
    if (const auto* frame = std::get_if<SharedFrame>(&record)) {
      const FrameHeader& header = (*frame)->header;
      if (header.first_index > last_id_.index + 1) {
        select_branch(**frame);
        fill_gap(header.first_index, !recoveries_.empty());
      }
      last_id_ = header.get_last_id();
    }
    visit_record_(record);
  }

  // Segments may belong to another branch than the log's uncommitted tail. Where no segment continues with a
  // recovery, the branch that it discarded is read instead.
  void visit_remaining_segments() {
    const bool has_branches = last_id_.index > 0 || !recoveries_.empty();
    fill_gap(UINT64_MAX, has_branches);
    while (followed_count_ > 0 && last_id_.index < recoveries_[followed_count_ - 1].resume_id.index) {
      --followed_count_;
      fill_gap(UINT64_MAX, has_branches);
    }
  }

 private:
  void add_segments(const std::filesystem::path& directory) {
    for (const auto& path : list_files(directory, get_object_extension(ObjectKind::frames)))
      unread_paths_.emplace(parse_first_index(path), path);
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
    auto candidate = unread_paths_.lower_bound(last_id_.index + 1);
    while (last_id_.index + 1 < end_index && candidate != unread_paths_.end()) {
      const EntryId initial_id = last_id_;
      bool is_exhausted = true;
      for (const SharedFrame& frame :
           parse_frames(SharedBytes(read_file(get_posix_file_system(), candidate->second)))) {
        if (frame->header.get_last_id().index <= last_id_.index) continue;
        is_exhausted = last_id_.index + 1 < end_index && (!has_branches || is_on_branch(*frame));
        if (!is_exhausted) break;
        visit_record_(frame);
        last_id_ = frame->header.get_last_id();
      }
      candidate = is_exhausted ? unread_paths_.erase(candidate) : std::next(candidate);
      if (last_id_ != initial_id) candidate = unread_paths_.lower_bound(last_id_.index + 1);
    }
  }

  const std::vector<Recovery>& recoveries_;
  size_t followed_count_;  // The ledger passes through this many of recoveries_.
  const std::function<void(const LogRecord&)>& visit_record_;
  std::multimap<LogIndex, std::filesystem::path, std::greater<>> unread_paths_;  // By first index.
  EntryId last_id_;
};

// Stops read_ledger_records.
struct ReadingComplete : std::exception {};

}  // namespace

std::vector<std::filesystem::path> list_files(const std::filesystem::path& directory,
                                              std::string_view extension) {
  std::vector<std::filesystem::path> paths;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    if (entry.path().extension() == extension) paths.push_back(entry.path());
  }
  std::sort(paths.begin(), paths.end());
  return paths;
}

LogIndex parse_first_index(const std::filesystem::path& path) {
  constexpr size_t index_digit_count = 20;
  std::string digits = path.filename().string().substr(0, index_digit_count);
  return parse_decimal(path.string(), digits.erase(0, digits.find_first_not_of('0')));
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
          list_files(directory, get_object_extension(ObjectKind::frames)).empty()) {
        throw_error(ErrorCode::invalid_argument, "{} is neither a replica's data directory nor an archive",
                    directory.string());
      }
      children = {directory};
    }
    directories.insert(directories.end(), children.begin(), children.end());
  }
  return directories;
}

std::vector<std::string> read_ledger_records(const LedgerSource& source,
                                             const std::function<void(const LogRecord&)>& visit_record) {
  RecordMerger merger(source, visit_record);
  std::vector<std::string> damage;
  if (std::filesystem::exists(source.directory / "log")) {
    damage = scan_log_directory(get_posix_file_system(), source.directory / "log",
                                [&](const LogRecord& record) { merger.visit_log_record(record); });
  }
  merger.visit_remaining_segments();
  return damage;
}

void read_ledger_frames(const LedgerSource& source, LogIndex last_index,
                        const std::function<void(const SharedFrame&)>& visit_frame) {
  try {
    read_ledger_records(source, [&](const LogRecord& record) {
      const auto* frame = std::get_if<SharedFrame>(&record);
      if (frame == nullptr) return;
      visit_frame(*frame);
      if ((*frame)->header.get_last_id().index == last_index) throw ReadingComplete();
    });
  } catch (const ReadingComplete&) {
    return;
  }
  throw_error(ErrorCode::corrupt_data, "{} changed while it was read; stop its replica",
              source.directory.string());
}

}  // namespace lemark
