#include "runtime/batching_interval.h"

#include <algorithm>
#include <utility>

namespace lemark {
namespace {

constexpr int rate_smoothing_count = 8;
// So that a lightly loaded ledger keeps exactly the configured interval.
using ExtensionSteps = std::chrono::duration<int64_t, std::ratio<1, 4000>>;
constexpr Duration max_load_extension = std::chrono::milliseconds(8);
constexpr int scheduling_delays_per_interval = 8;
// Threads can also wait at a low load, where longer intervals save nothing. So the limit of the saturation
// interval is proportional to the load: 3 ms at 75,000 entries per second, or at 25,000 batches of one.
constexpr std::chrono::nanoseconds interval_per_entry_rate{40};
constexpr std::chrono::nanoseconds interval_per_batch_rate{80};
constexpr Duration max_saturation_interval = std::chrono::milliseconds(12);

}  // namespace

void BatchingInterval::count_frame(uint64_t batch_count, uint64_t entry_count) {
  batch_count_ += batch_count;
  entry_count_ += entry_count;
}

void BatchingInterval::update_interval(Duration elapsed_time, Duration scheduling_delay) {
  const auto update_rate = [seconds = std::chrono::duration<double>(elapsed_time).count()](double& rate,
                                                                                           uint64_t& count) {
    rate += (static_cast<double>(std::exchange(count, 0)) / seconds - rate) / rate_smoothing_count;
  };
  update_rate(batches_per_second_, batch_count_);
  update_rate(entries_per_second_, entry_count_);
  const std::chrono::duration<double, std::milli> extension(
      batches_per_second_ / static_cast<double>(options_.batch_rate_per_interval_millisecond));
  load_extension_ = std::min<Duration>(std::chrono::floor<ExtensionSteps>(extension), max_load_extension);
  const auto rate_limit = std::chrono::duration_cast<Duration>(interval_per_entry_rate * entries_per_second_ +
                                                               interval_per_batch_rate * batches_per_second_);
  saturation_interval_ =
      std::min({scheduling_delay * scheduling_delays_per_interval, rate_limit, max_saturation_interval});
}

}  // namespace lemark
