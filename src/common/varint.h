#pragma once

// Unsigned LEB128 integers, and the zigzag mapping for signed ones.

#include "common/codec.h"

namespace lemark {

inline void append_varint(uint64_t value, Bytes& output) {
  for (; value >= 0x80; value >>= 7) output.push_back(static_cast<uint8_t>(value | 0x80));
  output.push_back(static_cast<uint8_t>(value));
}

// Throws Error(invalid_argument) if the input is truncated or the value exceeds 64 bits.
inline uint64_t read_varint(ByteReader& reader) {
  uint64_t value = 0;
  for (unsigned shift = 0;; shift += 7) {
    const auto byte = reader.read_value<uint8_t>();
    if (shift == 63 && byte > 1) throw_error(ErrorCode::invalid_argument, "varint exceeds 64 bits");
    value |= uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return value;
  }
}

constexpr uint64_t encode_zigzag(int64_t value) {
  return (static_cast<uint64_t>(value) << 1) ^ static_cast<uint64_t>(value >> 63);
}
constexpr int64_t decode_zigzag(uint64_t value) {
  return static_cast<int64_t>((value >> 1) ^ (0 - (value & 1)));
}

}  // namespace lemark
