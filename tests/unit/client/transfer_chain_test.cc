#include "client/transfer_chain.h"

#include <gtest/gtest.h>

namespace lemark {
namespace {

TEST(TransferChainTest, DeferredCallsStartInOrderUntilTheNextBarrier) {
  const ChainLink link = TransferChain().create_link();
  std::string calls;
  link.begin_barrier();
  link.defer_call([&] { calls += 'a'; });
  link.defer_call([&] { link.begin_barrier(); });
  link.defer_call([&] { calls += 'b'; });
  EXPECT_EQ(calls, "");
  link.end_barrier();
  link.defer_call([&] { calls += 'c'; });
  EXPECT_EQ(calls, "a");
  link.end_barrier();
  EXPECT_EQ(calls, "abc");
  EXPECT_FALSE(link.defers_calls());
}

TEST(TransferChainTest, BarriersThatEndAtOnceDoNotRecurse) {
  const ChainLink link = TransferChain().create_link();
  link.begin_barrier();
  for (int count = 0; count < 500'000; ++count) {
    link.defer_call([&] {
      link.begin_barrier();
      link.end_barrier();
    });
  }
  link.end_barrier();
  EXPECT_FALSE(link.defers_calls());
}

}  // namespace
}  // namespace lemark
