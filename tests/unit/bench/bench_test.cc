#include <zstd.h>

#include "testing/error_matchers.h"
#include "tools/bench/histogram.h"
#include "tools/bench/payload.h"
#include "tools/bench/tracked_account.h"

namespace lemark {
namespace {

std::string generate_payloads(PayloadKind kind, size_t byte_count, size_t payload_count) {
  const PayloadGenerator payloads(kind, byte_count, 1);
  RandomGenerator generator(2);
  std::string text;
  for (size_t index = 0; index < payload_count; ++index) {
    const TransferRequest transfer{.reference = fmt::format("0123456789-{}", 1'000'000 + 7 * index),
                                   .currency = "EUR"};
    text += payloads.generate_payload(
        transfer, fmt::format("{}.{}", generator() % 100, 10 + generator() % 90), "BANKDE01XXX",
        fmt::format("BANKDE{}XXX", 10 + generator() % 40), generator);
  }
  return text;
}

double measure_compression_ratio(const std::string& text) {
  std::string compressed(ZSTD_compressBound(text.size()), '\0');
  return static_cast<double>(text.size()) /
         static_cast<double>(
             ZSTD_compress(compressed.data(), compressed.size(), text.data(), text.size(), 1));
}

TEST(PayloadTest, XmlCompressesFourToSixTimesAndRandomDoesNot) {
  for (const size_t payload_count : {64, 512}) {
    EXPECT_NEAR(measure_compression_ratio(generate_payloads(PayloadKind::xml, 1024, payload_count)), 5, 1);
  }
  EXPECT_LE(measure_compression_ratio(generate_payloads(PayloadKind::random, 1024, 64)), 1);
}

TEST(PayloadTest, PayloadHasTheRequestedSize) {
  for (size_t byte_count = PayloadGenerator::min_xml_bytes; byte_count <= max_payload_bytes;
       byte_count *= 3) {
    EXPECT_EQ(generate_payloads(PayloadKind::xml, byte_count, 50).size(), 50 * byte_count);
  }
  EXPECT_EQ(generate_payloads(PayloadKind::random, 101, 1).size(), 101);
  EXPECT_ERROR(generate_payloads(PayloadKind::xml, 100, 1), invalid_argument, "use a random payload");
}

TEST(HistogramTest, QuantileIsAnUpperBoundWithinOnePercent) {
  Histogram histogram;
  EXPECT_EQ(histogram.get_quantile_ms(0.99), 0);
  for (int64_t value = 1; value <= 100'000; ++value) histogram.add_sample(Duration(10 * value));
  for (const double fraction : {0.0001, 0.5, 0.99}) {
    EXPECT_THAT(histogram.get_quantile_ms(fraction),
                testing::AllOf(testing::Ge(1000 * fraction), testing::Le(1010 * fraction)));
  }
  EXPECT_EQ(histogram.get_quantile_ms(1), 1000);
  histogram.add_sample(Duration::max());
  EXPECT_EQ(histogram.get_count(), 100'001);
}

TEST(TrackedAccountTest, OnlyTimedOutTransfersWidenTheExpectedBalance) {
  TrackedAccount account("bank01/a", "EUR", 0);
  account.apply_settlement(100, 1);
  EXPECT_FALSE(account.find_mismatch({.balance_minor = 100, .sequence = 1}));
  EXPECT_TRUE(account.find_mismatch({.balance_minor = 100, .sequence = 3}));
  EXPECT_TRUE(account.find_mismatch({.balance_minor = 70, .sequence = 2}));
  account.uncertain_debit_minor = 30;
  EXPECT_FALSE(account.find_mismatch({.balance_minor = 70, .sequence = 2}));
  EXPECT_TRUE(account.find_mismatch({.balance_minor = 40, .sequence = 3}));
}

}  // namespace
}  // namespace lemark
