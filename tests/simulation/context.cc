#include "simulation/context.h"

#include <xxhash.h>

namespace lemark::simulation {
namespace {

constexpr Timestamp initial_wall_time = 1'800'000'000'000'000;

}  // namespace

Timestamp SimulationContext::get_wall_time() const { return initial_wall_time + time_.count(); }

void SimulationContext::schedule_event(Duration delay, std::function<void()> action) {
  event_heap_.push_back({time_ + std::max(delay, Duration::zero()), next_sequence_++, std::move(action)});
  std::push_heap(event_heap_.begin(), event_heap_.end(), std::greater<>());
}

bool SimulationContext::run_until(const std::function<bool()>& condition, Duration timeout) {
  const Duration deadline = time_ + timeout;
  for (throw_if_failed(); !condition(); throw_if_failed()) {
    if (event_heap_.empty() || event_heap_.front().time > deadline) {
      time_ = deadline;
      return false;
    }
    std::pop_heap(event_heap_.begin(), event_heap_.end(), std::greater<>());
    const Event event = std::move(event_heap_.back());
    event_heap_.pop_back();
    time_ = event.time;
    event.action();
  }
  return true;
}

void SimulationContext::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

void SimulationContext::throw_if_failed() const {
  if (!failures_.empty())
    throw SimulationFailure(fmt::format("at {} us: {}", time_.count(), failures_.front()));
}

void SimulationContext::increment_counter(std::string_view name, uint64_t amount) {
  if (amount == 0) return;
  auto counter = counters_.find(name);
  if (counter == counters_.end()) counter = counters_.emplace(name, 0).first;
  counter->second += amount;
}

uint64_t SimulationContext::get_counter(std::string_view name) const {
  const auto counter = counters_.find(name);
  return counter == counters_.end() ? 0 : counter->second;
}

void SimulationContext::update_fingerprint(ByteView bytes) {
  fingerprint_ = XXH3_64bits_withSeed(bytes.data(), bytes.size(), fingerprint_ + time_.count());
}

void SimulationContext::print_line(std::string_view line) const {
  fmt::print(stderr, "{:10.6f} {}\n", std::chrono::duration<double>(time_).count(), line);
}

}  // namespace lemark::simulation
