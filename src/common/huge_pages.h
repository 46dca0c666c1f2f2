#pragma once

// Memory for tables that are probed at random. With ordinary pages, most of a probe's time is its TLB miss.

#include <cstddef>
#include <vector>

namespace lemark {

// Blocks are aligned to 64 bytes. The pool never shrinks, and reuses a block only for the same `byte_count`,
// so callers must use few sizes. Thread-safe.
void* allocate_huge_page_block(size_t byte_count);
void free_huge_page_block(void* block, size_t byte_count);
// Makes the next unused pages of the pool resident. The first write to one can otherwise take milliseconds.
void prefault_huge_pages();

template <typename Element>
struct HugePageAllocator {
  using value_type = Element;  // NOLINT(readability-identifier-naming): the standard's name.

  Element* allocate(size_t count) {
    return static_cast<Element*>(allocate_huge_page_block(count * sizeof(Element)));
  }
  void deallocate(Element* block, size_t count) { free_huge_page_block(block, count * sizeof(Element)); }
  bool operator==(const HugePageAllocator&) const = default;
};

template <typename Element>
using HugePageVector = std::vector<Element, HugePageAllocator<Element>>;

}  // namespace lemark
