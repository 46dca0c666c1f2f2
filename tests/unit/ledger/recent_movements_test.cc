#include "ledger/recent_movements.h"

#include <gtest/gtest.h>

namespace lemark {
namespace {

// Account 0 pays 10 through index 3, receives 3 through index 7, and is not involved through index 9.
class RecentMovementsTest : public testing::Test {
 protected:
  RecentMovementsTest() {
    movements_.add_frame(1, 3, std::vector<Movement>{{0, 1, 10}});
    movements_.add_frame(3, 7, std::vector<Movement>{{1, 0, 1}, {1, 2, 5}, {2, 0, 2}});
    movements_.add_frame(7, 9, std::vector<Movement>{{1, 2, 4}});
  }

  std::optional<std::pair<int64_t, int>> find_balance(LogIndex commit_index, LogIndex index) const {
    const auto balance = movements_.find_balance(0, {-7, 3}, commit_index, index);
    if (!balance) return std::nullopt;
    return std::pair(balance->balance_minor, static_cast<int>(balance->sequence));
  }

  RecentMovements movements_;
};

TEST_F(RecentMovementsTest, FindsTheBalanceOnlyAtTheEndOfARecentFrame) {
  using Balance = std::pair<int64_t, int>;
  EXPECT_EQ(find_balance(9, 9), Balance(-7, 3));
  EXPECT_EQ(find_balance(9, 7), Balance(-7, 3));
  EXPECT_EQ(find_balance(9, 3), Balance(-10, 1));
  EXPECT_EQ(find_balance(9, 1), Balance(0, 0));
  for (const LogIndex index : {0, 2, 5, 8, 10}) EXPECT_FALSE(find_balance(9, index)) << index;
}

TEST_F(RecentMovementsTest, FindsNothingAcrossTheGapOfASnapshot) {
  EXPECT_FALSE(find_balance(20, 9));
  movements_.add_frame(20, 22, {});
  EXPECT_TRUE(find_balance(22, 20));
  EXPECT_FALSE(find_balance(22, 9));
}

TEST_F(RecentMovementsTest, ForgetsFramesBeyondEitherLimit) {
  LogIndex index = 7 + RecentMovements::max_entry_count;
  movements_.add_frame(9, index, {});
  EXPECT_TRUE(find_balance(index, 7));
  EXPECT_FALSE(find_balance(index, 3));
  const LogIndex first_index = index;
  for (size_t count = 0; count <= RecentMovements::max_frame_count; ++count, ++index)
    movements_.add_frame(index, index + 1, {});
  EXPECT_TRUE(find_balance(index, first_index + 1));
  EXPECT_FALSE(find_balance(index, first_index));
}

}  // namespace
}  // namespace lemark
