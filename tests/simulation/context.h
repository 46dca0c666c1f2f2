#pragma once

#include <fmt/format.h>

#include <functional>
#include <map>
#include <stdexcept>
#include <string>

#include "common/bytes.h"
#include "simulation/random_source.h"

namespace lemark::simulation {

using namespace std::chrono_literals;

using Counters = std::map<std::string, uint64_t, std::less<>>;

// A broken promise, a rejected trace, an unexpected stop of a replica, or a lack of progress.
class SimulationFailure : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

template <typename... Arguments>
void require_condition(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (!condition) throw SimulationFailure(fmt::format(format, std::forward<Arguments>(arguments)...));
}

// What all parts of one simulation share: the event queue, simulated time, randomness and results.
class SimulationContext {
 public:
  SimulationContext(uint64_t seed, bool is_verbose) : random_(seed), is_verbose_(is_verbose) {}

  RandomSource& get_random() { return random_; }
  Duration get_time() const { return time_; }
  // The time that a correct wall clock shows.
  Timestamp get_wall_time() const;

  // Events with equal times run in the order of scheduling.
  void schedule_event(Duration delay, std::function<void()> action);
  // Runs events until `condition` holds (true) or `timeout` has passed (false).
  // Throws SimulationFailure after an event that called report_failure.
  bool run_until(const std::function<bool()>& condition, Duration timeout);
  void run_for(Duration duration);

  // Does not throw, because the caller may be a callback inside production code.
  template <typename... Arguments>
  void report_failure(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    failures_.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  void throw_if_failed() const;
  // Afterwards the simulation can continue.
  std::vector<std::string> take_failures() { return std::exchange(failures_, {}); }

  void increment_counter(std::string_view name, uint64_t amount = 1);
  uint64_t get_counter(std::string_view name) const;
  const Counters& get_counters() const { return counters_; }

  // The fingerprint hashes every message and trace event, with its time. It detects nondeterminism.
  void update_fingerprint(ByteView bytes);
  uint64_t get_fingerprint() const { return fingerprint_; }

  bool is_verbose() const { return is_verbose_; }
  template <typename... Arguments>
  void log_line(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (is_verbose_) print_line(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

 private:
  struct Event {
    Duration time;
    uint64_t sequence = 0;
    std::function<void()> action;

    bool operator>(const Event& other) const {
      return std::tie(time, sequence) > std::tie(other.time, other.sequence);
    }
  };

  void print_line(std::string_view line) const;

  RandomSource random_;
  bool is_verbose_;
  Duration time_{};
  std::vector<Event> event_heap_;
  uint64_t next_sequence_ = 0;
  std::vector<std::string> failures_;
  Counters counters_;
  uint64_t fingerprint_ = 0;
};

}  // namespace lemark::simulation
