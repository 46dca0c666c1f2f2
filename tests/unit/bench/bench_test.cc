#include <zstd.h>

#include <numeric>

#include "testing/error_matchers.h"
#include "tools/bench/arrival_schedule.h"
#include "tools/bench/histogram.h"
#include "tools/bench/payload.h"
#include "tools/bench/resubmitter.h"
#include "tools/bench/stage_monitor.h"
#include "tools/bench/tracked_account.h"

namespace lemark {
namespace {

using namespace std::chrono_literals;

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

TEST(PayloadTest, MixedPayloadsVaryAroundTheMeanAndHalfAreXml) {
  const PayloadGenerator payloads(PayloadKind::mixed, 1024, 1);
  RandomGenerator generator(2);
  std::vector<size_t> sizes;
  int xml_count = 0;
  while (sizes.size() < 10'000) {
    const std::string payload =
        payloads.generate_payload({}, "1.00", "BANKDE01XXX", "BANKDE02XXX", generator);
    sizes.push_back(payload.size());
    xml_count += payload.starts_with("<Document") ? 1 : 0;
  }
  EXPECT_NEAR(std::accumulate(sizes.begin(), sizes.end(), 0.0) / 10'000, 1024, 30);
  EXPECT_NEAR(xml_count, 5000, 200);
  EXPECT_EQ(std::ranges::min(sizes), 150);
  EXPECT_GT(std::ranges::max(sizes), 5000);
}

// The arrivals of each of two members in each 100 ms, from two threads.
std::vector<std::array<int, 2>> count_arrivals(const BenchOptions& options,
                                               const std::vector<MemberRate>& rates) {
  std::vector<std::array<int, 2>> counts(static_cast<size_t>(10 * options.duration_seconds));
  RandomGenerator generator(1);
  for (const size_t thread_index : {0, 1}) {
    ArrivalSchedule schedule(options, rates, 7, thread_index, 2);
    while (const auto seconds = schedule.take_arrival(generator)) {
      ++counts.at(static_cast<size_t>(10 * *seconds))[schedule.select_member(generator)];
    }
  }
  return counts;
}

TEST(ArrivalScheduleTest, BurstsKeepTheMeanRate) {
  int total_count = 0;
  int burst_slot_count = 0;
  for (const auto& counts : count_arrivals({.duration_seconds = 100, .burst_factor = 3}, {{6000}, {1000}})) {
    total_count += counts[0];
    burst_slot_count += counts[0] > 1000 ? 1 : 0;
  }
  EXPECT_NEAR(total_count, 600'000, 30'000);
  EXPECT_NEAR(burst_slot_count, 100, 30);
}

TEST(ArrivalScheduleTest, SurgeRaisesOnlyItsMemberAndItsSeconds) {
  const auto counts = count_arrivals(
      {.duration_seconds = 3, .surge_rate = 9000, .surge_start_seconds = 1, .surge_duration_seconds = 1},
      {{1000, 0}, {1000, 9000}});
  for (size_t slot = 0; slot < counts.size(); ++slot) {
    EXPECT_NEAR(counts[slot][0], 100, 50);
    EXPECT_NEAR(counts[slot][1], slot / 10 == 1 ? 1000 : 100, 150);
  }
}

class ResubmitterTest : public testing::Test {
 protected:
  void submit_transfer() {
    resubmitter_.submit_transfer(
        {}, [this](Result<TransferAnswer> result) { results_.push_back(std::move(result)); }, TimePoint());
  }

  std::vector<Callback<TransferAnswer>> attempts_;
  std::vector<Callback<TransferAnswer>> polls_;
  std::vector<Result<TransferAnswer>> results_;
  Resubmitter resubmitter_{
      {.interval = 300ms,
       .timeout = 2s,
       .max_rate = 100,
       .submit_transfer = [this](const auto&, auto callback) { attempts_.push_back(std::move(callback)); },
       .poll_status = [this](const auto&, auto callback) { polls_.push_back(std::move(callback)); }}};
};

TEST_F(ResubmitterTest, RepeatsUntilTheFirstFinalAnswer) {
  submit_transfer();
  attempts_[0](Error(ErrorCode::overloaded, "refused"));
  EXPECT_EQ(resubmitter_.resubmit_due_transfers(TimePoint(299ms)), 0);
  EXPECT_EQ(resubmitter_.resubmit_due_transfers(TimePoint(300ms)), 1);
  polls_.at(0)(TransferAnswer{TransferStatus::pending});
  EXPECT_EQ(resubmitter_.resubmit_due_transfers(TimePoint(600ms)), 1);
  EXPECT_TRUE(results_.empty());
  attempts_.at(1)(TransferAnswer{TransferStatus::committed});
  attempts_.at(2)(TransferAnswer{TransferStatus::committed});
  EXPECT_EQ(resubmitter_.resubmit_due_transfers(TimePoint(900ms)), 0);
  EXPECT_EQ(results_.size(), 1);
}

TEST_F(ResubmitterTest, LimitsItsRateAndTimesOut) {
  for (int count = 0; count < 1000; ++count) submit_transfer();
  for (auto time = 300ms; time <= 1300ms; time += 5ms) resubmitter_.resubmit_due_transfers(TimePoint(time));
  EXPECT_NEAR(static_cast<double>(polls_.size()), 105, 2);
  resubmitter_.resubmit_due_transfers(TimePoint(2s));
  ASSERT_EQ(results_.size(), 1000);
  EXPECT_EQ(std::get<Error>(results_.back()).get_code(), ErrorCode::unavailable);
}

TEST(StageMonitorTest, SummaryCoversOnlyTheRunOrTheTimeSinceARestart) {
  const auto format_page = [](int start_time, int fast_count, int total_count) {
    return fmt::format(R"(# HELP lemark_stage_seconds Time of each stage.
lemark_start_time_seconds {0}
lemark_stage_seconds_sum{{stage="order"}} {3}
lemark_stage_seconds_bucket{{stage="order",le="0.001"}} {1}
lemark_stage_seconds_bucket{{stage="order",le="0.003"}} {2}
lemark_stage_seconds_bucket{{stage="order",le="+Inf"}} {2}
)",
                       start_time, fast_count, total_count, 0.002 * total_count);
  };
  const Json expected = {{"order", {{"count", 100}, {"mean_ms", 2.0}, {"p50_ms", 2.0}, {"p99_ms", 2.98}}}};
  EXPECT_EQ(summarize_stages(format_page(1, 500, 500), format_page(1, 500, 600)), expected);
  EXPECT_EQ(summarize_stages(format_page(1, 500, 500), format_page(2, 0, 100)), expected);
  EXPECT_TRUE(summarize_stages(format_page(1, 500, 500), "").empty());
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
