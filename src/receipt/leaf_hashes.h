#pragma once

#include "receipt/leaf.h"

namespace lemark {

// hash_leaf puts this before its argument.
constexpr std::array<uint8_t, 1> leaf_prefix = {0};

// The hash_leaf of each of `leaves`, several at a time.
std::vector<Digest> hash_leaves(const LeafList& leaves);

}  // namespace lemark
