#include "history/catalog.h"

#include <sodium.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/codec.h"

namespace lemark {
namespace {

constexpr uint8_t format_version = 1;
constexpr size_t records_per_read = 4096;

static_assert(sizeof(Digest) == crypto_auth_KEYBYTES);
static_assert(sizeof(Digest) == crypto_auth_BYTES);

Bytes encode_record(const SegmentRecord& record, const Digest& mac_key) {
  Bytes encoded = encode_fields(format_version, record);
  Digest mac{};
  crypto_auth(mac.data(), encoded.data(), encoded.size(), mac_key.data());
  ByteWriter(encoded).write_fields(mac);
  return encoded;
}

std::optional<SegmentRecord> decode_record(ByteView encoded, const Digest& mac_key) {
  const ByteView body = encoded.first(encoded.size() - sizeof(Digest));
  if (crypto_auth_verify(body.data() + body.size(), body.data(), body.size(), mac_key.data()) != 0) {
    return std::nullopt;
  }
  if (body[0] != format_version) {
    throw_error(ErrorCode::corrupt_data, "history catalog has format version {}, expected {}", body[0],
                format_version);
  }
  return decode_value<SegmentRecord>(body.subspan(1));
}

}  // namespace

Catalog::Catalog(FileSystem& file_system, std::filesystem::path path, const Digest& mac_key)
    : file_system_(file_system), path_(std::move(path)), mac_key_(mac_key) {
  if (!file_system_.has_path(path_)) return;
  const auto file = file_system_.open_file(path_, OpenMode::read_write);
  file->sync_data();
  const size_t record_bytes = encode_record({}, mac_key_).size();
  Bytes buffer(records_per_read * record_bytes);
  size_t invalid_count = 0;
  for (size_t size = buffer.size(); size == buffer.size();) {
    size = file->read_at(file_size_, buffer);
    for (size_t offset = 0; offset + record_bytes <= size; offset += record_bytes) {
      const auto record = decode_record(ByteView(buffer).subspan(offset, record_bytes), mac_key_);
      if (record && can_put_range(record->range)) apply_record(*record);
      if (!record) ++invalid_count;
      file_size_ += record_bytes;
    }
  }
  if (invalid_count > 0) spdlog::warn("{} has {} torn or edited records", path_.string(), invalid_count);
}

size_t Catalog::find_position(LogIndex index) const {
  const auto is_before = [&](const Entry& entry) { return entry.record.range.last_index < index; };
  return std::ranges::partition_point(entries_, is_before) - entries_.begin();
}

bool Catalog::can_put_range(IndexRange range) const {
  const auto record = find_record_from(range.first_index);
  return !record || record->range == range || record->range.first_index > range.last_index;
}

void Catalog::put_record(const SegmentRecord& record) {
  const auto file =
      file_system_.open_file(path_, file_size_ == 0 ? OpenMode::create_or_truncate : OpenMode::read_write);
  const Bytes encoded = encode_record(record, mac_key_);
  file->write_at(file_size_, encoded);
  file->sync_data();
  file_system_.sync_directory(path_.parent_path());
  file_size_ += encoded.size();
  apply_record(record);
}

void Catalog::apply_record(const SegmentRecord& record) {
  const std::lock_guard lock(mutex_);
  const size_t position = find_position(record.range.first_index);
  if (position == entries_.size() || entries_[position].record.range != record.range) {
    insert_entry(position, record);
  } else if (const SegmentRecord old = std::exchange(entries_[position].record, record);
             old.state != SegmentState::evicted) {
    resident_last_indexes_[old.state].erase(old.range.last_index);
    resident_bytes_ -= old.stored_bytes;
  }
  if (record.state == SegmentState::evicted) return;
  resident_last_indexes_[record.state].insert(record.range.last_index);
  resident_bytes_ += record.stored_bytes;
}

void Catalog::insert_entry(size_t position, const SegmentRecord& record) {
  const auto [first_index, last_index] = record.range;
  const auto gap = gaps_.extract(std::prev(gaps_.upper_bound(first_index)));
  if (gap.key() < first_index) gaps_[gap.key()] = first_index - 1;
  if (gap.mapped() > last_index) gaps_[last_index + 1] = gap.mapped();

  const auto [min_time, max_time] = record.created_at;
  const Entry entry{record, std::max(max_time, position > 0 ? entries_[position - 1].prefix_max_time : 0),
                    std::min(min_time, position < entries_.size() ? entries_[position].suffix_min_time
                                                                  : Timestamp{UINT64_MAX})};
  for (size_t later = position; later < entries_.size() && entries_[later].prefix_max_time < max_time;) {
    entries_[later++].prefix_max_time = max_time;
  }
  for (size_t earlier = position; earlier > 0 && entries_[earlier - 1].suffix_min_time > min_time;) {
    entries_[--earlier].suffix_min_time = min_time;
  }
  entries_.insert(entries_.begin() + static_cast<ptrdiff_t>(position), entry);
}

SegmentRecord Catalog::get_record_at(size_t position) const {
  const std::lock_guard lock(mutex_);
  return entries_.at(position).record;
}

std::optional<SegmentRecord> Catalog::find_record_from(LogIndex index) const {
  const std::lock_guard lock(mutex_);
  const size_t position = find_position(index);
  return position < entries_.size() ? std::optional(entries_[position].record) : std::nullopt;
}

std::optional<SegmentRecord> Catalog::find_record_from(LogIndex index, SegmentState state) const {
  const std::lock_guard lock(mutex_);
  const auto& last_indexes = resident_last_indexes_.at(state);
  const auto last_index = last_indexes.lower_bound(index);
  if (last_index == last_indexes.end()) return std::nullopt;
  return entries_[find_position(*last_index)].record;
}

std::optional<IndexRange> Catalog::find_range_created_in(TimeRange created_at) const {
  const std::lock_guard lock(mutex_);
  const auto begin = std::ranges::lower_bound(entries_, created_at.min_time, {}, &Entry::prefix_max_time);
  const auto end = std::ranges::upper_bound(entries_, created_at.max_time, {}, &Entry::suffix_min_time);
  if (begin >= end) return std::nullopt;
  return IndexRange{begin->record.range.first_index, std::prev(end)->record.range.last_index};
}

std::vector<SegmentRecord> Catalog::find_records_in(IndexRange range) const {
  const std::lock_guard lock(mutex_);
  std::vector<SegmentRecord> records;
  for (size_t position = find_position(range.first_index);
       position < entries_.size() && entries_[position].record.range.first_index <= range.last_index;
       ++position) {
    records.push_back(entries_[position].record);
  }
  std::ranges::reverse(records);
  return records;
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
  return {entries_.size(), local_count, entries_.size() - local_count - archived_count, resident_bytes_};
}

}  // namespace lemark
