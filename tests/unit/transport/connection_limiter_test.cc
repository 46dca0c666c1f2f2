#include "transport/connection_limiter.h"

#include <gmock/gmock.h>

namespace lemark {
namespace {

TEST(ConnectionLimiterTest, ClosesOldestConnectionOfAddressWithMost) {
  ConnectionLimiter limiter(3);
  std::vector<uint64_t> closed_numbers;
  const auto add_connection = [&](uint32_t address, uint64_t number) {
    limiter.add_connection({asio::ip::address_v4(address), number},
                           [&, number] { closed_numbers.push_back(number); });
  };
  add_connection(9, 0);
  for (uint64_t number = 1; number <= 4; ++number) add_connection(2, number);
  EXPECT_THAT(closed_numbers, testing::ElementsAre(1, 2));

  limiter.remove_connection({asio::ip::address_v4(2), 3});
  add_connection(3, 5);
  add_connection(1, 6);
  EXPECT_THAT(closed_numbers, testing::ElementsAre(1, 2, 0));
}

}  // namespace
}  // namespace lemark
