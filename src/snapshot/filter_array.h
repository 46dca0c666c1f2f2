#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

namespace lemark {

constexpr size_t filter_chunk_bytes = size_t{16} << 10;

struct FilterChunkDeleter {
  void operator()(void* chunk) const;
};
using FilterChunk = std::unique_ptr<void, FilterChunkDeleter>;

// Returns filter_chunk_bytes of zeros from a process-wide pool of huge pages, which never shrinks.
// Thread-safe.
FilterChunk allocate_filter_chunk();

// A zero-initialized array of integers. Filters are probed at random, so that with ordinary pages
// most of a lookup's time would be TLB misses. Chunks of one size also cannot fragment the heap.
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
