#pragma once

#include <memory>
#include <string>

#include "crypto/hash.h"

namespace lemark {

// It holds a receipt with the co-signatures of 64 replicas.
constexpr size_t max_original_receipt_bytes = size_t{24} << 10;

// The tlog-proof file of the payment that a return, a recall or an answer concerns. A ledger keeps no settled
// payments in its state, so the request brings the proof. Only execution verifies it, against the ledger's
// configuration history. A request without one holds a null pointer.
class OriginalReceipt {
 public:
  OriginalReceipt() = default;
  // Throws Error(invalid_argument) if `text` is too long, or has no leaf of kind `transfer`.
  explicit OriginalReceipt(std::string text);

  explicit operator bool() const { return value_ != nullptr; }
  // Empty without a receipt.
  std::string_view get_text() const { return value_ ? value_->text : std::string_view(); }
  const Digest& get_transfer_digest() const { return value_->transfer_digest; }
  // No fewer than its verification checks.
  uint32_t get_signature_count() const { return value_->signature_count; }
  bool operator==(const OriginalReceipt& other) const { return get_text() == other.get_text(); }

 private:
  struct Value {
    std::string text;
    Digest transfer_digest{};
    uint32_t signature_count = 0;
  };

  std::shared_ptr<const Value> value_;
};

}  // namespace lemark
