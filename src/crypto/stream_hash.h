#pragma once

#include <functional>

#include "crypto/hash.h"

namespace lemark {

// SHA-256 of the concatenation of the results of `read_part`, up to the first empty one.
Digest compute_stream_sha256(const std::function<Bytes()>& read_part);

}  // namespace lemark
