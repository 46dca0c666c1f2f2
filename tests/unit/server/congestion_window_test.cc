#include "service/congestion_window.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace lemark {
namespace {

using namespace std::chrono_literals;

class CongestionWindowTest : public testing::Test {
 protected:
  struct Ledger {
    int64_t megabytes_per_second = 0;
    Duration idle_latency{};
  };

  // The origin has `demand_bytes` open for 3 s.
  void simulate_load(const Ledger& ledger, size_t demand_bytes) {
    constexpr Duration interval = 10ms;
    sample_.demand_bytes = demand_bytes;
    sample_.network_latency = ledger.idle_latency;
    for (int count = 0; count < 3s / interval; ++count) {
      const auto sent_bytes = static_cast<int64_t>(std::min(demand_bytes, window_.get_limit_bytes()));
      latency_ = std::max(ledger.idle_latency, Duration(sent_bytes / ledger.megabytes_per_second));
      megabytes_per_second_ = sent_bytes / latency_.count();
      sample_.time += interval;
      sample_.ledger_bytes = sample_.committed_bytes += sent_bytes * interval / latency_;
      window_.record_latency(latency_);
      window_.update_limit(sample_);
    }
  }

  static constexpr size_t backlog_bytes = size_t{1} << 30;
  CongestionWindow window_;
  CongestionWindow::Sample sample_;
  Duration latency_{};
  int64_t megabytes_per_second_ = 0;
};

TEST_F(CongestionWindowTest, BacklogUsesCapacityWithBoundedLatency) {
  simulate_load({100, 20ms}, 1000);
  for (int count = 0; count < 20; ++count) simulate_load({100, 20ms}, backlog_bytes);
  EXPECT_EQ(megabytes_per_second_, 100);
  EXPECT_LE(latency_, 20ms + 50ms);
}

TEST_F(CongestionWindowTest, ReopensAfterLatencyRisesDuringBacklog) {
  for (const Duration idle_latency : {10ms, 60ms, 150ms}) {
    for (int count = 0; count < 4; ++count) simulate_load({100, idle_latency}, backlog_bytes);
    EXPECT_EQ(megabytes_per_second_, 100) << idle_latency / 1ms;
  }
}

TEST_F(CongestionWindowTest, SlowLedgerGetsASmallerWindow) {
  simulate_load({3, 10ms}, 1000);
  for (int count = 0; count < 10; ++count) simulate_load({3, 10ms}, backlog_bytes);
  EXPECT_GE(megabytes_per_second_, 2);
  EXPECT_LE(latency_, 120ms);
  for (int count = 0; count < 3; ++count) simulate_load({3, 10ms}, 1000);
  EXPECT_EQ(window_.get_limit_bytes(), CongestionWindow::max_floor_bytes);
}

// The other origins commit 140 MB/s, and this one's latency does not depend on its window.
TEST_F(CongestionWindowTest, OriginWithALongLatencyKeepsAShareOfTheLedger) {
  constexpr Duration interval = 10ms;
  constexpr Duration latency = 200ms;
  sample_ = {.network_latency = 20ms, .demand_bytes = backlog_bytes, .voter_count = 7};
  for (int count = 0; count < 5s / interval; ++count) {
    sample_.time += interval;
    sample_.committed_bytes += window_.get_limit_bytes() * interval / latency;
    sample_.ledger_bytes += 140 * interval.count();
    window_.record_latency(latency);
    window_.update_limit(sample_);
  }
  EXPECT_NEAR(window_.get_limit_bytes(), 140e6 / 7 * (0.020 + 0.050), 1000);
}

// Batches pass three stages in 1 ms steps. Each stage is preempted for a third of the time, in pauses of 40
// ms.
TEST_F(CongestionWindowTest, LimitCoversJitterOfPreemptedStages) {
  constexpr size_t batch_bytes = 50'000;
  constexpr size_t stage_batches_per_step = 3;
  constexpr Duration pause_duration = 40ms;
  constexpr Duration duration = 20s;
  std::mt19937 random(1);
  std::array<std::deque<Duration>, 4> send_times;  // Per stage, and then in the network.
  std::array<Duration, 3> resume_times{};
  size_t in_flight_bytes = 0;
  sample_ = {.network_latency = 20ms, .demand_bytes = backlog_bytes};
  std::deque<Duration> commit_times;
  for (Duration now{}; now < duration; now += 1ms) {
    for (; in_flight_bytes < window_.get_limit_bytes(); in_flight_bytes += batch_bytes)
      send_times.front().push_back(now);
    for (size_t stage = 0; stage < resume_times.size(); ++stage) {
      if (now >= resume_times[stage] && random() % (2 * pause_duration / 1ms) == 0)
        resume_times[stage] = now + pause_duration;
      if (now < resume_times[stage]) continue;
      for (size_t count = std::min(stage_batches_per_step, send_times[stage].size()); count > 0; --count) {
        send_times[stage + 1].push_back(send_times[stage].front());
        send_times[stage].pop_front();
      }
    }
    commit_times.resize(send_times.back().size(), now + sample_.network_latency);
    for (; !commit_times.empty() && commit_times.front() <= now; commit_times.pop_front()) {
      window_.record_latency(now - send_times.back().front());
      send_times.back().pop_front();
      in_flight_bytes -= batch_bytes;
      sample_.ledger_bytes = sample_.committed_bytes += batch_bytes;
    }
    sample_.time = now;
    if (now % 10ms == 0ms) window_.update_limit(sample_);
  }
  // In MB/s. Each stage can pass 100, and a limit that ignores jitter gives 59.
  EXPECT_GE(sample_.committed_bytes / duration.count(), 70);
}

// The ledger commits 10 MB/s, and this origin's latency is too short to count as congestion.
TEST_F(CongestionWindowTest, BacklogLowersTheFloorOnlyWhileBatchesCommit) {
  sample_ = {.demand_bytes = backlog_bytes, .voter_count = 5};
  for (; sample_.time < 1s; sample_.time += 10ms) window_.update_limit(sample_);
  EXPECT_EQ(window_.get_limit_bytes(), CongestionWindow::max_floor_bytes);
  for (; sample_.time < 2s; sample_.time += 10ms) {
    sample_.committed_bytes += 20'000;
    sample_.ledger_bytes += 100'000;
    window_.record_latency(40ms);
    window_.update_limit(sample_);
  }
  EXPECT_NEAR(window_.get_limit_bytes(), 10e6 / 3 * 0.080, 1000);
}

TEST_F(CongestionWindowTest, LastingDemandIsNoBurst) {
  constexpr size_t demand_bytes = CongestionWindow::max_floor_bytes * 3 / 2;
  simulate_load({20, 10ms}, 1000);
  EXPECT_TRUE(window_.is_burst(demand_bytes));
  simulate_load({20, 10ms}, demand_bytes);
  EXPECT_FALSE(window_.is_burst(demand_bytes));
}

}  // namespace
}  // namespace lemark
