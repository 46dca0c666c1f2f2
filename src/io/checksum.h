#pragma once

#include "common/bytes.h"

namespace lemark {

// XXH3-64. It detects accidental damage, not edits.
uint64_t compute_checksum(ByteView data, uint64_t seed = 0);

}  // namespace lemark
