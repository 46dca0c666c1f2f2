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

}  // namespace
}  // namespace lemark
