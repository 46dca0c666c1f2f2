#pragma once

// The one decision between a replay and a conflict. tests/vectors/reference_decisions.json has its results on
// every interface.

#include "api/reference.h"
#include "client/original_transfer.h"

namespace lemark {

enum class ReferenceDecision : uint8_t {
  replay,    // The request repeats the original, and gets its answer.
  conflict,  // It is another payment, which the ledger rejects with AM05 unless it has expired.
  reuse,     // It can be a new payment, such as the next month's rent, but cannot have this reference.
};

// Decides a request whose reference `original` has used. Without `has_created_at`, transfer.created_at is the
// current time.
inline ReferenceDecision decide_reference_use(const TransferRequest& transfer, bool has_created_at,
                                              const TransferFields& original, Duration duplicate_window) {
  const bool has_uuid = is_uuid(normalize_reference(transfer.reference));
  if (!(has_uuid && has_created_at) && original.created_at + duplicate_window.count() < transfer.created_at)
    return ReferenceDecision::reuse;
  const bool has_other_time = has_created_at && !has_uuid && transfer.created_at != original.created_at;
  return !has_other_time && has_same_content(transfer, original) ? ReferenceDecision::replay
                                                                 : ReferenceDecision::conflict;
}

}  // namespace lemark
