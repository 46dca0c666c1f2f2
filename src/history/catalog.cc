#include "history/catalog.h"

#include <sodium.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/codec.h"
#include "io/unreadable_blocks.h"

namespace lemark {
namespace {

constexpr size_t stored_entry_bytes = catalog_entry_bytes + sizeof(Digest);
constexpr size_t entries_per_read = 4096;

static_assert(sizeof(Digest) == crypto_auth_KEYBYTES);
static_assert(sizeof(Digest) == crypto_auth_BYTES);

Bytes encode_with_mac(const CatalogEntry& entry, const Digest& mac_key) {
  Bytes encoded = encode_catalog_entry(entry);
  Digest mac{};
  crypto_auth(mac.data(), encoded.data(), encoded.size(), mac_key.data());
  ByteWriter(encoded).write_fields(mac);
  return encoded;
}

std::optional<CatalogEntry> decode_with_mac(ByteView encoded, const Digest& mac_key) {
  const ByteView body = encoded.first(catalog_entry_bytes);
  if (crypto_auth_verify(body.data() + body.size(), body.data(), body.size(), mac_key.data()) != 0) {
    return std::nullopt;
  }
  return decode_catalog_entry(body);
}

std::optional<SegmentRecord> get_segment_record(const std::optional<CatalogEntry>& entry) {
  return entry && entry->level == 0 ? std::optional(entry->record) : std::nullopt;
}

}  // namespace

Catalog::Catalog(FileSystem& file_system, std::filesystem::path path, const Digest& mac_key,
                 size_t page_entry_count, std::vector<std::shared_ptr<Archive>> archives)
    : file_system_(file_system),
      path_(std::move(path)),
      mac_key_(mac_key),
      page_entry_count_(page_entry_count),
      pages_(file_system, path_.string() + "-pages", std::move(archives)) {
  if (file_system_.has_path(path_)) load_file();
}

void Catalog::load_file() {
  const auto file = file_system_.open_file(path_, OpenMode::read_write);
  file->sync_data();
  Bytes buffer(entries_per_read * stored_entry_bytes);
  size_t invalid_count = 0;
  size_t unreadable_count = 0;
  uint64_t file_size = 0;
  for (size_t size = buffer.size(); size == buffer.size();) {
    size = std::min(buffer.size(), file->get_size() - file_size);
    unreadable_count += read_around_damage(*file, file_size, std::span(buffer).first(size));
    for (size_t offset = 0; offset + stored_entry_bytes <= size; offset += stored_entry_bytes) {
      const auto entry = decode_with_mac(ByteView(buffer).subspan(offset, stored_entry_bytes), mac_key_);
      if (entry) apply_entry(*entry);
      if (!entry) ++invalid_count;
      file_size += stored_entry_bytes;
    }
  }
  // Without a size, the next record replaces the file.
  if (unreadable_count == 0) file_size_ = file_size;
  if (invalid_count > 0) spdlog::warn("{} has {} torn or edited records", path_.string(), invalid_count);
}

void Catalog::write_file(const Entries& entries) {
  Bytes content;
  for (const CatalogEntry& entry : entries) ByteWriter(content).write_raw(encode_with_mac(entry, mac_key_));
  file_size_.reset();
  replace_file(file_system_, path_, content);
  file_size_ = content.size();
}

// Ignores an entry that overlaps another, unless both are segments of the same range.
void Catalog::apply_entry(const CatalogEntry& entry) {
  const SegmentRecord& record = entry.record;
  const auto [first_index, last_index] = record.range;
  const std::lock_guard lock(mutex_);
  const auto position = find_entry_from(entries_, first_index);
  if (position == entries_.end() || position->record.range.first_index > last_index) {
    const auto gap = gaps_.extract(std::prev(gaps_.upper_bound(first_index)));
    if (gap.key() < first_index) gaps_[gap.key()] = first_index - 1;
    if (gap.mapped() > last_index) gaps_[last_index + 1] = gap.mapped();
    segment_count_ += entry.segment_count;
    entries_.insert(position, entry);
  } else if (position->record.range != record.range || position->level > 0 || entry.level > 0) {
    return;
  } else if (const SegmentRecord old = std::exchange(position->record, record);
             old.state != SegmentState::evicted) {
    resident_last_indexes_[old.state].erase(last_index);
    resident_bytes_ -= old.stored_bytes;
  }
  if (record.state == SegmentState::evicted) return;
  resident_last_indexes_[record.state].insert(last_index);
  resident_bytes_ += record.stored_bytes;
}

bool Catalog::can_put_range(IndexRange range) const {
  const auto record = find_record_from(range.first_index);
  return !record || record->range == range || record->range.first_index > range.last_index;
}

void Catalog::put_record(const SegmentRecord& record) {
  unfold_pages(record.range.first_index, 0);
  if (!file_size_ || !file_system_.has_path(path_)) write_file(entries_);
  const auto file = file_system_.open_file(path_, OpenMode::read_write);
  file->write_at(file_size_.value(), encode_with_mac({record}, mac_key_));
  file->sync_data();
  file_system_.sync_directory(path_.parent_path());
  *file_size_ += stored_entry_bytes;
  apply_entry({record});
  if (record.state != SegmentState::evicted) return;
  uint8_t level = 0;
  while (fold_page(level)) ++level;
}

void Catalog::replace_entries(size_t position, size_t count, const CatalogPage& replacements) {
  Entries entries = entries_;
  const auto begin = entries.begin() + static_cast<ptrdiff_t>(position);
  entries.insert(entries.erase(begin, begin + static_cast<ptrdiff_t>(count)), replacements.begin(),
                 replacements.end());
  assign_entries(std::move(entries), replacements.empty());
}

void Catalog::assign_entries(Entries entries, bool is_loss) {
  write_file(entries);
  const std::lock_guard lock(mutex_);
  if (is_loss) ++loss_count_;
  entries_.swap(entries);
  gaps_.clear();
  segment_count_ = 0;
  LogIndex next_index = 1;
  for (const auto& [record, level, segment_count] : entries_) {
    if (record.range.first_index > next_index) gaps_[next_index] = record.range.first_index - 1;
    next_index = record.range.last_index + 1;
    segment_count_ += segment_count;
  }
  gaps_[next_index] = UINT64_MAX;
}

size_t Catalog::unfold_pages(LogIndex index, uint8_t level) {
  while (true) {
    const auto entry = find_entry_from(entries_, index);
    const size_t position = entry - entries_.begin();
    if (entry == entries_.end() || entry->level <= level || !entry->record.range.contains_index(index)) {
      return position;
    }
    replace_entries(position, 1, *read_page(*entry));
  }
}

bool Catalog::fold_page(uint8_t level) {
  const auto [begin, end] = find_foldable_entries(entries_, level, page_entry_count_);
  if (begin == end) return false;
  replace_entries(begin - entries_.begin(), end - begin, {pages_.write_page(CatalogPage(begin, end))});
  return true;
}

IndexRange Catalog::find_missing_part(IndexRange range) const {
  const std::lock_guard lock(mutex_);
  const auto gap =
      std::ranges::find_if(gaps_, [&](const auto& entry) { return entry.second >= range.first_index; });
  return intersect_ranges(range, {gap->first, gap->second});
}

CatalogPage Catalog::select_missing_entries(const CatalogPage& entries, LogIndex last_index) const {
  std::unique_lock lock(mutex_);
  const std::set<Digest> discarded_digests = discarded_page_digests_;
  lock.unlock();
  CatalogPage selected_entries;
  for (const CatalogEntry& entry : entries) {
    const IndexRange part = intersect_ranges(find_missing_part(entry.record.range), {1, last_index});
    // A page that was lost is taken again only if it has become readable.
    if (part == entry.record.range && !discarded_digests.contains(entry.record.manifest.digest)) {
      selected_entries.push_back(entry);
    } else if (entry.level > 0 && part.first_index <= part.last_index) {
      describe_failure([&] {
        std::ranges::copy(select_missing_entries(*pages_.read_page(entry), last_index),
                          std::back_inserter(selected_entries));
      });
    }
  }
  return selected_entries;
}

uint64_t Catalog::insert_entries(const CatalogPage& entries) {
  const uint64_t old_segment_count = segment_count_;
  Entries merged_entries = entries_;
  for (const CatalogEntry& entry : entries) {
    const IndexRange range = entry.record.range;
    if (find_missing_part(range) == range)
      merged_entries.insert(find_entry_from(merged_entries, range.first_index), entry);
  }
  assign_entries(std::move(merged_entries), false);
  return segment_count_ - old_segment_count;
}

std::optional<IndexRange> Catalog::discard_lost_page() {
  std::unique_lock lock(mutex_);
  const std::optional<CatalogEntry> lost = std::exchange(lost_page_, std::nullopt);
  lock.unlock();
  if (!lost) return std::nullopt;
  const IndexRange range = lost->record.range;
  const size_t position = unfold_pages(range.first_index, lost->level);
  if (position == entries_.size() ||
      entries_[position].record.manifest.digest != lost->record.manifest.digest) {
    return std::nullopt;
  }
  spdlog::error("{} has lost the page for indexes {} to {}; rebuilding them", path_.string(),
                range.first_index, range.last_index);
  replace_entries(position, 1, {});
  lock.lock();
  discarded_page_digests_.insert(lost->record.manifest.digest);
  return range;
}

std::shared_ptr<const CatalogPage> Catalog::read_page(const CatalogEntry& entry) const {
  try {
    return pages_.read_page(entry);
  } catch (const Error& error) {
    const std::lock_guard lock(mutex_);
    if (error.get_code() == ErrorCode::corrupt_data) lost_page_ = entry;
    throw_error(ErrorCode::unavailable, "cannot read a page of {}: {}", path_.string(), error.what());
  }
}

std::optional<CatalogEntry> Catalog::descend_pages(const auto& select_entry) const {
  std::unique_lock lock(mutex_);
  const auto top_entry = select_entry(entries_);
  if (top_entry == entries_.end()) return std::nullopt;
  CatalogEntry entry = *top_entry;
  lock.unlock();
  while (entry.level > 0) {
    const auto page = read_page(entry);
    const auto child = select_entry(*page);
    if (child == page->end()) break;
    entry = *child;
  }
  return entry;
}

std::optional<SegmentRecord> Catalog::find_record_at(uint64_t position) const {
  return get_segment_record(
      descend_pages([&](const auto& entries) { return find_entry_at(entries, position); }));
}

std::optional<SegmentRecord> Catalog::find_record_from(LogIndex index) const {
  return get_segment_record(
      descend_pages([&](const auto& entries) { return find_entry_from(entries, index); }));
}

std::optional<SegmentRecord> Catalog::find_record_from(LogIndex index, SegmentState state) const {
  const std::lock_guard lock(mutex_);
  const auto& last_indexes = resident_last_indexes_.at(state);
  const auto last_index = last_indexes.lower_bound(index);
  if (last_index == last_indexes.end()) return std::nullopt;
  return find_entry_from(entries_, *last_index)->record;
}

std::optional<SegmentRecord> Catalog::find_resident_record(LogIndex index) const {
  const std::lock_guard lock(mutex_);
  const auto entry = find_entry_from(entries_, index);
  if (entry == entries_.end() || entry->record.state == SegmentState::evicted ||
      !entry->record.range.contains_index(index))
    return std::nullopt;
  return entry->record;
}

std::optional<SegmentRecord> Catalog::find_record_through(LogIndex index) const {
  return get_segment_record(descend_pages([&](const auto& entries) {
    const auto next = std::ranges::partition_point(
        entries, [&](const CatalogEntry& entry) { return entry.record.range.first_index <= index; });
    return next == entries.begin() ? entries.end() : std::prev(next);
  }));
}

// A page can span `created_at` although none of its entries does. The result then includes the whole page.
std::optional<IndexRange> Catalog::find_range_created_in(TimeRange created_at) const {
  const auto is_match = [&](const CatalogEntry& entry) {
    return entry.record.created_at.overlaps_range(created_at);
  };
  const auto first =
      descend_pages([&](const auto& entries) { return std::ranges::find_if(entries, is_match); });
  const auto last = descend_pages([&](const auto& entries) {
    const auto match = std::find_if(entries.rbegin(), entries.rend(), is_match);
    return match == entries.rend() ? entries.end() : std::prev(match.base());
  });
  if (!first || !last) return std::nullopt;
  return IndexRange{first->record.range.first_index, last->record.range.last_index};
}

std::optional<IndexRange> Catalog::estimate_range_created_in(TimeRange created_at) const {
  const auto is_match = [&](const CatalogEntry& entry) {
    return entry.record.created_at.overlaps_range(created_at);
  };
  const std::lock_guard lock(mutex_);
  const auto first = std::ranges::find_if(entries_, is_match);
  if (first == entries_.end()) return std::nullopt;
  const auto last = std::find_if(entries_.rbegin(), entries_.rend(), is_match);
  return IndexRange{first->record.range.first_index, last->record.range.last_index};
}

std::vector<IndexRange> Catalog::get_gaps() const {
  const std::lock_guard lock(mutex_);
  std::vector<IndexRange> gaps;
  gaps.reserve(gaps_.size());
  for (const auto& [first_index, last_index] : gaps_) gaps.push_back({first_index, last_index});
  return gaps;
}

CatalogTotals Catalog::get_totals() const {
  const std::lock_guard lock(mutex_);
  const size_t local_count = resident_last_indexes_.at(SegmentState::local).size();
  const size_t archived_count = resident_last_indexes_.at(SegmentState::archived).size();
  return {segment_count_, local_count, segment_count_ - local_count - archived_count, resident_bytes_};
}

}  // namespace lemark
