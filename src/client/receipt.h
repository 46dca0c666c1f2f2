#pragma once

#include <memory>
#include <string>
#include <utility>

#include "receipt/receipt.h"

namespace lemark {

// A range whose certificate and range proof are verified, with the configuration that signed it.
struct VerifiedRange {
  ReceiptRange receipts;
  std::shared_ptr<const Configuration> configuration;
};

// The verified receipt of one entry. Copies share the range, which holds the receipts of a whole batch.
class Receipt {
 public:
  Receipt(std::shared_ptr<const VerifiedRange> range, size_t offset)
      : range_(std::move(range)), offset_(offset) {}

  LogIndex get_index() const { return range_->receipts.first_index + offset_; }
  // The views in the results of these three are valid while any copy of the receipt exists.
  ByteView get_leaf_bytes() const { return range_->receipts.leaves.get_leaf(offset_); }
  Leaf get_leaf() const { return parse_leaf(get_leaf_bytes()); }
  // Requires a leaf of kind `transfer` or `event`.
  TransferBody get_transfer() const { return std::get<TransferBody>(get_leaf().body); }
  const VerifiedRange& get_range() const { return *range_; }

  // Expands the receipt to a tlog-proof file, in time linear in the size of the range.
  std::string format_text() const {
    return format_receipt(*range_->configuration, range_->receipts, get_index());
  }

 private:
  std::shared_ptr<const VerifiedRange> range_;
  size_t offset_;
};

// Expands many receipts to tlog-proof files. It expands a whole range at once, and keeps the last one.
class ReceiptFormatter {
 public:
  // The result is valid until the next call.
  const std::string& format_receipt(const Receipt& receipt) {
    const VerifiedRange& range = receipt.get_range();
    if (!cached_receipt_ || &cached_receipt_->get_range() != &range) {
      texts_ = format_receipts(*range.configuration, range.receipts);
      cached_receipt_ = receipt;
    }
    return texts_[receipt.get_index() - range.receipts.first_index];
  }

 private:
  std::optional<Receipt> cached_receipt_;
  std::vector<std::string> texts_;
};

}  // namespace lemark
