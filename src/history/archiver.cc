#include "history/archiver.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/codec.h"
#include "common/text.h"
#include "io/checksum.h"

namespace lemark {
namespace {

// For a smaller segment, a note costs more than it saves.
constexpr uint64_t min_noted_segment_bytes = uint64_t{64} << 10;
constexpr size_t sample_bytes = 4096;
// Idle steps are 0.5 s apart, so a replica waits 5 s for the note of a segment of 40 MB.
constexpr uint64_t bytes_per_waiting_step = uint64_t{4} << 20;
// A replica that is more segments behind does not wait.
constexpr uint64_t max_waiting_segment_count = 8;
constexpr uint64_t full_check_count_after_failure = 16;

// Returns "" if the segment has no note. The name omits the manifest, which differs between replicas.
std::string format_note_name(SegmentStore& store, const SegmentRecord& record, const CheckRotation& rotation,
                             bool should_evict) {
  if (rotation.replica_count == 1 || record.stored_bytes < min_noted_segment_bytes) return "";
  const auto result = capture_error([&] { return store.read_manifest(record); });
  const auto* manifest = std::get_if<SegmentManifest>(&result);
  if (manifest == nullptr) return "";
  return fmt::format("checks-{}/{}-{}", format_archive_directory(rotation.commit_index),
                     to_hex(compute_sha256(
                         {encode_fields(manifest->range, manifest->index_object, manifest->frames_object)})),
                     should_evict ? "eviction" : "upload");
}

bool has_equal_end(Archive& archive, const std::string& name, ByteView content) {
  const ByteView sample = content.last(std::min(content.size(), sample_bytes));
  return std::ranges::equal(archive.read_range(name, content.size() - sample.size(), sample.size() + 1),
                            sample);
}

// One pass over all copies of one segment.
class SegmentCheck {
 public:
  SegmentCheck(SegmentStore& store, const ArchiveVerifier& verify_archive, const SegmentRecord& record,
               std::string note_name, ArchiverStep& step)
      : store_(store),
        verify_archive_(verify_archive),
        record_(record),
        note_name_(std::move(note_name)),
        step_(step) {
    for (const auto& archive : store.get_archives()) verified_archives_.push_back(archive.get());
  }

  // Replaces each missing or wrong copy by a good one. Returns false if an object has no good copy.
  // A volume can be unmounted at any time, so the identities are checked before and afterwards.
  bool synchronize_copies() {
    drop_unverified_archives();
    if (!note_name_.empty()) find_notes();
    const bool is_complete = synchronize_objects();
    if (is_complete && !note_name_.empty()) write_notes();
    drop_unverified_archives();
    return is_complete;
  }

  // The number of archives in which every object was verified in this pass.
  size_t get_verified_archive_count() const { return verified_archives_.size(); }

 private:
  // Drops each archive for which `visit_archive` throws.
  void visit_archives(const std::function<void(Archive&)>& visit_archive) {
    for (Archive* archive : std::vector(verified_archives_)) {
      try {
        visit_archive(*archive);
      } catch (const Error& error) {
        drop_archive(archive, error);
      }
    }
  }

  void drop_unverified_archives() { visit_archives(verify_archive_); }

  void find_notes() {
    visit_archives([&](Archive& archive) {
      if (has_object(archive, note_name_)) noted_archives_.insert(&archive);
    });
  }

  void write_notes() {
    visit_archives([&](Archive& archive) {
      if (noted_archives_.contains(&archive)) return;
      verify_archive_(archive);
      archive.write_object(note_name_, to_byte_view("lemark/archive-check/v1\n"));
    });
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
        const bool is_noted = content && kind != ObjectKind::manifest && noted_archives_.contains(archive);
        if (!is_noted || !has_equal_end(*archive, name, content->get_view()))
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
  const std::string note_name_;
  ArchiverStep& step_;
  SegmentManifest manifest_;
  std::vector<Archive*> verified_archives_;
  std::set<Archive*> noted_archives_;
  uint64_t bad_copy_count_ = 0;
};

}  // namespace

size_t count_verified_copies(SegmentStore& store, const ArchiveVerifier& verify_archive,
                             const SegmentRecord& record) {
  ArchiverStep step;
  SegmentCheck check(store, verify_archive, record, "", step);
  return check.synchronize_copies() ? check.get_verified_archive_count() : 0;
}

ArchiverStep Archiver::run_step(bool is_disk_low, const CheckRotation& rotation) {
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
  if (!record) return {};
  const std::string note_name =
      remaining_full_check_count_ > 0 ? "" : format_note_name(store_, *record, rotation, should_evict);
  if (!is_disk_low && !note_name.empty() && should_await_note(*record, rotation, note_name)) return {};
  waiting_step_count_ = 0;
  return process_segment(*record, should_evict, note_name);
}

bool Archiver::should_await_note(const SegmentRecord& record, const CheckRotation& rotation,
                                 const std::string& note_name) {
  const CatalogTotals totals = store_.get_catalog().get_totals();
  const uint64_t excess_bytes =
      totals.resident_bytes - std::min(totals.resident_bytes, local_retention_bytes_);
  if (compute_checksum(to_byte_view(note_name)) % rotation.replica_count == rotation.replica_index ||
      std::max(totals.unarchived_count, excess_bytes / record.stored_bytes) > max_waiting_segment_count ||
      ++waiting_step_count_ > record.stored_bytes / bytes_per_waiting_step) {
    return false;
  }
  const auto lacks_note = capture_error([&] {
    return !std::ranges::all_of(store_.get_archives(),
                                [&](const auto& archive) { return has_object(*archive, note_name); });
  });
  return lacks_note.index() == 0 && std::get<bool>(lacks_note);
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

ArchiverStep Archiver::process_segment(const SegmentRecord& record, bool should_evict,
                                       const std::string& note_name) {
  ArchiverStep step;
  const size_t archive_count = store_.get_archives().size();
  try {
    SegmentCheck check(store_, verify_archive_, record, note_name, step);
    const bool is_complete = check.synchronize_copies();
    if (remaining_full_check_count_ > 0) --remaining_full_check_count_;
    if (!step.error.empty() || step.repaired_copy_count > 0)
      remaining_full_check_count_ = full_check_count_after_failure;
    if (!is_complete) {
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
