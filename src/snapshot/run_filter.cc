#include "snapshot/run_filter.h"

#include "common/codec.h"
#include "common/memory_corruption.h"
#include "io/checksum.h"

namespace lemark {
namespace {

constexpr size_t mean_bucket_record_count = 64;
constexpr unsigned count_bits = 4;
constexpr uint64_t max_slot_record_count = (1U << count_bits) - 1;
// The counts of a bucket in which one slot reaches max_slot_record_count. Probes scan the whole bucket.
constexpr uint64_t overflowed_counts = UINT64_MAX;

constexpr const char* filter_name = "a filter of the duplicate window";

uint32_t sum_counts(uint64_t counts) {
  constexpr uint64_t low_halves = 0x0f0f0f0f0f0f0f0f;
  return ((counts & low_halves) + (counts >> count_bits & low_halves)) * 0x0101010101010101 >> 56;
}

}  // namespace

// The bucket count is a multiple of run_child_count, so that each child is a range of buckets.
RunFilter::RunFilter(uint8_t level, size_t record_count)
    : prefix_bits_(run_level_bits * level),
      slot_count_((record_count / (mean_bucket_record_count * run_child_count) + 1) * run_child_count *
                  slots_per_bucket),
      buckets_(slot_count_ / slots_per_bucket + 1),
      fingerprints_(record_count) {}

RunFilter::RunFilter(uint8_t level, std::span<const ReferenceRecord> records,
                     std::vector<Digest> block_digests)
    : RunFilter(level, records.size()) {
  block_digests_ = std::move(block_digests);
  for (size_t position = 0; position < records.size(); ++position) {
    const RecordKey& key = records[position].key;
    fingerprints_[position] = get_fingerprint(key);
    const uint64_t slot = get_slot(key);
    ++buckets_[slot / slots_per_bucket + 1].first_position;
    Bucket& bucket = buckets_[slot / slots_per_bucket];
    const uint64_t shift = slot % slots_per_bucket * count_bits;
    const bool is_full = (bucket.slot_counts >> shift & max_slot_record_count) + 1 >= max_slot_record_count;
    bucket.slot_counts = is_full ? overflowed_counts : bucket.slot_counts + (uint64_t{1} << shift);
  }
  for (size_t bucket = 1; bucket < buckets_.size(); ++bucket) {
    buckets_[bucket].first_position += buckets_[bucket - 1].first_position;
  }
  compute_checksums();
}

RunFilter::RunFilter(uint8_t level, size_t record_count, ByteView encoded) : RunFilter(level, record_count) {
  ByteReader reader(encoded);
  const auto read_bytes = [&](std::span<uint8_t> output) {
    std::copy_n(reader.read_raw(output.size()).data(), output.size(), output.data());
  };
  buckets_.visit_chunks(read_bytes);
  fingerprints_.visit_chunks(read_bytes);
  block_digests_.resize(reader.get_remaining().size() / sizeof(Digest));
  for (Digest& digest : block_digests_) read_bytes(digest);
  reader.expect_end();
  compute_checksums();
}

// The XOR of the 16-bit words of the bucket, of its end position and of its fingerprints.
uint16_t RunFilter::compute_bucket_checksum(size_t index) const {
  const uint32_t begin = buckets_[index].first_position;
  const uint32_t end = buckets_[index + 1].first_position;
  require_intact(begin <= end && end <= fingerprints_.size(), filter_name);
  uint64_t checksum = buckets_[index].slot_counts ^ begin ^ end;
  for (uint32_t position = begin; position < end; ++position) checksum ^= fingerprints_[position];
  return fold_word(checksum);
}

uint64_t RunFilter::compute_header_checksum() const {
  return compute_checksum(get_object_bytes(block_digests_), sum_words(prefix_bits_, slot_count_));
}

uint64_t RunFilter::compute_array_checksum() const {
  uint64_t checksum = compute_checksum(get_object_bytes(bucket_checksums_));
  const auto add_bytes = [&](ByteView bytes) { checksum += compute_checksum(bytes); };
  buckets_.visit_chunks(add_bytes);
  fingerprints_.visit_chunks(add_bytes);
  return checksum;
}

void RunFilter::compute_checksums() {
  bucket_checksums_.resize(buckets_.size() - 1);
  for (size_t index = 0; index < bucket_checksums_.size(); ++index)
    bucket_checksums_[index] = compute_bucket_checksum(index);
  header_checksum_ = compute_header_checksum();
  array_checksum_ = compute_array_checksum();
}

void RunFilter::verify_bucket(size_t index) const {
  require_intact(bucket_checksums_[index] == compute_bucket_checksum(index), filter_name);
}

void RunFilter::verify_block_digests() const {
  require_intact(header_checksum_ == compute_header_checksum(), filter_name);
}

void RunFilter::verify_checksums() const {
  verify_block_digests();
  require_intact(array_checksum_ == compute_array_checksum(), filter_name);
}

Bytes RunFilter::encode_filter() const {
  Bytes encoded;
  const auto write_bytes = [&](ByteView bytes) { ByteWriter(encoded).write_raw(bytes); };
  buckets_.visit_chunks(write_bytes);
  fingerprints_.visit_chunks(write_bytes);
  write_bytes(get_object_bytes(block_digests_));
  return encoded;
}

PositionRange RunFilter::locate_slot(const RecordKey& key) const {
  const uint64_t slot = get_slot(key);
  const Bucket& bucket = buckets_[slot / slots_per_bucket];
  if (bucket.slot_counts == overflowed_counts) {
    verify_bucket(slot / slots_per_bucket);
    return {bucket.first_position, buckets_[slot / slots_per_bucket + 1].first_position};
  }
  const uint64_t shift = slot % slots_per_bucket * count_bits;
  const uint32_t begin =
      bucket.first_position + sum_counts(bucket.slot_counts & ((uint64_t{1} << shift) - 1));
  const uint32_t end = begin + static_cast<uint32_t>(bucket.slot_counts >> shift & max_slot_record_count);
  require_intact(end <= fingerprints_.size(), filter_name);
  return {begin, end};
}

PositionRange RunFilter::locate_child(uint32_t child) const {
  const size_t bucket_count = (buckets_.size() - 1) / run_child_count;
  return {buckets_[child * bucket_count].first_position, buckets_[(child + 1) * bucket_count].first_position};
}

}  // namespace lemark
