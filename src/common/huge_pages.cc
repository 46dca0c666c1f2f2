#include "common/huge_pages.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <map>
#include <mutex>
#include <new>
#include <span>
#include <utility>

namespace lemark {
namespace {

constexpr size_t huge_page_bytes = size_t{2} << 20;
// Large enough that its unaligned ends, which get ordinary pages, are a small part.
constexpr size_t region_bytes = 64 * huge_page_bytes;
// The reserve is half of the used bytes, within these limits. The minimum is the steady growth of all tables
// between two calls of prefault_huge_pages, at about 400,000 payments a second. The maximum covers the
// indexes of the segments after a snapshot point, which reach their size within about 50,000 payments.
constexpr size_t min_reserve_bytes = 8 * huge_page_bytes;
constexpr size_t max_reserve_bytes = 48 * huge_page_bytes;
static_assert(max_reserve_bytes <= region_bytes);
constexpr size_t block_alignment = 64;

class BlockPool {
 public:
  void* take_block(size_t byte_count) {
    const std::lock_guard lock(mutex_);
    if (std::vector<void*>& blocks = free_blocks_[byte_count]; !blocks.empty()) {
      void* block = blocks.back();
      blocks.pop_back();
      return block;
    }
    if (unused_bytes_.size() < byte_count)
      unused_bytes_ = next_region_.empty() ? map_region() : std::exchange(next_region_, {});
    void* block = unused_bytes_.data();
    unused_bytes_ = unused_bytes_.subspan(byte_count);
    used_byte_count_ += byte_count;
    return block;
  }

  void return_block(void* block, size_t byte_count) {
    const std::lock_guard lock(mutex_);
    free_blocks_[byte_count].push_back(block);
  }

  // The next bytes that take_block will use.
  std::array<std::span<std::byte>, 2> reserve_bytes() {
    const std::lock_guard lock(mutex_);
    const size_t byte_count = std::clamp(used_byte_count_ / 2, min_reserve_bytes, max_reserve_bytes);
    if (unused_bytes_.data() == nullptr) return {};
    if (unused_bytes_.size() >= byte_count) return {unused_bytes_.first(byte_count)};
    if (next_region_.empty()) next_region_ = map_region();
    return {unused_bytes_, next_region_.first(byte_count - unused_bytes_.size())};
  }

 private:
  // The region becomes resident one huge page at a time, as its blocks are first used.
  static std::span<std::byte> map_region() {
    void* region = mmap(nullptr, region_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (region == MAP_FAILED) throw std::bad_alloc();
    madvise(region, region_bytes, MADV_HUGEPAGE);  // Only a hint.
    return {static_cast<std::byte*>(region), region_bytes};
  }

  std::mutex mutex_;
  std::map<size_t, std::vector<void*>> free_blocks_;  // By size.
  std::span<std::byte> unused_bytes_;
  std::span<std::byte> next_region_;
  size_t used_byte_count_ = 0;  // With the free blocks.
};

// It is never destroyed, since a static object may free its blocks at exit.
BlockPool& get_block_pool() {
  static auto* const pool = new BlockPool();  // NOLINT(*-non-const-global-variables)
  return *pool;
}

bool is_pooled_size(size_t byte_count) {
  return byte_count >= 4096 && byte_count <= 3 * huge_page_bytes / 2 && byte_count % block_alignment == 0;
}

}  // namespace

void* allocate_huge_page_block(size_t byte_count) {
  if (is_pooled_size(byte_count)) return get_block_pool().take_block(byte_count);
  return operator new (byte_count, std::align_val_t{block_alignment});
}

void prefault_huge_pages() {
  for (const std::span<std::byte> bytes : get_block_pool().reserve_bytes()) {
    // One call per page, because each delays the other threads' mmap calls.
    for (size_t offset = -reinterpret_cast<uintptr_t>(bytes.data()) % huge_page_bytes; offset < bytes.size();
         offset += huge_page_bytes) {
      madvise(&bytes[offset], 1, MADV_POPULATE_WRITE);  // Only a hint.
    }
  }
}

void free_huge_page_block(void* block, size_t byte_count) {
  if (is_pooled_size(byte_count)) return get_block_pool().return_block(block, byte_count);
  operator delete (block, std::align_val_t{block_alignment});
}

}  // namespace lemark
