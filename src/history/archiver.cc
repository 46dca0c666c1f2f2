#include "history/archiver.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/codec.h"

namespace lemark {
namespace {

constexpr size_t min_verified_archive_count = 2;

// One pass over all copies of one segment.
class SegmentCheck {
 public:
  SegmentCheck(SegmentStore& store, const ArchiveVerifier& verify_archive, const SegmentRecord& record,
               ArchiverStep& step)
      : store_(store), verify_archive_(verify_archive), record_(record), step_(step) {
    for (const auto& archive : store.get_archives()) verified_archives_.push_back(archive.get());
  }

  // Replaces each missing or wrong copy by a good one. Returns false if an object has no good copy.
  // A volume can be unmounted at any time, so the identities are checked before and afterwards.
  bool synchronize_copies() {
    drop_unverified_archives();
    const bool is_complete = synchronize_objects();
    drop_unverified_archives();
    return is_complete;
  }

  // The number of archives from which every object was read back and verified in this pass.
  size_t get_verified_archive_count() const { return verified_archives_.size(); }

 private:
  void drop_unverified_archives() {
    for (Archive* archive : std::vector(verified_archives_)) {
      try {
        verify_archive_(*archive);
      } catch (const Error& error) {
        drop_archive(archive, error);
      }
    }
  }

  bool synchronize_objects() {
    const auto manifest = synchronize_object(ObjectKind::manifest, record_.manifest);
    if (!manifest) return false;
    manifest_ = parse_segment_manifest(manifest->get_view());
    return synchronize_object(ObjectKind::index, manifest_.index_object).has_value() &&
           (manifest_.chunks.empty() ||
            synchronize_object(ObjectKind::frames, manifest_.frames_object).has_value());
  }

  SharedBytes verify_object(ObjectKind kind, const Extent& extent, Bytes bytes) const {
    SharedBytes content(std::move(bytes));
    if (kind != ObjectKind::frames || content.size() != extent.size) {
      verify_extent(content.get_view(), extent);
      return content;
    }
    for (const FrameChunk& chunk : manifest_.chunks) {
      parse_chunk(chunk,
                  content.share_slice(content.get_view().subspan(chunk.extent.offset, chunk.extent.size)));
    }
    return content;
  }

  void drop_archive(Archive* archive, const Error& error) {
    step_.error = fmt::format("archive {}: {}", archive->get_location(), error.what());
    std::erase(verified_archives_, archive);
  }

  void report_bad_copy(std::string_view location, const std::string& name, const Error& error) {
    spdlog::warn("the copy of {} in {} is bad: {}", name, location, error.what());
    ++bad_copy_count_;
  }

  std::optional<SharedBytes> synchronize_object(ObjectKind kind, const Extent& extent) {
    const std::string name = format_object_name(record_.range, kind, extent.digest);
    std::optional<SharedBytes> content;
    const auto read_back_copy = [&](Archive* archive) {
      Bytes copy = archive->read_back_object(name, extent.size + 1);
      // Comparing with a verified copy is several times faster than hashing.
      if (content && std::ranges::equal(copy, content->get_view())) return *content;
      return verify_object(kind, extent, std::move(copy));
    };
    if (record_.state != SegmentState::evicted) {
      try {
        auto [bytes, is_verified] = store_.read_local_object(record_, &manifest_, kind);
        content = is_verified ? SharedBytes(std::move(bytes)) : verify_object(kind, extent, std::move(bytes));
      } catch (const Error& error) {
        report_bad_copy("the data directory", name, error);
      }
    }
    const bool needs_local_copy = record_.state != SegmentState::evicted && !content;
    std::vector<Archive*> incomplete_archives;
    for (Archive* archive : std::vector(verified_archives_)) {
      try {
        content = read_back_copy(archive);
      } catch (const Error& error) {
        if (error.get_code() == ErrorCode::unavailable) {
          drop_archive(archive, error);
          continue;
        }
        // A missing object is normal before the first upload.
        if (record_.state != SegmentState::local || error.get_code() != ErrorCode::not_found) {
          report_bad_copy(archive->get_location(), name, error);
        }
        incomplete_archives.push_back(archive);
      }
    }
    if (!content) return std::nullopt;
    for (Archive* archive : incomplete_archives) {
      try {
        verify_archive_(*archive);
        archive->write_object(name, content->get_view());
        read_back_copy(archive);
      } catch (const Error& error) {
        drop_archive(archive, error);
      }
    }
    if (needs_local_copy) store_.write_local_object(record_, kind, content->get_view());
    if (step_.error.empty()) step_.repaired_copy_count += std::exchange(bad_copy_count_, 0);
    return content;
  }

