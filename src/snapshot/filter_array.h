#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <vector>

#include "common/huge_pages.h"

namespace lemark {

constexpr size_t filter_chunk_bytes = size_t{16} << 10;

struct FilterChunkDeleter {
  void operator()(void* chunk) const { free_huge_page_block(chunk, filter_chunk_bytes); }
};
using FilterChunk = std::unique_ptr<void, FilterChunkDeleter>;

// Returns filter_chunk_bytes of zeros.
inline FilterChunk allocate_filter_chunk() {
  return FilterChunk(std::memset(allocate_huge_page_block(filter_chunk_bytes), 0, filter_chunk_bytes));
}

// A zero-initialized array of integers, in huge pages. Chunks of one size cannot fragment their pool.
template <typename Element>
class FilterArray {
 public:
  FilterArray() = default;
  explicit FilterArray(size_t size) : size_(size) {
    while (chunks_.size() * chunk_size < size) chunks_.push_back(allocate_filter_chunk());
  }

  size_t size() const { return size_; }
  Element& operator[](size_t index) const {
    return static_cast<Element*>(chunks_[index / chunk_size].get())[index % chunk_size];
  }

  // Calls `visit_bytes` with consecutive spans that cover the elements.
  void visit_chunks(const auto& visit_bytes) const {
    for (size_t index = 0; index < size_; index += chunk_size) {
      visit_bytes(std::span(reinterpret_cast<uint8_t*>(&(*this)[index]),
                            std::min(chunk_size, size_ - index) * sizeof(Element)));
    }
  }

 private:
  static constexpr size_t chunk_size = filter_chunk_bytes / sizeof(Element);

  size_t size_ = 0;
  std::vector<FilterChunk> chunks_;
};

}  // namespace lemark
