#include "history/segment_store.h"

#include <algorithm>
#include <charconv>

#include "api/lost_entries.h"
#include "common/codec.h"
#include "history/leaf_block.h"

namespace lemark {
namespace {

// About 2,000 segments of the default size.
constexpr size_t max_cached_manifest_bytes = size_t{64} << 20;
// About one part for each of 40 feeds.
constexpr size_t max_cached_index_part_bytes = size_t{64} << 20;
constexpr size_t max_bucket_read_bytes = size_t{4} << 20;
// A request to an archive costs more than reading this many unneeded bytes.
constexpr size_t max_archive_gap_bytes = size_t{256} << 10;
constexpr size_t max_suspect_count = 1024;
constexpr size_t max_recent_check_count = 128;
constexpr std::string_view local_copies_file_name = "needs-local-copies";
constexpr std::array all_object_kinds{ObjectKind::manifest, ObjectKind::index, ObjectKind::frames};

class SealedSegmentReader final : public SegmentReader {
 public:
  SealedSegmentReader(SegmentStore& store, const SegmentRecord& record,
                      const std::shared_ptr<const SegmentManifest>& manifest, IndexPart prefetched_part)
      : SegmentReader(manifest->range, {manifest, &manifest->certificate}),
        store_(store),
        record_(record),
        manifest_(manifest),
        prefetched_part_(std::make_shared<const IndexPart>(std::move(prefetched_part))) {
    if (manifest->chunks.empty()) {
      throw_error(ErrorCode::corrupt_data, "segment {} has no frames", record.range.first_index);
    }
  }

  bool has_member_index(SearchKey member_key) override {
    return has_member_index_marker(load_bucket(member_key), member_key);
  }
  std::vector<uint64_t> find_key_entries(std::span<const SearchKey> keys) override {
    return store_.find_key_entries(record_, *manifest_, keys, key_value_mask);
  }
  bool is_evicted() const override { return record_.state == SegmentState::evicted; }
  void prefetch_pages(IndexRange range) override {
    const uint64_t base_page = get_range().first_index >> page_level;
    prefetched_part_ = store_.load_pages(record_, *manifest_, (range.first_index >> page_level) - base_page,
                                         (range.last_index >> page_level) - base_page);
  }

 private:
  Bytes read_extent(const Extent& extent) {
    const std::optional<ByteView> content = prefetched_part_->find_extent(extent);
    return content ? to_bytes(*content) : store_.read_index_extent(record_, *manifest_, extent);
  }

  const std::vector<uint64_t>& load_bucket(SearchKey key) {
    if (bucket_key_ != key) bucket_entries_ = store_.read_key_entries(record_, *manifest_, key, key);
    bucket_key_ = key;
    return bucket_entries_;
  }

  std::vector<SharedFrame> read_chunk(LogIndex index) override {
    return store_.read_chunk(record_, *manifest_, find_chunk(manifest_->chunks, index));
  }

  std::optional<Digest> find_stored_node(unsigned level, uint64_t position) override {
    if (const Digest* node = find_tree_node(manifest_->nodes, level, position)) return *node;
    const bool is_whole_block = level == block_level && get_range().contains_index(position << level) &&
                                get_range().contains_index(((position + 1) << level) - 1);
    return is_whole_block ? std::optional(read_block_record(position).root) : std::nullopt;
  }

  LeafList read_block(uint64_t block) override {
    return decode_leaf_block(read_extent(read_block_record(block).extent));
  }

  std::vector<uint16_t> find_key_blocks(SearchKey key, uint64_t /*min_block*/) override {
    return find_key_values(load_bucket(key), key);
  }

  const BlockRecord& read_block_record(uint64_t block) {
    const LogIndex first_index = get_range().first_index;
    const uint64_t page = block >> (page_level - block_level);
    if (cached_page_ != page) {
      const Extent& extent = manifest_->pages[page - (first_index >> page_level)];
      block_records_ = decode_value<std::vector<BlockRecord>>(read_extent(extent));
      cached_page_ = page;
    }
    const uint64_t offset = block - (std::max(first_index, page << page_level) >> block_level);
    if (offset >= block_records_.size()) throw_error(ErrorCode::corrupt_data, "block {} is missing", block);
    return block_records_[offset];
  }

