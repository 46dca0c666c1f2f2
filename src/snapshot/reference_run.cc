#include "snapshot/reference_run.h"

#include <algorithm>
#include <cstring>

#include "common/text.h"

namespace lemark {

ReferenceRun::ReferenceRun(const PieceStore& pieces, const RunDescriptor& descriptor)
    : pieces_(pieces), descriptor_(descriptor) {}

ReferenceRun::ReferenceRun(const PieceStore& pieces, KeyRange range, std::span<const ReferenceRecord> records)
    : pieces_(pieces),
      is_loaded_(true),
      filter_(range.level, records, hash_piece_blocks(get_object_bytes(records))) {
  descriptor_ = {range, std::ranges::max_element(records, {}, &ReferenceRecord::created_at)->created_at,
                 combine_block_digests(filter_.get_block_digests(), records.size_bytes()),
                 pieces.write_piece(filter_.encode_filter())};
  pieces.write_piece(descriptor_.records, get_object_bytes(records));
}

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
  const Bytes encoded =
      read_verified_range(id, 0, id.size, [&](ByteView content) { return compute_piece_id(content) == id; });
  filter_ = RunFilter(descriptor_.range.level, get_record_count(), encoded);
  is_loaded_ = true;
}

std::optional<ReferenceRecord> ReferenceRun::find_record(const RecordKey& key, PositionRange slot) const {
  for (uint32_t position = slot.begin; position < slot.end; ++position) {
    if (!filter_.matches_key(position, key)) continue;
    std::vector<ReferenceRecord> candidate;
    read_records({position, position + 1}, candidate);
    if (candidate.front().key == key) return candidate.front();
  }
  return std::nullopt;
}

void ReferenceRun::read_records(PositionRange positions, std::vector<ReferenceRecord>& output) const {
  if (positions.begin == positions.end) return;
  const uint64_t begin_offset = positions.begin * sizeof(ReferenceRecord);
  const uint64_t end_offset = positions.end * sizeof(ReferenceRecord);
  const uint64_t first_block = begin_offset / piece_block_bytes;
  const uint64_t block_count = (end_offset - 1) / piece_block_bytes + 1 - first_block;
  const uint64_t offset = first_block * piece_block_bytes;
  const uint64_t size = std::min(block_count * piece_block_bytes, descriptor_.records.size - offset);
  const auto digests = load_filter().get_block_digests().subspan(first_block, block_count);
  const Bytes blocks = read_verified_range(descriptor_.records, offset, size, [&](ByteView content) {
    if (std::ranges::equal(hash_piece_blocks(content), digests)) return true;
    filter_.verify_block_digests();
    return false;
  });
  const size_t old_size = output.size();
  output.resize(old_size + (positions.end - positions.begin));
  std::memcpy(&output[old_size], &blocks[begin_offset - offset], end_offset - begin_offset);
}

}  // namespace lemark
