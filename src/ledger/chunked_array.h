#pragma once

#include <cstddef>
#include <vector>

#include "common/huge_pages.h"
#include "ledger/prefetch.h"

namespace lemark {

// An array that grows in chunks, so that no append copies more than one chunk. Only the first chunk
// is ever reallocated.
template <typename Element>
class ChunkedArray {
 public:
  Element& operator[](size_t index) { return chunks_[index / chunk_size][index % chunk_size]; }
  const Element& operator[](size_t index) const { return chunks_[index / chunk_size][index % chunk_size]; }
  size_t size() const { return size_; }

  void append_element(const Element& element) {
    if (size_ % chunk_size == 0) prepare_chunk();
    HugePageVector<Element>& chunk = chunks_[size_++ / chunk_size];
    chunk.push_back(element);
    // Appends are too far apart in time for the hardware prefetcher.
    prefetch_address(reinterpret_cast<const char*>(&chunk.back()) + prefetch_distance_bytes);
  }
  void remove_last_element() { chunks_[--size_ / chunk_size].pop_back(); }

 private:
  static constexpr size_t chunk_size = 4096;
  static constexpr size_t prefetch_distance_bytes = 256;

  [[gnu::noinline]] void prepare_chunk() {
    if (size_ == chunks_.size() * chunk_size) chunks_.emplace_back().reserve(size_ == 0 ? 0 : chunk_size);
  }

  std::vector<HugePageVector<Element>> chunks_;
  size_t size_ = 0;
};

}  // namespace lemark