  SegmentStore& store_;
  SegmentRecord record_;
  std::shared_ptr<const SegmentManifest> manifest_;
  std::optional<uint64_t> cached_page_;
  std::vector<BlockRecord> block_records_;
  std::optional<SearchKey> bucket_key_;
  std::vector<uint64_t> bucket_entries_;
  std::shared_ptr<const IndexPart> prefetched_part_;
};

}  // namespace

ByteView IndexPart::read_extent(const Extent& extent) const {
  const ByteView bytes = slice_extent(content, {extent.offset - offset, extent.size});
  verify_extent(bytes, extent);
  return bytes;
}

std::optional<ByteView> IndexPart::find_extent(const Extent& extent) const {
  std::optional<ByteView> bytes;
  if (contains_extent(extent)) describe_failure([&] { bytes = read_extent(extent); });
  return bytes;
}

std::string format_local_object_name(IndexRange range, ObjectKind kind) {
  return fmt::format("{:020}{}", range.first_index, get_object_extension(kind));
}

SegmentStore::SegmentStore(FileSystem& file_system, std::filesystem::path directory, const Digest& mac_key,
                           const HistoryOptions& options, const LogStore& log, unsigned layout_file_shift)
    : file_system_(file_system),
      directory_(std::move(directory)),
      archive_reader_(options.archives),
      log_(log),
      run_archive_loop_(options.run_archive_loop),
      catalog_(file_system, directory_ / "catalog", mac_key, options.catalog_page_entry_count,
               options.archives),
      layouts_(file_system, directory_ / "layouts", layout_file_shift),
      manifests_(max_cached_manifest_bytes),
      index_parts_(max_cached_index_part_bytes) {
  const std::filesystem::path path = directory_ / local_copies_file_name;
  if (!file_system_.has_path(path)) return;
  needs_local_copies_ = options.archives.size() == 1;
  if (options.archives.size() > 1) file_system_.remove_file(path);
}

void SegmentStore::require_local_copies() {
  file_system_.create_directories(directory_);
  replace_file(file_system_, directory_ / local_copies_file_name, {});
  needs_local_copies_ = true;
}

std::filesystem::path SegmentStore::get_local_path(IndexRange range, ObjectKind kind) const {
  return directory_ / format_local_object_name(range, kind);
}

std::vector<MerkleFrontier> SegmentStore::list_uncataloged_frontiers() const {
  std::vector<MerkleFrontier> frontiers;
  describe_failure([&] {
    const std::vector<IndexRange> gaps = catalog_.get_gaps();
    std::vector<std::string> names = file_system_.list_directory(directory_);
    std::erase_if(names, [&](const std::string& name) {
      LogIndex first_index = 0;
      std::from_chars(name.data(), name.data() + name.size(), first_index);
      return name != format_local_object_name({first_index}, ObjectKind::manifest) ||
             std::ranges::none_of(gaps, [&](IndexRange gap) { return gap.contains_index(first_index); });
    });
    if (names.empty()) return;
    const SegmentManifest manifest =
        parse_segment_manifest(read_file(file_system_, directory_ / std::ranges::min(names)));
    for (const uint64_t tree_size : {manifest.range.first_index, manifest.range.last_index + 1})
      frontiers.push_back(build_frontier(make_manifest_node_reader(manifest), tree_size));
  });
  describe_failure([&] {
    const Bytes encoded = read_file(file_system_, directory_ / recovered_frontiers_file_name);
    std::ranges::move(decode_value<std::vector<MerkleFrontier>>(encoded), std::back_inserter(frontiers));
  });
  return frontiers;
}

bool SegmentStore::is_current(const SegmentRecord& record) const {
  const auto current = catalog_.find_record_from(record.range.first_index);
  return current && current->manifest.digest == record.manifest.digest;
}

void SegmentStore::add_segment(const EncodedSegment& segment, ByteView frames_object) {
  const SegmentManifest& manifest = segment.manifest;
  const Bytes encoded = encode_segment_manifest(manifest);
  const std::lock_guard write_lock(write_mutex_);
  if (!catalog_.can_put_range(manifest.range)) return;
  file_system_.create_directories(directory_);
  const auto frames_path = get_local_path(manifest.range, ObjectKind::frames);
  if (!frames_object.empty()) {
    replace_file(file_system_, frames_path, frames_object);
  } else if (file_system_.has_path(frames_path)) {
    file_system_.remove_file(frames_path);
  }
  replace_file(file_system_, get_local_path(manifest.range, ObjectKind::index), segment.index_object);
  replace_file(file_system_, get_local_path(manifest.range, ObjectKind::manifest), encoded);
  catalog_.put_record(make_segment_record(manifest, encoded));
  const std::lock_guard lock(mutex_);
  damaged_ranges_.erase(manifest.range.first_index);
}

void SegmentStore::set_state(SegmentRecord record, SegmentState state) {
  if (state == SegmentState::evicted) cache_layout(record);
  const std::lock_guard write_lock(write_mutex_);
  if (record.state == state || !is_current(record)) return;
  if (state == SegmentState::evicted) {
    // A crash before the record is written leaves a segment that is restored and evicted again.
    for (const ObjectKind kind : all_object_kinds) {
      const auto path = get_local_path(record.range, kind);
      if (file_system_.has_path(path)) file_system_.remove_file(path);
    }
    file_system_.sync_directory(directory_);
  }
  record.state = state;
  catalog_.put_record(record);
}

// The selection may wait for an archive, so it must not block the sealing.
uint64_t SegmentStore::adopt_entries(const CatalogPage& entries, LogIndex last_index) {
  const CatalogPage selected_entries = catalog_.select_missing_entries(entries, last_index);
  if (selected_entries.empty()) return 0;
  const std::lock_guard write_lock(write_mutex_);
  file_system_.create_directories(directory_);
  return catalog_.insert_entries(selected_entries);
}

void SegmentStore::discard_lost_records() {
  const std::lock_guard write_lock(write_mutex_);
  const std::optional<IndexRange> range = catalog_.discard_lost_page();
  if (!range) return;
  const std::lock_guard lock(mutex_);
  std::erase_if(damaged_ranges_, [&](const auto& entry) { return range->contains_index(entry.first); });
}

std::unique_ptr<SegmentReader> SegmentStore::open_reader(const SegmentRecord& record) {
  return std::make_unique<SealedSegmentReader>(*this, record, load_manifest(record), IndexPart{});
}

std::unique_ptr<SegmentReader> SegmentStore::open_prefetched_reader(const SegmentRecord& record,
                                                                    IndexRange range) {
  auto [manifest, part] = load_manifest_and_part(
      record, [&](const IndexLayout& layout) { return layout.get_page_extent(record.range, range); });
  return std::make_unique<SealedSegmentReader>(*this, record, manifest, std::move(part));
}

std::vector<uint64_t> SegmentStore::read_bucket(const SegmentRecord& record, SearchKey key) {
  const auto [manifest, part] = load_manifest_and_part(
      record, [&](const IndexLayout& layout) { return layout.get_bucket_extent(key); });
  const auto content = part.find_extent(manifest->buckets[get_bucket_index(key, manifest->buckets.size())]);
  if (!content || content->size() < sizeof(uint64_t)) return read_key_entries(record, *manifest, key, key);
  std::vector<uint64_t> entries(content->size() / sizeof(uint64_t));
  std::memcpy(entries.data(), content->data(), entries.size() * sizeof(uint64_t));
  return entries;
}

void SegmentStore::cache_layout(const SegmentRecord& record) {
  if (layouts_.find_layout(record)) return;
  describe_failure([&] { layouts_.save_layout(record, make_index_layout(read_manifest(record))); });
}

std::pair<std::shared_ptr<const SegmentManifest>, IndexPart> SegmentStore::load_manifest_and_part(
    const SegmentRecord& record, const std::function<Extent(const IndexLayout&)>& select_extent) {
  if (record.state != SegmentState::evicted) return {load_manifest(record), IndexPart{}};
  std::shared_ptr<const SegmentManifest> manifest;
  IndexPart part;
  // After a failure, the caller falls back to a verified read, which reports the cause.
  const auto read_part = [&](const IndexLayout& layout) {
    const Extent extent = select_extent(layout);
    if (extent.size == 0) return;
    archive_reader_.read_extent(
        format_object_name(record.range, ObjectKind::index, layout.index_digest), extent,
        [&](Bytes content) {
          part = {extent.offset, std::move(content)};
        },
        [](const auto&...) {});
  };
  const std::optional<IndexLayout> cached_layout = layouts_.find_layout(record);
  if (cached_layout) {
    run_archive_loop_(2, [&](size_t index) {
      if (index == 0) manifest = load_manifest(record);
      if (index == 1) read_part(*cached_layout);
    });
  } else {
    manifest = load_manifest(record);
  }
  if (const IndexLayout layout = make_index_layout(*manifest); layout != cached_layout) {
    layouts_.save_layout(record, layout);
    read_part(layout);
  }
  return {std::move(manifest), std::move(part)};
}

SegmentManifest SegmentStore::read_manifest(const SegmentRecord& record) {
  return parse_segment_manifest(
      read_verified_extent(record, ObjectKind::manifest, record.manifest.digest, record.manifest));
}

std::shared_ptr<const SegmentManifest> SegmentStore::load_manifest(const SegmentRecord& record) {
  return manifests_.find_or_create(record.manifest.digest, record.manifest.size, [&] {
    return std::make_shared<const SegmentManifest>(read_manifest(record));
  });
}

Bytes SegmentStore::read_index_extent(const SegmentRecord& record, const SegmentManifest& manifest,
                                      const Extent& extent) {
  return read_verified_extent(record, ObjectKind::index, manifest.index_object.digest, extent);
}

// Each page follows its blocks.
std::shared_ptr<const IndexPart> SegmentStore::load_pages(const SegmentRecord& record,
                                                          const SegmentManifest& manifest, size_t first_page,
                                                          size_t last_page) {
  const auto get_end_offset = [&](size_t page) {
    return manifest.pages[page].offset + manifest.pages[page].size;
  };
  const uint32_t offset = first_page == 0 ? 0 : get_end_offset(first_page - 1);
  const Extent extent{offset, get_end_offset(last_page) - offset};
  return index_parts_.find_or_create({manifest.index_object.digest, first_page, last_page}, extent.size, [&] {
    const auto part = std::make_shared<IndexPart>();
    read_any_copy(record, ObjectKind::index, manifest.index_object.digest, extent, [&](Bytes content) {
      *part = {offset, std::move(content)};
      for (size_t page = first_page; page <= last_page; ++page) {
        for (const auto& block :
             decode_value<std::vector<BlockRecord>>(part->read_extent(manifest.pages[page]))) {
          part->read_extent(block.extent);
        }
      }
    });
    return part;
  });
}

std::vector<uint64_t> SegmentStore::read_key_entries(const SegmentRecord& record,
                                                     const SegmentManifest& manifest, SearchKey min_key,
                                                     SearchKey max_key) {
  const size_t first_bucket = get_bucket_index(min_key, manifest.buckets.size());
  const size_t last_bucket = get_bucket_index(max_key, manifest.buckets.size());
  const auto buckets = std::span(manifest.buckets).subspan(first_bucket, last_bucket + 1 - first_bucket);
  const uint32_t offset = buckets.front().offset;
  const Extent extent{offset, buckets.back().offset + buckets.back().size - offset};
  std::vector<uint64_t> entries(extent.size / sizeof(uint64_t));
  if (entries.empty()) return entries;
  read_any_copy(record, ObjectKind::index, manifest.index_object.digest, extent, [&](const Bytes& content) {
    ByteReader reader(content);
    for (const Extent& bucket : buckets) verify_extent(reader.read_raw(bucket.size), bucket);
    std::memcpy(entries.data(), content.data(), entries.size() * sizeof(uint64_t));
  });
  return entries;
}

std::vector<uint64_t> SegmentStore::find_key_entries(const SegmentRecord& record,
                                                     const SegmentManifest& manifest,
                                                     std::span<const uint64_t> keys, uint64_t value_mask) {
  const auto get_bucket = [&](uint64_t key) {
    return &manifest.buckets[get_bucket_index(key, manifest.buckets.size())];
  };
  const size_t max_gap_bytes = record.state == SegmentState::evicted ? max_archive_gap_bytes : 0;
  std::vector<uint64_t> matches;
  std::vector<uint64_t> entries;
  for (auto begin = keys.begin(); begin != keys.end();) {
    Extent extent = *get_bucket(*begin);
    auto end = begin + 1;
    for (; end != keys.end() && extent.size < max_bucket_read_bytes; ++end) {
      const Extent& bucket = *get_bucket(*end);
      if (bucket.offset > extent.offset + extent.size + max_gap_bytes) break;
      extent.size = bucket.offset + bucket.size - extent.offset;
    }
    // After a damaged bucket, the next copy continues at that bucket.
    const auto search_buckets = [&](const Bytes& content) {
      while (begin != end) {
        const Extent* bucket = get_bucket(*begin);
        const ByteView bytes = slice_extent(content, {bucket->offset - extent.offset, bucket->size});
        verify_extent(bytes, *bucket);
        entries.resize(bytes.size() / sizeof(uint64_t));
        if (!entries.empty()) std::memcpy(entries.data(), bytes.data(), entries.size() * sizeof(uint64_t));
        const auto next = std::find_if(begin, end, [&](uint64_t key) { return get_bucket(key) != bucket; });
        append_matching_entries(entries, {std::exchange(begin, next), next}, value_mask, matches);
      }
    };
    if (extent.size > 0)
      read_any_copy(record, ObjectKind::index, manifest.index_object.digest, extent, search_buckets);
    begin = end;
  }
  return matches;
}

Bytes SegmentStore::read_verified_extent(const SegmentRecord& record, ObjectKind kind,
                                         const Digest& object_digest, const Extent& extent) {
  Bytes result;
  read_any_copy(record, kind, object_digest, extent, [&](Bytes content) {
    verify_extent(content, extent);
    result = std::move(content);
  });
  return result;
}

std::vector<SharedFrame> SegmentStore::read_chunk(const SegmentRecord& record,
                                                  const SegmentManifest& manifest, const FrameChunk& chunk) {
  if (record.state != SegmentState::evicted) {
    auto frames = capture_error([&] { return read_chunk_from_log(log_, chunk); });
    if (frames.index() == 0) return std::get<0>(std::move(frames));
  }
  std::vector<SharedFrame> frames;
  read_any_copy(record, ObjectKind::frames, manifest.frames_object.digest, chunk.extent,
                [&](Bytes content) { frames = parse_chunk(chunk, SharedBytes(std::move(content))); });
  return frames;
}

void SegmentStore::read_any_copy(const SegmentRecord& record, ObjectKind kind, const Digest& object_digest,
                                 const Extent& extent, const ExtentConsumer& consume_bytes) {
  std::string causes;
  bool has_read_failed = false;
  const auto handle_failure = [&](const std::string& location, const Error& error) {
    has_read_failed |=
        error.get_code() == ErrorCode::unavailable || error.get_code() == ErrorCode::io_failure;
    causes += fmt::format("; {}: {}", location, error.what());
    const std::lock_guard lock(mutex_);
    // Checking a damaged segment again would starve its successor, which its repair may need first.
    if (error.get_code() != ErrorCode::unavailable && suspect_indexes_.size() < max_suspect_count &&
        !damaged_ranges_.contains(record.range.first_index)) {
      suspect_indexes_.insert(record.range.first_index);
    }
  };
  if (record.state != SegmentState::evicted) {
    try {
      const auto file = file_system_.open_file(get_local_path(record.range, kind), OpenMode::read_random);
      return consume_bytes(read_file_range(*file, extent.offset, extent.size));
    } catch (const Error& error) {
      handle_failure("local", error);
    }
  }
  const std::string name = format_object_name(record.range, kind, object_digest);
  if (archive_reader_.read_extent(name, extent, consume_bytes, handle_failure)) return;
  const std::string message = fmt::format("no copy of {} is readable{}",
                                          get_local_path(record.range, kind).filename().string(), causes);
  if (has_read_failed) throw Error(ErrorCode::unavailable, message);
  // The catalog can still have the record of an abandoned segment.
  const std::optional<IndexRange> lost_range = get_lost_ranges().find_abandoned_range(record.range);
  throw LostObjectError(ErrorCode::unavailable,
                        lost_range && get_lost_ranges().is_abandoned(record.range)
                            ? describe_lost_entries(lost_range->first_index, lost_range->last_index)
                            : message);
}

LocalObject SegmentStore::read_local_object(const SegmentRecord& record, const SegmentManifest* manifest,
                                            ObjectKind kind) {
  const auto path = get_local_path(record.range, kind);
  if (kind != ObjectKind::frames || file_system_.has_path(path)) {
    const auto file = file_system_.open_file(path, OpenMode::read_only);
    return {read_file_range(*file, 0, std::min(file->get_size(), record.stored_bytes))};
  }
  Bytes content;
  content.reserve(manifest->frames_object.size);
  for (const FrameChunk& chunk : manifest->chunks) {
    for (const SharedFrame& frame : read_chunk_from_log(log_, chunk)) {
      ByteWriter(content).write_fields(frame->encoded);
    }
  }
  return {std::move(content), true};
}

void SegmentStore::write_local_object(const SegmentRecord& record, ObjectKind kind, ByteView content) {
  const std::lock_guard write_lock(write_mutex_);
  if (is_current(record)) replace_file(file_system_, get_local_path(record.range, kind), content);
}

// The catalog may read a page from the disk, so it is searched without mutex_, which the replica thread
// takes.
std::optional<SegmentRecord> SegmentStore::take_suspect_segment() {
  while (true) {
    std::unique_lock lock(mutex_);
    if (suspect_indexes_.empty()) return std::nullopt;
    const LogIndex first_index = suspect_indexes_.extract(suspect_indexes_.begin()).value();
    lock.unlock();
    const auto record = catalog_.find_record_from(first_index);
    if (record && record->range.first_index == first_index) return record;
  }
}

void SegmentStore::mark_damaged(const SegmentRecord& record) {
  const std::lock_guard write_lock(write_mutex_);
  if (!is_current(record)) return;
  const std::lock_guard lock(mutex_);
  if (!damaged_ranges_.try_emplace(record.range.first_index, record.range).second) return;
  // The repair is verified against the successor, so that is checked next.
  const LogIndex next_index = record.range.last_index + 1;
  if (!damaged_ranges_.contains(next_index)) suspect_indexes_.insert(next_index);
}

void SegmentStore::record_check(const SegmentRecord& record, bool has_two_copies) {
  const std::lock_guard lock(mutex_);
  if (recent_checks_.size() == max_recent_check_count) recent_checks_.pop_back();
  recent_checks_.emplace_front(record.manifest.digest, has_two_copies);
}

bool SegmentStore::is_recently_verified(const SegmentRecord& record) const {
  const std::lock_guard lock(mutex_);
  const auto check =
      std::ranges::find(recent_checks_, record.manifest.digest, &std::pair<Digest, bool>::first);
  return check != recent_checks_.end() && check->second;
}

bool SegmentStore::has_suspect_segment() const {
  const std::lock_guard lock(mutex_);
  return !suspect_indexes_.empty();
}

std::vector<IndexRange> SegmentStore::get_damaged_ranges() const {
  const std::lock_guard lock(mutex_);
  std::vector<IndexRange> ranges;
  ranges.reserve(damaged_ranges_.size());
  for (const auto& [first_index, range] : damaged_ranges_) ranges.push_back(range);
  return ranges;
}

}  // namespace lemark
