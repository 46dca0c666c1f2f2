#include "snapshot/reference_run.h"

#include <algorithm>

#include "common/codec.h"
#include "common/text.h"
#include "ledger/prefetch.h"

namespace lemark {
namespace {

constexpr size_t bucket_record_count = 16;  // On average.
constexpr size_t block_record_count = 128;
constexpr size_t block_bytes = block_record_count * sizeof(ReferenceRecord);
constexpr size_t child_count = size_t{1} << run_level_bits;

constexpr size_t divide_rounding_up(size_t dividend, size_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

uint16_t get_fingerprint(const RecordKey& key) { return static_cast<uint16_t>(key.low); }

template <typename Elements>
ByteView get_object_bytes(const Elements& elements) {
  return {reinterpret_cast<const uint8_t*>(elements.data()), elements.size() * sizeof elements[0]};
}

Digest hash_block(ByteView records, size_t block) {
  const size_t offset = block * block_bytes;
  return compute_sha256({records.subspan(offset, std::min(block_bytes, records.size() - offset))});
}

}  // namespace

ReferenceRun::ReferenceRun(const PieceStore& pieces, const RunDescriptor& descriptor)
    : pieces_(pieces), descriptor_(descriptor) {}

Bytes ReferenceRun::read_verified_range(const PieceId& id, uint64_t offset, size_t size,
                                        const auto& is_authentic) const {
  try {
    Bytes content = pieces_.read_range(id, offset, size);
    if (is_authentic(content)) return content;
    throw_error(ErrorCode::corrupt_data, "snapshot piece {} does not match its digest", to_hex(id.digest));
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::corrupt_data) pieces_.mark_damaged(id);
    throw;
  }
}

void ReferenceRun::read_filter() const {
  const std::lock_guard lock(load_mutex_);
  if (is_loaded_) return;
  const PieceId& id = descriptor_.filter;
  const Bytes filter =
      read_verified_range(id, 0, id.size, [&](ByteView content) { return compute_piece_id(content) == id; });
  allocate_filter();
  ByteReader reader(filter);
  const auto read_bytes = [&](std::span<uint8_t> output) {
    std::ranges::copy(reader.read_raw(output.size()), output.begin());
  };
  bucket_starts_.visit_chunks(read_bytes);
  fingerprints_.visit_chunks(read_bytes);
  for (Digest& digest : block_digests_) read_bytes(digest);
  reader.expect_end();
  is_loaded_ = true;
}

ReferenceRun::ReferenceRun(const PieceStore& pieces, KeyRange range, std::span<const ReferenceRecord> records)
    : pieces_(pieces), descriptor_{.range = range, .records = pieces.write_piece(get_object_bytes(records))} {
  allocate_filter();
  for (size_t position = 0; position < records.size(); ++position) {
    ++bucket_starts_[get_bucket(records[position].key) + 1];
    fingerprints_[position] = get_fingerprint(records[position].key);
    descriptor_.max_created_at = std::max(descriptor_.max_created_at, records[position].created_at);
  }
  for (size_t bucket = 1; bucket < bucket_starts_.size(); ++bucket)
    bucket_starts_[bucket] += bucket_starts_[bucket - 1];
  for (size_t block = 0; block < block_digests_.size(); ++block) {
    block_digests_[block] = hash_block(get_object_bytes(records), block);
  }

  Bytes filter;
  const auto write_bytes = [&](ByteView bytes) { ByteWriter(filter).write_raw(bytes); };
  bucket_starts_.visit_chunks(write_bytes);
  fingerprints_.visit_chunks(write_bytes);
  write_bytes(get_object_bytes(block_digests_));
  descriptor_.filter = pieces.write_piece(filter);
  is_loaded_ = true;
}

// The bucket count is a multiple of child_count, so that each child range is a range of buckets.
void ReferenceRun::allocate_filter() const {
  const size_t record_count = get_record_count();
  bucket_starts_ = FilterArray<uint32_t>(
      divide_rounding_up(record_count, bucket_record_count * child_count) * child_count + 1);
  fingerprints_ = FilterArray<uint16_t>(record_count);
  block_digests_.resize(divide_rounding_up(record_count, block_record_count));
}

size_t ReferenceRun::get_bucket(const RecordKey& key) const {
  const uint64_t fraction = (key.high << (run_level_bits * descriptor_.range.level)) >> 32;
  return (fraction * (bucket_starts_.size() - 1)) >> 32;
}

void ReferenceRun::prefetch_bucket(const RecordKey& key) const {
  prefetch_address(&bucket_starts_[get_bucket(key)]);
}

void ReferenceRun::prefetch_fingerprints(const RecordKey& key) const {
  const size_t bucket = get_bucket(key);
  const size_t begin = bucket_starts_[bucket];
  const size_t end = bucket_starts_[bucket + 1];
  if (begin == end) return;
  prefetch_address(&fingerprints_[begin]);
  prefetch_address(&fingerprints_[end - 1]);
}

std::optional<ReferenceRecord> ReferenceRun::find_record(const RecordKey& key) const {
  const size_t bucket = get_bucket(key);
  const size_t end = bucket_starts_[bucket + 1];
  for (size_t position = bucket_starts_[bucket]; position < end; ++position) {
    if (fingerprints_[position] != get_fingerprint(key)) continue;
    std::vector<ReferenceRecord> candidate;
    read_records(position, position + 1, candidate);
    if (candidate.front().key == key) return candidate.front();
  }
  return std::nullopt;
}

void ReferenceRun::read_child_records(KeyRange child_range, std::vector<ReferenceRecord>& output) const {
  load_filter();
  const size_t child_bucket_count = (bucket_starts_.size() - 1) / child_count;
  const size_t first_bucket = child_range.prefix % child_count * child_bucket_count;
  read_records(bucket_starts_[first_bucket], bucket_starts_[first_bucket + child_bucket_count], output);
}

void ReferenceRun::read_records(size_t begin, size_t end, std::vector<ReferenceRecord>& output) const {
  if (begin == end) return;
  const size_t first_block = begin / block_record_count;
  const size_t end_block = divide_rounding_up(end, block_record_count);
  const uint64_t offset = first_block * block_bytes;
  const uint64_t size = std::min<uint64_t>(end_block * block_bytes, descriptor_.records.size) - offset;
  const Bytes blocks = read_verified_range(descriptor_.records, offset, size, [&](ByteView content) {
    for (size_t block = first_block; block < end_block; ++block) {
      if (hash_block(content, block - first_block) != block_digests_[block]) return false;
    }
    return true;
  });
  output.resize(output.size() + (end - begin));
  std::memcpy(&output[output.size() - (end - begin)], &blocks[begin * sizeof(ReferenceRecord) - offset],
              (end - begin) * sizeof(ReferenceRecord));
}

}  // namespace lemark
