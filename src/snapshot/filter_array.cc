#include "snapshot/filter_array.h"

#include <sys/mman.h>

#include <cstring>
#include <mutex>
#include <new>

namespace lemark {
namespace {

constexpr size_t huge_page_bytes = size_t{2} << 20;
// Large enough that its unaligned ends, which get ordinary pages, are a small part.
constexpr size_t region_bytes = 32 * huge_page_bytes;

class ChunkPool {
 public:
  void* take_chunk() {
    const std::lock_guard lock(mutex_);
    if (free_chunks_.empty()) add_region();
    void* chunk = free_chunks_.back();
    free_chunks_.pop_back();
    return chunk;
  }

  void return_chunk(void* chunk) {
    const std::lock_guard lock(mutex_);
    free_chunks_.push_back(chunk);
  }

 private:
  // The region becomes resident one huge page at a time, as its chunks are first used.
  void add_region() {
    void* region = mmap(nullptr, region_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (region == MAP_FAILED) throw std::bad_alloc();
    madvise(region, region_bytes, MADV_HUGEPAGE);  // Only a hint.
    for (size_t end = region_bytes; end > 0; end -= filter_chunk_bytes) {
      free_chunks_.push_back(static_cast<uint8_t*>(region) + end - filter_chunk_bytes);
    }
  }

  std::mutex mutex_;
  std::vector<void*> free_chunks_;
};

ChunkPool& get_chunk_pool() {
  static ChunkPool pool;
  return pool;
}

}  // namespace

void FilterChunkDeleter::operator()(void* chunk) const { get_chunk_pool().return_chunk(chunk); }

FilterChunk allocate_filter_chunk() {
  return FilterChunk(std::memset(get_chunk_pool().take_chunk(), 0, filter_chunk_bytes));
}

}  // namespace lemark
