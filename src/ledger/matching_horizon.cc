#include "ledger/matching_horizon.h"

#include "ledger/table_snapshot.h"

namespace lemark {
namespace {

// The record with this key has the index at which its segment was sealed.
constexpr uint64_t segment_end_key = UINT64_MAX;

}  // namespace

LogIndex get_segment_end_index(const RecordTable<RecentUse>& segment) {
  const RecentUse* end = segment.find_record(segment.hash_key(segment_end_key), segment_end_key);
  return end != nullptr ? end->index : 0;
}

RecordTable<RecentUse> decode_sealed_segment(ByteView piece, uint64_t hash_seed) {
  ByteReader reader(piece);
  if (const auto number = reader.read_value<TableNumber>(); number != recent_uses_table_number)
    throw_error(ErrorCode::invalid_argument, "table {} has no sealed segments", number);
  RecordTable<RecentUse> segment(hash_seed, piece.size() / sizeof(RecentUse));
  decode_records(segment, reader.get_remaining(),
                 [&](uint64_t hash, const RecentUse& use) { segment.store_record(hash, use); });
  return segment;
}

bool MatchingHorizon::extends_beyond(size_t age, LogIndex index) const {
  return age == 0 ||
         (age < table_.get_segment_count() && get_segment_end_index(table_.get_segment(age)) > index);
}

const RecentUse* MatchingHorizon::find_last_use_after(uint64_t key, LogIndex index) const {
  const uint64_t hash = table_.hash_key(key);
  for (size_t age = 0; extends_beyond(age, index); ++age) {
    if (const RecentUse* use = table_.get_segment(age).find_record(hash, key))
      return use->index > index ? use : nullptr;
  }
  return nullptr;
}

bool MatchingHorizon::has_other_use_after(uint64_t key, ShortDigest message_digest, LogIndex index) const {
  const uint64_t hash = table_.hash_key(key);
  for (size_t age = 0; extends_beyond(age, index); ++age) {
    const RecentUse* use = table_.get_segment(age).find_record(hash, key);
    if (use != nullptr && (use->message_digest == message_digest ? use->other_index : use->index) > index)
      return true;
  }
  return false;
}

[[gnu::flatten]] void MatchingHorizon::record_use(uint64_t key, ShortDigest message_digest, LogIndex index) {
  const uint64_t hash = table_.hash_key(key);
  RecentUse use{key, message_digest, index};
  const RecentUse* previous = table_.get_segment(0).find_record(hash, key);
  if (previous == nullptr) return table_.insert_record(hash, use);
  use.other_index = previous->message_digest == message_digest ? previous->other_index : previous->index;
  table_.store_record(hash, use);
}

std::vector<SharedSegment<RecentUse>> MatchingHorizon::capture_segments(LogIndex last_index) {
  if (table_.get_segment(0).get_records().size() >= limits_.min_sealed_record_count) {
    record_use(segment_end_key, 0, last_index);
    table_.seal_segment();
  }
  std::vector<SharedSegment<RecentUse>> segments;
  for (size_t age = 0; extends_beyond(age, get_start_index(last_index)); ++age)
    segments.insert(segments.begin(), table_.share_segment(age));
  return segments;
}

void MatchingHorizon::remove_expired_segments(LogIndex commit_index) {
  while (!extends_beyond(table_.get_segment_count() - 1, get_start_index(commit_index)))
    table_.remove_oldest_segment();
}

}  // namespace lemark
