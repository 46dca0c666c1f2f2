#pragma once

#include "common/error.h"
#include "receipt/leaf.h"

namespace lemark {

// Like parse_leaf, with the limit on times that every offline verifier applies.
inline Leaf parse_certified_leaf(ByteView encoded) {
  const Leaf leaf = parse_leaf(encoded);
  const auto* transfer = std::get_if<TransferBody>(&leaf.body);
  if (leaf.ledger_time > max_timestamp ||
      (transfer != nullptr && transfer->fields.created_at > max_timestamp)) {
    throw_error(ErrorCode::invalid_argument, "the leaf has a time after the year 9999");
  }
  return leaf;
}

}  // namespace lemark
