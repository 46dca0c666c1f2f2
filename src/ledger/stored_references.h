#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/error.h"
#include "ledger/transfer_keys.h"
#include "receipt/batch.h"

namespace lemark {

// The reference records and permanent keys of a snapshot, on disk. Immutable and thread-safe.
class StoredReferences : public StoredKeys {
 public:
  // Returns the newest record of each key that has one, in any order, expired or not.
  // Throws Error(corrupt_data) or Error(io_failure), and never omits a record.
  virtual std::vector<ReferenceRecord> find_records(std::span<const RecordKey> keys) const = 0;
  // Checks a bounded part of what is in memory, and with consecutive values of `step_number` all of it.
  // Throws MemoryCorruption, as does find_records for a single key if its answer would depend on a corrupt
  // part.
  virtual void scrub_memory(uint64_t /*step_number*/) const {}
};
using SharedStoredReferences = std::shared_ptr<const StoredReferences>;

// A transfer whose reference is not normalised.
struct ReferenceVariant {
  RecordKey normalized_key;  // The identity key of the normalised reference.
  size_t offset = 0;

  auto operator<=>(const ReferenceVariant&) const = default;
};

// Every stored record and key that the execution of some batches can need.
struct BatchLookup {
  SharedStoredReferences source;
  std::vector<RecordKey> identity_keys;     // One per transfer.
  std::vector<ReferenceRecord> records;     // Sorted by key.
  std::vector<ReferenceVariant> variants;   // Sorted.
  std::vector<TransferKeys> transfer_keys;  // One per transfer.
  KeyLists stored_keys;                     // Sorted.

  // Returns nullptr if `source` has no such record.
  const ReferenceRecord* find_record(const RecordKey& key) const;
  // True if one of the `count` transfers from `first_offset` on has a variant before `first_offset`.
  bool follows_variant(size_t first_offset, size_t count) const;
};

// Reads the identity records of one reference and of its normalised spelling, for Ledger::find_reference.
BatchLookup look_up_reference(SharedStoredReferences source, std::string_view member,
                              std::string_view reference);

// Meant for pool threads, ahead of execution. `source` is Ledger::get_stored_references(), and may be null.
BatchLookup look_up_batches(SharedStoredReferences source, std::span<const SharedBatch> batches);

// Returns the result of `look_up`, or nothing if it throws Error(corrupt_data).
template <typename Lookup>
auto try_lookup(const Lookup& look_up) -> std::optional<decltype(look_up())> {
  try {
    return look_up();
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::corrupt_data) throw;
    return std::nullopt;
  }
}
// After Error(corrupt_data), it returns a lookup whose source is null, and so differs from `source`.
BatchLookup try_look_up_batches(const SharedStoredReferences& source, std::span<const SharedBatch> batches);

}  // namespace lemark
