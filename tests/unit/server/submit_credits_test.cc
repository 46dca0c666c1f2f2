#include "server/submit_credits.h"

#include <gtest/gtest.h>

#include <array>

namespace lemark {
namespace {

constexpr size_t member_count = 40;
constexpr size_t max_member_bytes = size_t{16} << 20;

class SubmitCreditsTest : public testing::Test {
 protected:
  size_t acquire_all_credit(size_t member_index) {
    SubmitCredits::Account& account = accounts_.at(member_index);
    while (credits_.try_acquire_credit(account, signature_credit_bytes, member_count)) {
    }
    return account.admitted_bytes;
  }

  SubmitCredits credits_{max_member_bytes};
  std::array<SubmitCredits::Account, member_count> accounts_;
};

TEST_F(SubmitCreditsTest, LateMembersGetEqualShareAndEarlyMembersReturnToIt) {
  constexpr size_t early_member_count = SubmitCredits::shared_bytes / max_member_bytes;
  constexpr size_t share_bytes = SubmitCredits::shared_bytes / member_count;
  for (size_t index = 0; index < early_member_count; ++index)
    EXPECT_EQ(acquire_all_credit(index), max_member_bytes);
  for (size_t index = early_member_count; index < member_count; ++index) {
    EXPECT_LT(acquire_all_credit(index) - share_bytes, signature_credit_bytes);
  }
  credits_.release_credit(accounts_[0], max_member_bytes);
  EXPECT_LT(acquire_all_credit(0) - share_bytes, signature_credit_bytes);
}

// Each transfer has its own signature, 1 KB and three copies. Syncs of 300 ms make a commit take 1 s.
TEST_F(SubmitCreditsTest, CreditCoversTheLatencyOfSlowSyncs) {
  constexpr size_t request_bytes = 4 * (signature_credit_bytes + 1024);
  credits_.set_sync_allowance(std::chrono::milliseconds(1500));
  EXPECT_GE(acquire_all_credit(0) / request_bytes, 3000);
  size_t total_bytes = 0;
  for (size_t index = 0; index < member_count; ++index) total_bytes += acquire_all_credit(index);
  EXPECT_GE(total_bytes / request_bytes, 25'000 / 2);
}

TEST_F(SubmitCreditsTest, CreditIsBoundedWhileDisksHangAndReturnsToItsLimit) {
  credits_.set_sync_allowance(std::chrono::hours(1));
  EXPECT_EQ(acquire_all_credit(0), SubmitCredits::max_scale * max_member_bytes);
  credits_.release_credit(accounts_[0], accounts_[0].admitted_bytes);
  credits_.set_sync_allowance({});
  EXPECT_EQ(acquire_all_credit(0), max_member_bytes);
}

}  // namespace
}  // namespace lemark
