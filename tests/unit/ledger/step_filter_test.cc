#include "service/step_filter.h"

#include <gtest/gtest.h>

#include <random>

namespace lemark {
namespace {

// The clocks take steps of up to 60 s, which last for less than a window, or else for good.
TEST(StepFilterTest, HorizonCountsOnlyStepsThatHaveLastedForAWindow) {
  constexpr Timestamp second = 1'000'000;
  constexpr Timestamp start_time = 1'800'000'000 * second;
  constexpr uint64_t window_seconds = 1000;
  std::mt19937_64 random(1);
  for (int history = 0; history < 200; ++history) {
    LedgerTime time;
    Duration elapsed{};
    StepFilter filter(start_time, elapsed);
    Timestamp offset = 0;
    const auto commit_frame = [&] {
      elapsed += Duration(random() % (10 * second));
      const Timestamp wall_time = start_time + elapsed.count() + offset;
      time.advance_to(std::max(time.ledger_time, wall_time), window_seconds, format_version_4);
      filter.record_time(time, std::chrono::seconds(window_seconds), wall_time, elapsed);
    };
    for (uint64_t count = random() % 500; count > 0; --count) commit_frame();
    for (int count = 0; count < 90; ++count) {
      if (random() % 4 == 0) offset += random() % (50 * second);
      commit_frame();
      ASSERT_EQ(filter.compute_horizon(time, elapsed),
                start_time + elapsed.count() - window_seconds * second);
    }
    for (const Duration end = elapsed + std::chrono::seconds(2 * window_seconds + 20); elapsed < end;)
      commit_frame();
    ASSERT_EQ(filter.compute_horizon(time, elapsed), time.retention_horizon);
  }
}

}  // namespace
}  // namespace lemark
