#pragma once

#include <array>
#include <string_view>

#include "common/types.h"
#include "crypto/hash.h"
#include "operations/keyed_table.h"
#include "receipt/batch.h"

namespace lemark {

// One retained fact of the duplicate window. There are two kinds:
//   identity record  keyed by (member, reference): the first transfer with that identity
//   conflict record  keyed by a transfer's content: one that was rejected as a duplicate (AM05), or whose
//                    identity record was replaced while a reset of the ledger time could still restore it
// A newer record replaces an older one with the same key.
struct ReferenceRecord {
  RecordKey key;
  uint64_t content_tag = 0;  // get_content_tag of the transfer at `index`.
  LogIndex index = 0;
  // The record is retained while this is at or after the ledger's retention horizon. For an
  // identity record it is the latest created_at of the original and of its duplicates, and at least the
  // ledger time of an original that was checked (BatchCondition).
  Timestamp created_at = 0;

  bool operator==(const ReferenceRecord&) const = default;
};
static_assert(sizeof(ReferenceRecord) == 40);

RecordKey compute_identity_key(std::string_view member, std::string_view reference);
// In frames below version 4.
RecordKey get_conflict_key(const Digest& transfer_digest);
// In frames of version 4.
RecordKey compute_conflict_key(const RecordKey& identity_key, uint64_t content_tag);

}  // namespace lemark
