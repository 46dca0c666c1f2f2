#pragma once

#include "client/transfer_page.h"

namespace lemark {

// The verified payload of `page.receipts[offset]`, for a query with includes_payloads. Returns nothing if it
// is in a lost range, as that of a queued payment can be. `page.payloads[offset]` is then empty.
inline std::optional<ByteView> find_payload(const TransferPage& page, size_t offset) {
  const Bytes& payload = page.payloads.at(offset);
  if (payload.empty() && !is_payload_of(page.receipts[offset], payload)) return std::nullopt;
  return payload;
}

}  // namespace lemark
