#include "common/huge_pages.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

namespace lemark {
namespace {

bool is_resident(void* address) {
  auto* byte = static_cast<char*>(address);
  unsigned char flags = 0;
  EXPECT_EQ(mincore(byte - reinterpret_cast<uintptr_t>(byte) % getpagesize(), 1, &flags), 0);
  return (flags & 1) != 0;
}

TEST(HugePagesTest, PrefaultsTheIndexesOfALargeLedgersNextSegments) {
  constexpr size_t block_bytes = size_t{2} << 20;
  std::vector<void*> blocks;
  while (blocks.size() < 100) blocks.push_back(allocate_huge_page_block(block_bytes));
  auto* last_block = static_cast<char*>(blocks.back());
  if (madvise(last_block - reinterpret_cast<uintptr_t>(last_block) % getpagesize(), 1, MADV_POPULATE_WRITE) !=
      0)
    GTEST_SKIP() << "MADV_POPULATE_WRITE needs Linux 5.14";
  prefault_huge_pages();
  for (int count = 0; count < 24; ++count) {
    auto* block = static_cast<char*>(blocks.emplace_back(allocate_huge_page_block(block_bytes)));
    // Each block has one address that is aligned to a huge page.
    EXPECT_TRUE(is_resident(block + -reinterpret_cast<uintptr_t>(block) % block_bytes)) << count;
  }
  for (void* block : blocks) free_huge_page_block(block, block_bytes);
}

}  // namespace
}  // namespace lemark
