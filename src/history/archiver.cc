#include "history/archiver.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace lemark {
namespace {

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
    store_.record_check(record_, is_complete && verified_archives_.size() >= min_verified_archive_count);
    return is_complete;
  }

  // Drops the archives that lack an object or its end.
  void find_copies() {
    manifest_ = store_.read_manifest(record_);
    visit_archives([&](Archive& archive) {
      const auto find_object = [&](ObjectKind kind, const Extent& extent) {
        const std::string name = format_object_name(record_.range, kind, extent.digest);
        archive.read_back_object(name, 1);
        if (archive.read_range(name, extent.size - 1, 2).size() != 1)
          throw_error(ErrorCode::corrupt_data, "{} does not have {} bytes", name, extent.size);
      };
      verify_archive_(archive);
      find_object(ObjectKind::manifest, record_.manifest);
      find_object(ObjectKind::index, manifest_.index_object);
      if (!manifest_.chunks.empty()) find_object(ObjectKind::frames, manifest_.frames_object);
    });
  }

  void request_local_copy() { is_local_copy_requested_ = true; }
  void select_archive(Archive& archive) { verified_archives_ = {&archive}; }
  void drop_unverified_archives() { visit_archives(verify_archive_); }

  // The number of archives in which every object was verified in this pass.
  size_t get_verified_archive_count() const { return verified_archives_.size(); }
  const std::vector<Archive*>& get_verified_archives() const { return verified_archives_; }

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

  // The digest proves the content, so an archive that is full, read-only, expiring or a copy can supply it.
  std::optional<SharedBytes> read_unverified_copy(ObjectKind kind, const Extent& extent,
                                                  const std::string& name) const {
    std::optional<SharedBytes> content;
    for (const auto& archive : store_.get_archives()) {
      if (content || archive->is_stalled()) continue;
      describe_failure(
          [&] { content = verify_object(kind, extent, archive->read_range(name, 0, extent.size + 1)); });
    }
    return content;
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
    const bool needs_local_copy =
        (record_.state != SegmentState::evicted || is_local_copy_requested_) && !content;
    std::vector<Archive*> incomplete_archives;
    std::vector<std::pair<Archive*, Error>> unavailable_copies;
    for (Archive* archive : std::vector(verified_archives_)) {
      try {
        content = read_back_copy(archive);
      } catch (const Error& error) {
        // A server that detects its own corruption fails the read as in an outage, but still shows its
        // marker.
        if (error.get_code() == ErrorCode::unavailable) {
          if (!describe_failure([&] { verify_archive_(*archive); }).empty()) {
            drop_archive(archive, error);
            continue;
          }
          unavailable_copies.emplace_back(archive, error);
        }
        // A missing object is normal before the first upload.
        if (record_.state != SegmentState::local || error.get_code() != ErrorCode::not_found) {
          report_bad_copy(archive->get_location(), name, error);
        }
        incomplete_archives.push_back(archive);
      }
    }
    if (!content && (needs_local_copy || !verified_archives_.empty()))
      content = read_unverified_copy(kind, extent, name);
    if (!content) {
      for (const auto& [archive, error] : unavailable_copies) drop_archive(archive, error);
      return std::nullopt;
    }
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
  bool is_local_copy_requested_ = false;
};

size_t count_present_copies(SegmentStore& store, const ArchiveVerifier& verify_archive,
                            const SegmentRecord& record) {
  ArchiverStep step;
  SegmentCheck check(store, verify_archive, record, step);
  return describe_failure([&] { check.find_copies(); }).empty() ? check.get_verified_archive_count() : 0;
}

LogIndex find_first_resident_index(SegmentStore& store) {
  const Catalog& catalog = store.get_catalog();
  LogIndex index = subtract_ranges(catalog.get_gaps(), store.get_lost_ranges().list_abandoned_ranges())
                       .front()
                       .first_index;
  for (const SegmentState state : {SegmentState::local, SegmentState::archived}) {
    if (const auto record = catalog.find_record_from(0, state)) {
      index = std::min(index, record->range.first_index);
    }
  }
  return index;
}

}  // namespace

void ArchiverStep::add_step(const ArchiverStep& other) {
  has_progressed = has_progressed || other.has_progressed;
  has_checked_copies = has_checked_copies || other.has_checked_copies;
  repaired_copy_count += other.repaired_copy_count;
  if (!other.error.empty()) error = other.error;
}

size_t count_verified_copies(SegmentStore& store, const ArchiveVerifier& verify_archive,
                             const SegmentRecord& record) {
  ArchiverStep step;
  SegmentCheck check(store, verify_archive, record, step);
  return check.synchronize_copies() ? check.get_verified_archive_count() : 0;
}

