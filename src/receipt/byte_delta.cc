#include "receipt/byte_delta.h"

#include <unordered_map>

#include "common/codec.h"

namespace lemark {
namespace {

constexpr size_t min_copy_bytes = 24;

}  // namespace

std::vector<DeltaPart> compute_delta(ByteView base, ByteView target, size_t stride) {
  std::unordered_map<std::string_view, size_t> base_offsets;
  for (size_t offset = 0; offset + min_copy_bytes <= base.size(); offset += stride)
    base_offsets.try_emplace(to_string_view(base.subspan(offset, min_copy_bytes)), offset);
  std::vector<DeltaPart> parts;
  for (size_t position = 0; position + min_copy_bytes <= target.size();) {
    const auto match = base_offsets.find(to_string_view(target.subspan(position, min_copy_bytes)));
    if (match == base_offsets.end()) {
      ++position;
      continue;
    }
    const ByteView rest = target.subspan(position);
    const auto size =
        static_cast<uint32_t>(std::ranges::mismatch(rest, base.subspan(match->second)).in1 - rest.begin());
    parts.push_back({target.first(position), static_cast<uint32_t>(match->second), size});
    target = rest.subspan(size);
    position = 0;
  }
  parts.push_back({target});
  return parts;
}

Bytes apply_delta(ByteView base, std::span<const DeltaPart> parts, size_t max_bytes) {
  Bytes output;
  ByteWriter writer(output);
  for (const auto& [literal, offset, size] : parts) {
    if (size_t{offset} + size > base.size() || output.size() + literal.size() + size > max_bytes) {
      throw_error(ErrorCode::invalid_argument,
                  "a copy of {} bytes from offset {} exceeds the base of {} bytes, or the limit of {}", size,
                  offset, base.size(), max_bytes);
    }
    writer.write_raw(literal);
    writer.write_raw(base.subspan(offset, size));
  }
  return output;
}

}  // namespace lemark
