#include "ledger/ledger_tables.h"

#include "common/codec.h"

namespace lemark {
namespace {

enum class SegmentKind : uint8_t { recent_uses = 1, streams = 2 };

// Calls `visit_table` with each table and its index in LedgerTables::Savepoints.
void visit_tables(auto& tables, const auto& visit_table) {
  visit_table(tables.references, 0);
  visit_table(tables.keys.names, 1);
  visit_table(tables.keys.flags, 2);
  visit_table(tables.recent_uses, 3);
  visit_table(tables.streams, 4);
}

RecordKey widen_key(const PermanentKey& key) { return {key.high, key.low}; }

template <typename Record>
Bytes encode_records(SegmentKind kind, const RecordTable<Record>& segment) {
  const ChunkedArray<Record>& records = segment.get_records();
  Bytes encoded = encode_fields(kind);
  encoded.resize(1 + records.size() * sizeof(Record));
  for (size_t position = 0; position < records.size(); ++position)
    std::memcpy(&encoded[1 + position * sizeof(Record)], &records[position], sizeof(Record));
  segment.verify_records();
  return encoded;
}

template <typename Record>
void restore_records(ByteReader& reader, StateTable<Record>& table) {
  if (table.get_segment(0).get_records().size() > 0) table.seal_segment();
  std::array<Record, 32> group;  // Their cache misses overlap.
  while (!reader.get_remaining().empty()) {
    size_t count = 0;
    for (; count < group.size() && !reader.get_remaining().empty(); ++count) {
      std::memcpy(&group[count], reader.read_raw(sizeof(Record)).data(), sizeof(Record));
      table.get_segment(0).prefetch_slot(table.hash_key(group[count].key));
    }
    for (const Record& record : std::span(group).first(count)) table.store_record(record);
  }
}

}  // namespace

KeyLists TableSnapshot::list_keys() const {
  KeyLists lists;
  for (const KeySet set : all_key_sets) {
    const ChunkedArray<KeyRecord>& records = keys[set]->get_records();
    lists[set].reserve(records.size());
    for (size_t position = 0; position < records.size(); ++position)
      lists[set].push_back({records[position].key.high, static_cast<uint32_t>(records[position].key.low)});
    keys[set]->verify_records();
  }
  return lists;
}

Bytes encode_segment(const RecordTable<RecentUse>& segment) {
  return encode_records(SegmentKind::recent_uses, segment);
}

Bytes encode_segment(const RecordTable<StreamSlot>& segment) {
  return encode_records(SegmentKind::streams, segment);
}

LedgerTables::LedgerTables(uint64_t hash_seed)
    : references(hash_seed),
      keys{StateTable<KeyRecord>(hash_seed), StateTable<KeyRecord>(hash_seed)},
      recent_uses(hash_seed),
      streams(hash_seed) {}

const KeyRecord* LedgerTables::find_key(KeySet set, const PermanentKey& key, LogIndex max_index) const {
  return keys[set].find_record(keys[set].hash_key(widen_key(key)), widen_key(key), max_index);
}

// Replicas remove the older segments at different times, so those must not affect the newest one.
void LedgerTables::store_key(KeySet set, const PermanentKey& key, LogIndex index) {
  const KeyRecord record{widen_key(key), index};
  const uint64_t hash = keys[set].hash_key(record.key);
  if (keys[set].get_segment(0).find_record(hash, record.key) == nullptr) keys[set].store_record(hash, record);
}

void LedgerTables::prefetch_key(KeySet set, const PermanentKey& key) const {
  keys[set].prefetch_slot(keys[set].hash_key(widen_key(key)));
}

LedgerTables::Savepoints LedgerTables::get_savepoints() const {
  Savepoints savepoints;
  visit_tables(*this, [&](const auto& table, size_t index) { savepoints[index] = table.get_savepoint(); });
  return savepoints;
}

void LedgerTables::roll_back_to(const Savepoints& savepoints) {
  visit_tables(*this, [&](auto& table, size_t index) { table.roll_back_to(savepoints[index]); });
}

void LedgerTables::commit_through(const Savepoints& savepoints, LogIndex commit_index) {
  visit_tables(*this, [&](auto& table, size_t index) { table.commit_through(savepoints[index]); });
  get_matching_horizon().remove_expired_segments(commit_index);
}

void LedgerTables::scrub_memory(uint64_t step_number) const {
  visit_tables(*this, [&](const auto& table, size_t /*index*/) { table.scrub_memory(step_number); });
}

TableSnapshot LedgerTables::capture_snapshot(LogIndex last_index) {
  return {references.seal_segment(),
          {keys.names.seal_segment(), keys.flags.seal_segment()},
          get_matching_horizon().capture_segments(last_index),
          streams.share_segment(0)};
}

void LedgerTables::remove_stored_segments() {
  references.remove_oldest_segment();
  for (const KeySet set : all_key_sets) keys[set].remove_oldest_segment();
}

void LedgerTables::restore_segment(ByteView encoded) {
  ByteReader reader(encoded);
  const auto kind = reader.read_value<SegmentKind>();
  if (kind == SegmentKind::recent_uses) return restore_records(reader, recent_uses);
  if (kind == SegmentKind::streams) return restore_records(reader, streams);
  throw_error(ErrorCode::invalid_argument, "unknown table {} in a snapshot", static_cast<unsigned>(kind));
}

}  // namespace lemark
