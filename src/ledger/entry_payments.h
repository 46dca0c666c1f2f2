#pragma once

#include <string>

#include "wire/frame.h"

namespace lemark {

// A payment identity that an entry records: its transfer's own, that of a plain payment, or that of one
// record of a marker.
struct EntryPayment {
  std::string member;
  LogIndex index = 0;
  PaymentIdentity identity;
  bool is_marker = false;

  bool operator==(const EntryPayment&) const = default;
  static auto tie_fields(auto& self) {
    return std::tie(self.member, self.index, self.identity, self.is_marker);
  }
};

// Returns those of the transfers of `frame`, in index order. `batches` are its decompressed batches.
std::vector<EntryPayment> list_entry_payments(const FrameContent& frame,
                                              std::span<const SharedBatch> batches);

}  // namespace lemark
