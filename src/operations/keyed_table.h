#pragma once

#include <compare>
#include <cstdint>

namespace lemark {

// 128 bits, such as the start of a SHA-256 digest as two little-endian words. Keys sort by (high, low).
struct RecordKey {
  uint64_t high = 0;
  uint64_t low = 0;

  auto operator<=>(const RecordKey&) const = default;
};

// Names a table. It is the first byte of the table's pieces in a snapshot.
using TableNumber = uint8_t;

class AnyKeyedTable {
 public:
  virtual ~AnyKeyedTable() = default;
};

// A table of the replicated state, as an operation sees it. The ledger provides rollback, checksums and
// snapshots.
//
// Record is a struct without padding or pointers. Its first field `key` is a uint64_t or a RecordKey, and it
// has a constant `table_number`. Its bytes are its stored format, so they cannot change after a release.
template <typename Record>
class KeyedTable : public AnyKeyedTable {
 public:
  using Key = decltype(Record::key);

  // Includes uncommitted changes. The result is null without a record, and valid until the next change.
  virtual const Record* find_record(const Key& key) const = 0;
  // Replaces any record with its key.
  virtual void store_record(const Record& record) = 0;
  virtual void erase_record(const Key& key) = 0;
};

}  // namespace lemark
