#pragma once

#include "crypto/ed25519_point.h"

namespace lemark::ed25519 {

constexpr size_t lane_count = 8;
constexpr size_t max_sum_count = 32;

// sum_terms with AVX-512 IFMA, defined only on x86-64. There are 1 to max_sum_count sums, and the number of
// terms in each is a positive multiple of lane_count.
void sum_terms_with_ifma(std::span<const Term> terms, std::span<Point> sums);

}  // namespace lemark::ed25519
