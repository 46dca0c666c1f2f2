#pragma once

#include <initializer_list>

#include "common/bytes.h"

namespace lemark {

using Digest = std::array<uint8_t, 32>;

// SHA-256 of the concatenation of `parts`. Thread-safe.
Digest compute_sha256(std::initializer_list<ByteView> parts);

}  // namespace lemark
