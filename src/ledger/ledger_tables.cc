#include "ledger/ledger_tables.h"

#include "common/codec.h"

namespace lemark {
namespace {

// Calls `visit_table` with each table and its index in LedgerTables::Savepoints.
void visit_tables(auto& tables, const auto& visit_table) {
  size_t index = 0;
  const auto visit_next = [&](auto& table) { visit_table(table, index++); };
  visit_next(tables.references);
  visit_next(tables.keys.names);
  visit_next(tables.keys.flags);
  visit_next(tables.recent_uses);
  ResidentTables::visit_tables(tables.resident, visit_next);
}

RecordKey widen_key(const PermanentKey& key) { return {key.high, key.low}; }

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

LedgerTables::LedgerTables(uint64_t hash_seed)
    : references(hash_seed),
      keys{StateTable<KeyRecord>(hash_seed), StateTable<KeyRecord>(hash_seed)},
      recent_uses(hash_seed),
      resident(hash_seed) {}

// Each transfer calls the next three, so their hashes and probes are inlined.
[[gnu::flatten]] const KeyRecord* LedgerTables::find_key(KeySet set, const PermanentKey& key,
                                                         LogIndex max_index) const {
  if (keys[set].is_empty()) return nullptr;
  return keys[set].find_record(keys[set].hash_key(widen_key(key)), widen_key(key), max_index);
}

// Replicas remove the older segments at different times, so those must not affect the newest one.
[[gnu::flatten]] void LedgerTables::store_key(KeySet set, const PermanentKey& key, LogIndex index) {
  keys[set].store_new_record({widen_key(key), index});
}

[[gnu::flatten]] void LedgerTables::prefetch_key(KeySet set, const PermanentKey& key,
                                                 PrefetchList& list) const {
  keys[set].prefetch_slot(keys[set].hash_key(widen_key(key)), list);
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
  TableSnapshot snapshot{.references = references.seal_segment(),
                         .keys = {keys.names.seal_segment(), keys.flags.seal_segment()},
                         .recent_uses = get_matching_horizon().capture_segments(last_index)};
  ResidentTables::visit_tables(
      resident, [&](auto& table) { snapshot.resident_tables.push_back(table.capture_delta()); });
  return snapshot;
}

void LedgerTables::remove_stored_segments() {
  references.remove_oldest_segment();
  for (const KeySet set : all_key_sets) keys[set].remove_oldest_segment();
}

void LedgerTables::restore_piece(ByteView piece) {
  ByteReader reader(piece);
  const auto table_number = reader.read_value<TableNumber>();
  if (table_number == recent_uses_table_number) {
    return decode_records(recent_uses.get_segment(0), reader.get_remaining(),
                          [&](uint64_t hash, const RecentUse& use) { recent_uses.store_record(hash, use); });
  }
  const bool is_known =
      resident.visit_table(table_number, [&](auto& table) { table.restore_records(reader.get_remaining()); });
  if (!is_known) throw_error(ErrorCode::invalid_argument, "unknown table {} in a snapshot", table_number);
}

}  // namespace lemark
