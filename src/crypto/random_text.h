#pragma once

#include "common/text.h"
#include "crypto/signature.h"

namespace lemark {

// Returns `byte_count` bytes from the operating system's random number generator, in hexadecimal.
inline std::string generate_random_hex(size_t byte_count) {
  Bytes bytes(byte_count);
  fill_random_bytes(bytes);
  return to_hex(bytes);
}

}  // namespace lemark
