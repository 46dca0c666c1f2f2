#pragma once

#include "crypto/hash.h"

namespace lemark {

// Stores the SHA-256 of messages[i] in digests[i]. On x86-64 it hashes up to 16 messages at once in vector
// registers, which is 2.5 times as fast as compute_sha256 for 1 KB each. Thread-safe.
void compute_each_sha256(std::span<const ByteView> messages, std::span<Digest> digests);

}  // namespace lemark
