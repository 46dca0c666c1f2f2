#include "server/steal_meter.h"

#include <algorithm>
#include <cmath>
#include <sstream>
#include <utility>

namespace lemark {
namespace {

constexpr double smoothing_seconds = 3;
constexpr double min_sampled_seconds = 1;
// USER_HZ, the unit of /proc/stat.
constexpr double ticks_per_core_second = 100;

}  // namespace

void StealMeter::add_sample(std::string_view stat_text, Duration time) {
  std::istringstream fields{std::string(stat_text)};
  std::string label;
  uint64_t user = 0, nice = 0, system = 0, idle = 0, io_wait = 0, irq = 0, soft_irq = 0,
           stolen = 0;  // NOLINT
  if (!(fields >> label >> user >> nice >> system >> idle >> io_wait >> irq >> soft_irq >> stolen)) return;
  const Sample sample{time, stolen, user + nice + system + irq + soft_irq};
  const std::optional<Sample> previous = std::exchange(last_sample_, sample);
  // A migration of the machine can reset its counters.
  if (!previous || sample.stolen_ticks < previous->stolen_ticks || sample.busy_ticks < previous->busy_ticks)
    return;
  const double seconds = std::chrono::duration<double>(time - previous->time).count();
  const double decay = std::exp(-seconds / smoothing_seconds);
  seconds_ = seconds_ * decay + seconds;
  stolen_ticks_ = stolen_ticks_ * decay + static_cast<double>(sample.stolen_ticks - previous->stolen_ticks);
  busy_ticks_ = busy_ticks_ * decay + static_cast<double>(sample.busy_ticks - previous->busy_ticks);
}

// The few ticks of an idle machine would give a random fraction, so the demand is at least one core.
std::optional<double> StealMeter::get_fraction() const {
  if (seconds_ < min_sampled_seconds) return std::nullopt;
  return stolen_ticks_ / std::max(stolen_ticks_ + busy_ticks_, seconds_ * ticks_per_core_second);
}

}  // namespace lemark
