#include "tools/payments/sent_messages.h"

#include <gtest/gtest.h>

#include <fstream>

#include "crypto/random_text.h"
#include "testing/test_genesis.h"

namespace lemark {
namespace {

using namespace std::chrono_literals;

TEST(SentMessagesTest, LookupOnANewConnectionSurvivesTheLossOfTheDatabase) {
  enum class Loss : uint8_t { removed, emptied, recreated };
  for (const Loss loss : {Loss::removed, Loss::emptied, Loss::recreated}) {
    const auto directory = std::filesystem::path(testing::TempDir()) / ("lemark-" + generate_random_hex(16));
    SentMessages messages([&] { return std::filesystem::path(directory); }, make_test_genesis(1, 2), "bank01",
                          60s);
    const SentMessages::Connection busy_connection = messages.acquire_connection();
    const std::filesystem::path path =
        std::filesystem::path(std::filesystem::directory_iterator(directory)->path())
            .replace_extension(".messages-v1");
    std::filesystem::remove_all(directory);
    if (loss != Loss::removed) std::filesystem::create_directory(directory);
    if (loss == Loss::recreated) std::ofstream(path).close();
    EXPECT_NO_THROW(EXPECT_FALSE(messages.find_binding("reference")));
    std::filesystem::remove_all(directory);
  }
}

}  // namespace
}  // namespace lemark