  SegmentStore& store_;
  const ArchiveVerifier& verify_archive_;
  const SegmentRecord& record_;
  ArchiverStep& step_;
  SegmentManifest manifest_;
  std::vector<Archive*> verified_archives_;
  uint64_t bad_copy_count_ = 0;
};

}  // namespace

ArchiverStep Archiver::run_step(bool is_disk_low) {
  const size_t archive_count = store_.get_archives().size();
  const bool should_evict =
      archive_count >= min_verified_archive_count &&
      (is_disk_low || store_.get_catalog().get_totals().resident_bytes > local_retention_bytes_);
  store_.discard_lost_records();
  auto record = store_.take_suspect_segment();
  if (record) return process_segment(*record, false);
  if (should_evict) record = find_undamaged_record(0, SegmentState::archived);
  if (!record && archive_count > 0) {
    // While one archive is down, the cursor lets the others receive every segment.
    record = find_undamaged_record(upload_index_, SegmentState::local);
    if (!record) record = find_undamaged_record(0, SegmentState::local);
    if (record) upload_index_ = record->range.last_index + 1;
  }
  return record ? process_segment(*record, should_evict) : ArchiverStep{};
}

ArchiverStep Archiver::scrub_segment() {
  const uint64_t segment_count = store_.get_catalog().get_totals().segment_count;
  if (segment_count == 0) return {};
  const uint64_t position = scrub_position_ % segment_count;
  scrub_position_ = position + 1;
  const auto record = store_.get_catalog().find_record_at(position);
  return record ? process_segment(*record, false) : ArchiverStep{};
}

LogIndex Archiver::get_first_resident_index() const {
  const Catalog& catalog = store_.get_catalog();
  LogIndex index = catalog.get_gaps().front().first_index;
  for (const SegmentState state : {SegmentState::local, SegmentState::archived}) {
    if (const auto record = catalog.find_record_from(0, state)) {
      index = std::min(index, record->range.first_index);
    }
  }
  return index;
}

std::optional<SegmentRecord> Archiver::find_undamaged_record(LogIndex index, SegmentState state) const {
  const std::vector<IndexRange> damaged_ranges = store_.get_damaged_ranges();
  auto record = store_.get_catalog().find_record_from(index, state);
  while (record && std::ranges::count(damaged_ranges, record->range) > 0) {
    record = store_.get_catalog().find_record_from(record->range.last_index + 1, state);
  }
  return record;
}

ArchiverStep Archiver::process_segment(const SegmentRecord& record, bool should_evict) {
  ArchiverStep step;
  const size_t archive_count = store_.get_archives().size();
  try {
    SegmentCheck check(store_, verify_archive_, record, step);
    if (!check.synchronize_copies()) {
      // An unreachable archive probably still has the segment. Fetching it again would fill the disk.
      const bool has_unreachable_archive = check.get_verified_archive_count() < archive_count;
      if (record.state == SegmentState::evicted && has_unreachable_archive) return step;
      spdlog::error("segment {} has no good copy; rebuilding it", record.range.first_index);
      store_.mark_damaged(record);
      step.has_progressed = true;
      return step;
    }
    if (check.get_verified_archive_count() < std::min(archive_count, min_verified_archive_count)) return step;
    if (record.state != SegmentState::evicted && archive_count > 0) {
      store_.set_state(record, should_evict ? SegmentState::evicted : SegmentState::archived);
    }
    step.has_progressed = true;
  } catch (const Error& error) {
    step.error = error.what();
  }
  return step;
}

}  // namespace lemark
