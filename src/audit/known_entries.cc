#include "audit/known_entries.h"

#include <algorithm>

#include "audit/segment_objects.h"
#include "common/error.h"

namespace lemark {

LogIndex find_last_known_index(const LedgerSource& source, EntryId last_id) {
  const LedgerBranch& branch = source.branch;
  LogIndex last_index = last_id.index;
  const auto add_entry = [&](EntryId id, const CommitCertificate* certificate = nullptr) {
    const Epoch* signer =
        certificate != nullptr && id.index > last_index ? branch.find_signing_epoch(*certificate) : nullptr;
    const bool is_required =
        signer != nullptr ? branch.requires_entry(*signer, id) : !branch.is_discarded_after(id, last_id);
    if (id.term >= last_id.term && is_required) last_index = std::max(last_index, id.index);
  };

  std::vector<StoredLogFile> files = list_quarantined_log_files(source.directory);
  if (const auto log_files = list_stored_log_files(source.directory); !log_files.empty()) {
    files.push_back(log_files.back());
    // The name of a file has no term, so it counts only where no frame shows the branch.
    if (read_last_frame_id({&files.back(), 1}).index == 0)
      add_entry({last_id.term, std::max<LogIndex>(files.back().first_index, 1) - 1});
  }
  for (const StoredLogFile& file : files) {
    scan_stored_log_file(file, [&](const LogRecord& record) {
      const auto* frame = std::get_if<SharedFrame>(&record);
      add_entry(frame != nullptr ? (*frame)->header.get_last_id()
                                 : std::get<CommitCertificate>(record).checkpoint.id,
                std::get_if<CommitCertificate>(&record));
      return true;
    });
  }

  std::map<std::filesystem::path, CommitCertificate> certificates;  // By frames object.
  const IndexRange later_range{last_id.index + 1, UINT64_MAX};
  SegmentFiles(source.directory, ObjectKind::manifest).visit_files(later_range, [&](const SegmentFile& file) {
    const auto result = capture_error([&] { return read_segment_manifest(file.path); });
    const auto* manifest = std::get_if<SegmentManifest>(&result);
    // A table of the reference tree has no certificate.
    if (manifest == nullptr || manifest->chunks.empty()) return;
    const std::filesystem::path frames_path = get_object_path(file.path, *manifest, ObjectKind::frames);
    if (branch.get_last_index_on_side(frames_path) != UINT64_MAX) return;
    if (branch.find_signing_epoch(manifest->certificate) != nullptr)
      certificates[frames_path] = manifest->certificate;
    // The upload of a segment starts with its manifest.
    const bool may_be_uploading =
        is_archived_object(file.path) && file.range.contains_index(later_range.first_index);
    if (!may_be_uploading)
      add_entry({manifest->certificate.checkpoint.id.term, manifest->range.last_index},
                &manifest->certificate);
  });
  SegmentFiles(source.directory, ObjectKind::frames).visit_files(later_range, [&](const SegmentFile& file) {
    const LogIndex named_index =
        is_archived_object(file.path) ? file.range.last_index : file.range.first_index;
    if (is_archived_object(file.path) && named_index <= last_index) return;
    if (branch.get_last_index_on_side(file.path) != UINT64_MAX) return;
    const FramesObject object = read_frames_object(file);
    add_entry(object.error.empty() && !object.frames.empty() ? object.frames.back()->header.get_last_id()
                                                             : EntryId{last_id.term, named_index},
              certificates.contains(file.path) ? &certificates.at(file.path) : nullptr);
  });
  return last_index;
}

}  // namespace lemark
