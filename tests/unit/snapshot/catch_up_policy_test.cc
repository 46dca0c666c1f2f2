#include "snapshot_replication/catch_up_policy.h"

#include <gtest/gtest.h>

namespace lemark {
namespace {

constexpr uint64_t entry_bytes = 99;

void record_entries(CatchUpPolicy& policy, uint64_t entry_count, uint64_t bytes_per_entry = entry_bytes) {
  for (; entry_count > 0; entry_count -= 100) policy.record_frame(100, 100 * bytes_per_entry);
}

TEST(CatchUpPolicyTest, SelectsTheFewerBytes) {
  CatchUpPolicy policy;
  record_entries(policy, 5000);
  policy.set_missing_bytes(200'000'000);
  EXPECT_FALSE(policy.should_fetch(1'900'000));
  EXPECT_TRUE(policy.should_fetch(2'100'000));
  record_entries(policy, 100'000, 4 * entry_bytes);
  EXPECT_TRUE(policy.should_fetch(600'000));
}

TEST(CatchUpPolicyTest, AcceptsOneLargerSnapshotWhileTheFrameSizeIsUnknown) {
  CatchUpPolicy policy;
  policy.set_missing_bytes(200'000'000);
  EXPECT_TRUE(policy.should_fetch(1000));
  policy.record_installation();
  EXPECT_FALSE(policy.should_fetch(1'000'000'000));
}

TEST(CatchUpPolicyTest, AcceptsOneLargerSnapshotPerCatchUpIfExecutionIsSlowerThanTheLink) {
  CatchUpPolicy policy;
  for (int catch_up_count = 0; catch_up_count < 2; ++catch_up_count) {
    record_entries(policy, 5000);
    policy.set_missing_bytes(200'000'000);
    EXPECT_FALSE(policy.should_fetch(1'000'000));
    policy.record_backlog();
    EXPECT_TRUE(policy.should_fetch(1'000'000));
    policy.record_installation();
    record_entries(policy, 5000);
    policy.record_backlog();
    policy.set_missing_bytes(200'000'000);
    EXPECT_FALSE(policy.should_fetch(1'000'000));
    policy.finish_catch_up();
  }
}

TEST(CatchUpPolicyTest, ForgetsTheFramesBeforeAnInstallation) {
  CatchUpPolicy policy;
  record_entries(policy, 20'000, 10'000);
  policy.record_installation();
  record_entries(policy, 1000);
  policy.set_missing_bytes(200'000'000);
  EXPECT_FALSE(policy.should_fetch(1'000'000));
}

}  // namespace
}  // namespace lemark
