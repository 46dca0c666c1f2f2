#include "tools/audit/known_entries.h"

#include <algorithm>

#include "common/error.h"
#include "tools/audit/segment_objects.h"

namespace lemark {

KnownEntries find_known_entries(const LedgerSource& source, EntryId last_id, uint64_t configuration_number) {
  KnownEntries known{last_id.index, last_id.index};
  const auto add_entry = [&](EntryId id, LogIndex& last_index,
                             const CommitCertificate* certificate = nullptr) {
    const auto has_discarded_entry = [&](const Recovery& recovery) {
      // The terms cannot tell the branches apart if the ledger that was read has not skipped them.
      const bool is_unskipped =
          (last_id.index > recovery.resume_id.index && recovery.has_discarded_entry(last_id)) ||
          (certificate != nullptr && recovery.is_unskipped_certificate(*certificate));
      return recovery.has_discarded_entry(id) && !is_unskipped;
    };
    if (id.term >= last_id.term && std::ranges::none_of(source.recoveries, has_discarded_entry))
      last_index = std::max(last_index, id.index);
  };

  std::vector<StoredLogFile> files = list_quarantined_log_files(source.directory);
  if (const auto log_files = list_stored_log_files(source.directory); !log_files.empty()) {
    files.push_back(log_files.back());
    // The name of a file has no term, so it counts only where no frame shows the branch.
    if (read_last_frame_id({&files.back(), 1}).index == 0)
      add_entry({last_id.term, std::max<LogIndex>(files.back().first_index, 1) - 1}, known.last_index);
  }
  for (const StoredLogFile& file : files) {
    scan_stored_log_file(file, [&](const LogRecord& record) {
      const auto* frame = std::get_if<SharedFrame>(&record);
      add_entry(frame != nullptr ? (*frame)->header.get_last_id()
                                 : std::get<CommitCertificate>(record).checkpoint.id,
                known.last_index, std::get_if<CommitCertificate>(&record));
      return true;
    });
  }

  const auto is_replaced = [&](const Checkpoint& checkpoint) {
    return is_of_replaced_replicas(checkpoint, configuration_number, source.recoveries);
  };
  const IndexRange later_range{last_id.index + 1, UINT64_MAX};
  SegmentFiles(source.directory, ObjectKind::manifest).visit_files(later_range, [&](const SegmentFile& file) {
    const auto result = capture_error([&] { return read_segment_manifest(file.path); });
    const auto* manifest = std::get_if<SegmentManifest>(&result);
    // A table of the reference tree has no certificate.
    if (manifest == nullptr || manifest->chunks.empty() || is_replaced(manifest->certificate.checkpoint))
      return;
    // The upload of a segment starts with its manifest.
    const bool may_be_uploading =
        is_archived_object(file.path) && file.range.contains_index(later_range.first_index);
    add_entry({manifest->certificate.checkpoint.id.term, manifest->range.last_index},
              may_be_uploading ? known.last_sealed_index : known.last_index, &manifest->certificate);
  });
  SegmentFiles(source.directory, ObjectKind::frames).visit_files(later_range, [&](const SegmentFile& file) {
    const LogIndex named_index =
        is_archived_object(file.path) ? file.range.last_index : file.range.first_index;
    if (is_archived_object(file.path) && named_index <= known.last_index) return;
    const FramesObject object = read_frames_object(file);
    const auto has_replaced_checkpoint = [&](const SharedFrame& frame) {
      return frame->proposal && frame->header.get_last_id().index > last_id.index &&
             is_replaced(frame->proposal->checkpoint);
    };
    if (object.error.empty() && std::ranges::any_of(object.frames, has_replaced_checkpoint)) return;
    add_entry(object.error.empty() && !object.frames.empty() ? object.frames.back()->header.get_last_id()
                                                             : EntryId{last_id.term, named_index},
              known.last_index);
  });
  known.last_sealed_index = std::max(known.last_sealed_index, known.last_index);
  return known;
}

}  // namespace lemark
