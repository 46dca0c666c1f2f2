#include <gtest/gtest.h>

#include "unit/history/history_fixture.h"

namespace lemark {
namespace {

TEST(TransferCacheTest, ConsecutiveTransfersReadEachFrameOnce) {
  const TestChain chain(6, 300);
  SimulatedFileSystem file_system(1);
  TestReplica replica(file_system, chain, 9000);
  replica.commit_from(1);
  for (size_t number = 0; number < chain.transfer_indexes.size(); ++number) {
    const LogIndex index = chain.transfer_indexes[number];
    const bool is_same_frame =
        number > 0 && std::ranges::none_of(chain.frames, [&](const auto& committed) {
          const LogIndex first_index = committed.frame->header.first_index;
          return chain.transfer_indexes[number - 1] < first_index && first_index <= index;
        });
    file_system.set_failure_rates({.read = is_same_frame ? 1.0 : 0.0});
    const StoredTransfer transfer = replica.history->read_transfer(index);
    ASSERT_EQ(to_string_view(transfer.batch->items[transfer.offset].payload),
              fmt::format("payload {}", number));
  }
}

TEST(TransferCacheTest, RemovesTheLeastRecentlyUsedFrame) {
  const TestChain chain(TransferCache::max_frame_count + 1, 2);
  const auto get_index = [&](size_t position) { return chain.frames[position].frame->header.first_index; };
  TransferCache cache;
  for (const CommittedFrame& committed : chain.frames) {
    cache.add_frame(committed.frame);
    ASSERT_NE(cache.find_frame(get_index(0)), nullptr);
  }
  EXPECT_EQ(cache.find_frame(get_index(1)), nullptr);
  EXPECT_NE(cache.find_frame(get_index(chain.frames.size() - 1)), nullptr);
}

}  // namespace
}  // namespace lemark