// The state `archived` proves nothing: it may date from when other archives were configured.
void require_verified_copies(SegmentStore& store, const ArchiveVerifier& verify_archive,
                             const SegmentRecord& record) {
  if (store.is_recently_verified(record) &&
      count_present_copies(store, verify_archive, record) >= min_verified_archive_count)
    return;
  if (count_verified_copies(store, verify_archive, record) < min_verified_archive_count)
    throw_error(ErrorCode::unavailable, "segment {} is not in two archives", record.range.first_index);
}

ArchiverStep Archiver::run_step(bool is_disk_low) {
  const size_t archive_count = store_.get_archives().size();
  const bool should_evict =
      archive_count >= min_verified_archive_count &&
      (is_disk_low || store_.get_catalog().get_totals().resident_bytes > local_retention_bytes_);
  store_.discard_lost_records();
  // A step that fails must not keep the others from their turn.
  ArchiverStep step;
  if (const auto record = store_.take_suspect_segment()) step = process_segment(*record, false).step;
  if (!step.has_progressed && should_evict) step.add_step(evict_segment());
  if (!step.has_progressed && archive_count > 0) step.add_step(upload_segment(should_evict));
  if (!step.has_progressed && !is_disk_low && store_.needs_local_copies()) step.add_step(download_segment());
  return step;
}

ArchiverStep Archiver::download_segment() {
  const Catalog& catalog = store_.get_catalog();
  const std::vector<IndexRange> damaged_ranges = store_.get_damaged_ranges();
  if (catalog.get_totals().evicted_count <= damaged_ranges.size()) return {};
  auto record = catalog.find_record_from(download_index_);
  while (record &&
         (record->state != SegmentState::evicted || std::ranges::count(damaged_ranges, record->range) > 0))
    record = catalog.find_record_from(record->range.last_index + 1);
  download_index_ = record ? record->range.last_index + 1 : 0;
  if (!record) return {};
  ArchiverStep step;
  SegmentCheck check(store_, verify_archive_, *record, step);
  check.request_local_copy();
  if (!check.synchronize_copies()) return process_segment(*record, false).step;
  store_.set_state(*record, SegmentState::archived);
  step.has_progressed = true;
  return step;
}

ArchiverStep Archiver::evict_segment() {
  const auto record = find_next_record(eviction_index_, SegmentState::archived);
  if (!record) return {};
  const ArchiverStep step = process_segment(*record, true).step;
  eviction_index_ = step.has_progressed ? 0 : record->range.last_index + 1;
  return step;
}

// While one archive is down, the segments that no archive has come first.
std::optional<SegmentRecord> Archiver::select_upload() const {
  const auto first_record = find_next_record(upload_index_, SegmentState::local);
  auto record = first_record;
  // The bound holds even if another thread changes the catalog.
  for (size_t count = single_copy_indexes_.size(); record; --count) {
    if (!single_copy_indexes_.contains(record->range.first_index)) return record;
    if (count == 0) break;
    record = find_next_record(record->range.last_index + 1, SegmentState::local);
  }
  return first_record;
}

size_t Archiver::count_available_archives() const {
  return std::ranges::count_if(store_.get_archives(), [&](const auto& archive) {
    return describe_failure([&] { verify_archive_(*archive); }).empty();
  });
}

ArchiverStep Archiver::upload_segment(bool should_evict) {
  auto record = find_undamaged_record(0, SegmentState::local);
  if (!record) return {};
  // The uploads that an outage has skipped come first after it, or the archive would keep a gap.
  const size_t available_count = count_available_archives();
  if (available_count > std::exchange(available_archive_count_, available_count)) is_oldest_first_ = true;
  if (!is_oldest_first_) record = select_upload();
  if (!record) return {};
  upload_index_ = record->range.last_index + 1;
  auto [step, verified_archives] = process_segment(*record, should_evict);
  if (!step.has_progressed && available_count > 0) is_oldest_first_ = false;
  if (step.has_progressed) {
    single_copy_indexes_.erase(record->range.first_index);
  } else if (!verified_archives.empty()) {
    step.has_progressed = single_copy_indexes_.insert(record->range.first_index).second;
  }
  return step;
}

