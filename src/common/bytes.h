#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace lemark {

using Bytes = std::vector<uint8_t>;
using ByteView = std::span<const uint8_t>;

inline ByteView to_byte_view(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}
inline std::string_view to_string_view(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}
inline Bytes to_bytes(ByteView bytes) { return {bytes.begin(), bytes.end()}; }

// An immutable byte range that shares ownership of its buffer. Copies and slices copy no data.
class SharedBytes {
 public:
  SharedBytes() = default;
  // `owner` keeps the memory behind `view` alive.
  SharedBytes(std::shared_ptr<const void> owner, ByteView view) : owner_(std::move(owner)), view_(view) {}
  explicit SharedBytes(Bytes bytes) {
    auto owner = std::make_shared<const Bytes>(std::move(bytes));
    view_ = *owner;
    owner_ = std::move(owner);
  }
  explicit SharedBytes(std::string text) {
    auto owner = std::make_shared<const std::string>(std::move(text));
    view_ = to_byte_view(*owner);
    owner_ = std::move(owner);
  }

  ByteView get_view() const { return view_; }
  // `part` must lie inside get_view().
  SharedBytes share_slice(ByteView part) const { return {owner_, part}; }
  const uint8_t* data() const { return view_.data(); }
  size_t size() const { return view_.size(); }
  bool empty() const { return view_.empty(); }

 private:
  std::shared_ptr<const void> owner_;
  ByteView view_;
};

// The memory of a contiguous range.
template <typename Elements>
ByteView get_object_bytes(const Elements& elements) {
  return {reinterpret_cast<const uint8_t*>(elements.data()), elements.size() * sizeof elements[0]};
}

}  // namespace lemark
