#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "tools/payments/instruction.h"

namespace lemark {

// Which transaction of a file's ISO 20022 messages each reference belongs to. Two transactions of one message
// are two payments, however alike they are, so they cannot have the same original. Thread-safe.
class ReferenceClaims {
 public:
  // Call it for all instructions of the file before sending any.
  void claim_own_reference(const PaymentInstruction& instruction) {
    if (!instruction.identifiers.message_name.empty())
      claim_reference(instruction, instruction.transfer.reference);
  }

  // Returns false if another transaction of the same message has `reference`.
  bool claim_reference(const PaymentInstruction& instruction, std::string_view reference) {
    const size_t owner = compute_key(instruction, instruction.transfer.reference);
    const std::lock_guard lock(mutex_);
    return owners_.try_emplace(compute_key(instruction, reference), owner).first->second == owner;
  }

  bool is_claimed_by_other(const PaymentInstruction& instruction, std::string_view reference) const {
    const std::lock_guard lock(mutex_);
    const auto entry = owners_.find(compute_key(instruction, reference));
    return entry != owners_.end() &&
           entry->second != compute_key(instruction, instruction.transfer.reference);
  }

 private:
  // A file can hold a message and its flagged resend.
  static size_t compute_key(const PaymentInstruction& instruction, std::string_view reference) {
    return absl::HashOf(instruction.identifiers.message_id, instruction.identifiers.resend_flag, reference);
  }

  mutable std::mutex mutex_;
  absl::flat_hash_map<size_t, size_t> owners_;
};

}  // namespace lemark