ArchiverStep Archiver::verify_logged_segment(const LogStore& log) {
  const Catalog& catalog = store_.get_catalog();
  const LogIndex end_index = find_first_resident_index(store_);
  if (first_unverified_index_ >= end_index || store_.get_archives().size() < min_verified_archive_count)
    return {};
  if (const auto range =
          store_.get_lost_ranges().find_abandoned_range({first_unverified_index_, first_unverified_index_})) {
    first_unverified_index_ = std::min(end_index, range->last_index + 1);
    return {.has_progressed = true};
  }
  const auto frames = capture_error([&] { return log.read_frames(first_unverified_index_, 1); });
  if (const auto* error = std::get_if<Error>(&frames);
      error != nullptr && error->get_code() == ErrorCode::not_found) {
    first_unverified_index_ = std::min(end_index, log.find_next_file_index(first_unverified_index_));
    return {.has_progressed = true};
  }
  const auto record = catalog.find_record_from(first_unverified_index_);
  if (!record || std::ranges::count(store_.get_damaged_ranges(), record->range) > 0) return {};
  return process_segment(*record, false).step;
}

ArchiverStep Archiver::scrub_segment() {
  const uint64_t segment_count = get_segment_count();
  if (segment_count == 0) return {};
  const auto record = store_.get_catalog().find_record_at(scrub_cursor_.take_position(segment_count));
  if (!record) return {};
  // Its check would upload it ahead of older segments, and its own upload checks it anyway.
  if (record->state == SegmentState::local && count_available_archives() > 0) return upload_segment(false);
  return process_segment(*record, false).step;
}

ArchiverStep Archiver::refill_segment(uint64_t position, Archive& target) {
  const auto record = store_.get_catalog().find_record_at(position);
  if (!record || record->state == SegmentState::local) return {.has_progressed = true};
  ArchiverStep target_step;
  SegmentCheck check(store_, verify_archive_, *record, target_step);
  check.select_archive(target);
  describe_failure([&] {
    target_step.has_progressed = check.synchronize_copies() && check.get_verified_archive_count() > 0;
  });
  if (target_step.has_progressed) return target_step;
  auto [step, verified_archives] = process_segment(*record, false);
  // Without a good copy, it has progressed if the segment is rebuilt and uploaded again.
  if (!verified_archives.empty()) step.has_progressed = std::ranges::count(verified_archives, &target) > 0;
  return step;
}

LogIndex Archiver::get_first_resident_index() const {
  return std::min(first_unverified_index_, find_first_resident_index(store_));
}

std::optional<SegmentRecord> Archiver::find_next_record(LogIndex index, SegmentState state) const {
  const auto record = find_undamaged_record(index, state);
  return record ? record : find_undamaged_record(0, state);
}

std::optional<SegmentRecord> Archiver::find_undamaged_record(LogIndex index, SegmentState state) const {
  const std::vector<IndexRange> damaged_ranges = store_.get_damaged_ranges();
  auto record = store_.get_catalog().find_record_from(index, state);
  while (record && std::ranges::count(damaged_ranges, record->range) > 0) {
    record = store_.get_catalog().find_record_from(record->range.last_index + 1, state);
  }
  return record;
}

Archiver::CheckResult Archiver::process_segment(const SegmentRecord& record, bool should_evict) {
  CheckResult result;
  ArchiverStep& step = result.step;
  const size_t archive_count = store_.get_archives().size();
  try {
    SegmentCheck check(store_, verify_archive_, record, step);
    if (!check.synchronize_copies()) {
      // An unreachable archive probably still has the segment. Fetching it again would fill the disk.
      const bool has_unreachable_archive = check.get_verified_archive_count() < archive_count;
      if (record.state == SegmentState::evicted && has_unreachable_archive) return result;
      spdlog::error("segment {} has no good copy; rebuilding it", record.range.first_index);
      store_.mark_damaged(record);
      step.has_progressed = true;
      return result;
    }
    result.verified_archives = check.get_verified_archives();
    if (result.verified_archives.size() < std::min(archive_count, min_verified_archive_count)) return result;
    SegmentRecord current = record;
    if (current.state == SegmentState::local && archive_count > 0) {
      store_.set_state(current, SegmentState::archived);
      current.state = SegmentState::archived;
      // This renews the markers, so no clone that lacks the segment has them when the local copy goes.
      check.drop_unverified_archives();
      should_evict = should_evict && check.get_verified_archive_count() >= min_verified_archive_count;
    }
    if (should_evict && current.state == SegmentState::archived)
      store_.set_state(current, SegmentState::evicted);
    if ((should_evict || record.state == SegmentState::evicted) &&
        archive_count >= min_verified_archive_count && record.range.contains_index(first_unverified_index_))
      first_unverified_index_ = record.range.last_index + 1;
    step.has_progressed = step.has_checked_copies = true;
  } catch (const Error& error) {
    step.error = error.what();
  }
  return result;
}

}  // namespace lemark
