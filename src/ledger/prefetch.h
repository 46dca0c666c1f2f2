#pragma once

#include <array>
#include <span>
#include <utility>

#include "common/bytes.h"

namespace lemark {

inline void prefetch_address(const void* address) {
  __builtin_prefetch(address);
  // GCC classifies a function whose only effect is a prefetch as pure, and deletes calls to it.
  asm volatile("");
}

inline void prefetch_bytes(ByteView bytes) {
  constexpr size_t cache_line_bytes = 64;
  for (size_t offset = 0; offset < bytes.size(); offset += cache_line_bytes) prefetch_address(&bytes[offset]);
}

// A prefetch does not retire until its page walk has ended, so the walks overlap only if few instructions
// separate the prefetches. This list collects addresses, and then prefetches them back to back.
class PrefetchList {
 public:
  void add_address(const void* address) {
    if (address_count_ == addresses_.size()) issue_prefetches();
    addresses_[address_count_++] = address;
  }
  // For an object of at most two cache lines.
  template <typename Object>
  void add_object(const Object& object) {
    add_address(&object);
    add_address(reinterpret_cast<const char*>(&object) + sizeof object - 1);
  }
  void issue_prefetches() {
    for (const void* address : std::span(addresses_).first(std::exchange(address_count_, 0)))
      prefetch_address(address);
  }

 private:
  std::array<const void*, 32> addresses_{};
  size_t address_count_ = 0;
};

}  // namespace lemark
