#include "tools/payments/sent_messages.h"

#include <gtest/gtest.h>

#include "crypto/random_text.h"
#include "testing/test_genesis.h"

namespace lemark {
namespace {

using namespace std::chrono_literals;

TEST(SentMessagesTest, LookupOnANewConnectionSurvivesTheLossOfTheDatabase) {
  for (const bool keeps_directory : {false, true}) {
    const auto directory = std::filesystem::path(testing::TempDir()) / ("lemark-" + generate_random_hex(16));
    SentMessages messages([&] { return std::filesystem::path(directory); }, make_test_genesis(1, 2), "bank01",
                          60s);
    const SentMessages::Connection busy_connection = messages.acquire_connection();
    std::filesystem::remove_all(directory);
    if (keeps_directory) std::filesystem::create_directory(directory);
    EXPECT_NO_THROW(EXPECT_FALSE(messages.find_binding("reference")));
    std::filesystem::remove_all(directory);
  }
}

}  // namespace
}  // namespace lemark
