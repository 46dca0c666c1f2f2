#include "tools/recovery/early_forks.h"

#include "common/error.h"
#include "tools/audit/segment_objects.h"

namespace lemark {
namespace {

// The last log file repeats the highest earlier certificate.
std::optional<Checkpoint> find_last_certified_checkpoint(const std::filesystem::path& directory,
                                                         const ConfigurationHistory& history) {
  const std::vector<StoredLogFile> files = list_stored_log_files(directory);
  for (auto file = files.rbegin(); file != files.rend(); ++file) {
    std::multimap<LogIndex, CommitCertificate, std::greater<>> certificates;
    scan_stored_log_file(*file, [&](const LogRecord& record) {
      const auto* frame = std::get_if<SharedFrame>(&record);
      const auto certificate = frame != nullptr ? (*frame)->certificate : std::get<CommitCertificate>(record);
      if (certificate) certificates.emplace(certificate->checkpoint.id.index, *certificate);
      return true;
    });
    // It also skips the certificates that a recovery has discarded.
    for (const auto& entry : certificates) {
      const CommitCertificate& certificate = entry.second;
      const auto verify_certificate = [&] {
        verify_commit_certificate(history.get_certifying_configuration(certificate.checkpoint), certificate);
      };
      if (describe_failure(verify_certificate).empty()) return certificate.checkpoint;
    }
    if (!certificates.empty()) break;
  }
  return std::nullopt;
}

// Appends the intact frames of `directory` that hold an entry with `id`.
void find_frames(const std::filesystem::path& directory, EntryId id, std::vector<SharedFrame>& frames) {
  const auto add_frame = [&](const SharedFrame& frame) {
    const FrameHeader& header = frame->header;
    const bool is_resume_frame = frame->proposal && frame->proposal->signature == Signature{};
    if (header.term == id.term && header.first_index <= id.index && id.index <= header.get_last_id().index &&
        !is_resume_frame)
      frames.push_back(frame);
  };
  for (const SegmentFile& file : SegmentFiles(directory, ObjectKind::frames).find_files(id.index)) {
    if (const FramesObject object = read_frames_object(file); object.error.empty())
      std::ranges::for_each(object.frames, add_frame);
  }
  const std::vector<StoredLogFile> files = list_stored_log_files(directory);
  const auto successor = std::ranges::upper_bound(files, id.index, {}, &StoredLogFile::first_index);
  if (successor == files.begin()) return;
  scan_stored_log_file(*std::prev(successor), [&](const LogRecord& record) {
    if (const auto* frame = std::get_if<SharedFrame>(&record)) add_frame(*frame);
    return true;
  });
}

}  // namespace

void reject_early_forks(const AuditContext& context, const AuditedLedger& selected,
                        const std::filesystem::path& snapshot_owner, const WarningHandler& report_warning) {
  for (const std::filesystem::path& source : context.archives) {
    if (source == snapshot_owner) continue;
    std::optional<Checkpoint> checkpoint;
    // The replay has reported a source that cannot be read.
    describe_failure([&] { checkpoint = find_last_certified_checkpoint(source, *selected.history); });
    if (!checkpoint || checkpoint->id.index > selected.start_index) continue;
    std::vector<SharedFrame> frames;
    find_frames(snapshot_owner, checkpoint->id, frames);
    const bool has_owner_copy = !frames.empty();
    for (const std::filesystem::path& archive : context.archives) {
      if (!has_owner_copy && !exists(archive / "log")) find_frames(archive, checkpoint->id, frames);
    }
    const auto is_contradicting = [&](const SharedFrame& frame) {
      return !frame->proposal || frame->proposal->checkpoint != *checkpoint;
    };
    if (!selected.terms.holds_entry(checkpoint->id) || std::ranges::any_of(frames, is_contradicting)) {
      throw_error(ErrorCode::corrupt_data,
                  "{} lacks the certified checkpoint {} of {}; `lemark audit` explains the difference",
                  snapshot_owner.string(), format_transaction_id(checkpoint->id), source.string());
    }
    if (frames.empty()) {
      report_warning(fmt::format("{} ends at checkpoint {}, with which no other source can be compared",
                                 source.string(), format_transaction_id(checkpoint->id)));
    }
  }
}

}  // namespace lemark
