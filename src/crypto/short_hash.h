#pragma once

#include "common/bytes.h"

namespace lemark {

using ShortHashKey = std::array<uint8_t, 16>;

// SipHash-2-4, a MAC for short messages. Thread-safe.
uint64_t compute_short_hash(const ShortHashKey& key, ByteView message);

}  // namespace lemark
