#pragma once

#include <atomic>
#include <cmath>
#include <mutex>
#include <random>
#include <thread>
#include <utility>

#include "model/step.h"

namespace lemark::model {

// A random behaviour that takes only enabled steps. Uniform choice would spend the bounds on elections and
// restarts, so each walk draws its own rule weights, with rare faults, and alternates between phases in which
// only some replicas move.
class GuidedWalk {
 public:
  explicit GuidedWalk(uint64_t seed) : random_(seed) {
    std::vector<double> weights;
    const double fault_weight = draw_log_uniform(0.003, 0.3);
    for (const RuleDescription* rule : rules) {
      const bool is_fault = std::ranges::count(fault_rule_names, rule->name) > 0;
      weights.push_back(draw_log_uniform(0.1, 1) * (is_fault ? fault_weight : 1));
    }
    rule_distribution_ = {weights.begin(), weights.end()};
    phase_end_distribution_ = std::bernoulli_distribution(draw_log_uniform(0.003, 0.1) / replica_count);
  }

  // Adds to the counts of `result`, and sets its counterexample at a failure.
  void run_walk(ExplorationResult& result) {
    State state = create_start_state();
    std::vector<RuleInstance> steps;
    draw_active_replicas();
    for (uint64_t attempt = 0; attempt < attempt_count; ++attempt) {
      if (phase_end_distribution_(random_)) draw_active_replicas();
      const std::optional<RuleInstance> step = draw_step(state);
      if (!step) continue;
      ++result.firing_counts[step->rule_index];
      try {
        const State successor = compute_successor(state, *step);
        if (is_equal(successor, state)) continue;
        check_invariants(successor);
        state = successor;
      } catch (const ConditionFailure& failure) {
        steps.push_back(*step);
        result.counterexample = {failure.what(), steps};
        return;
      }
      steps.push_back(*step);
      ++result.state_count;
    }
  }

 private:
  static constexpr uint64_t attempt_count = 4000 * replica_count;
  static constexpr std::array<std::string_view, 9> fault_rule_names{
      "truncate_log",  "start_election",   "step_down",      "restart",         "lose_signer",
      "start_barrier", "roll_back_signer", "suspect_signer", "vouch_for_signer"};

  double draw_log_uniform(double minimum, double maximum) {
    return std::exp(std::uniform_real_distribution(std::log(minimum), std::log(maximum))(random_));
  }

  // Bugs in quorums show when a bare majority acts, so that size is the most likely.
  void draw_active_replicas() {
    active_replicas_.clear();
    for (Value replica = 0; replica < replica_count; ++replica) active_replicas_.push_back(replica);
    std::ranges::shuffle(active_replicas_, random_);
    active_replicas_.resize(random_() % 4 == 0 ? 1 + random_() % replica_count : replica_count / 2 + 1);
  }

  std::optional<RuleInstance> draw_step(const State& state) {
    const size_t rule_index = rule_distribution_(random_);
    const Value self = active_replicas_[random_() % active_replicas_.size()];
    std::optional<RuleInstance> step;
    uint64_t enabled_count = 0;
    visit_arguments(state, rule_index, self, [&](const Arguments& arguments) {
      if (random_() % ++enabled_count == 0) step = {rule_index, self, arguments};
    });
    return step;
  }

  std::mt19937_64 random_;
  std::discrete_distribution<size_t> rule_distribution_;
  std::bernoulli_distribution phase_end_distribution_;
  std::vector<Value> active_replicas_;
};

// Returns the failure that `steps` lead to, and removes the steps that are not enabled or follow the failure.
inline std::optional<std::string> replay_steps(std::vector<RuleInstance>& steps) {
  State state = create_start_state();
  for (const RuleInstance& step : std::exchange(steps, {})) {
    bool is_enabled = false;
    visit_arguments(state, step.rule_index, step.self,
                    [&](const Arguments& arguments) { is_enabled |= arguments == step.arguments; });
    if (!is_enabled) continue;
    steps.push_back(step);
    try {
      state = compute_successor(state, step);
      check_invariants(state);
    } catch (const ConditionFailure& failure) {
      return failure.what();
    }
  }
  return std::nullopt;
}

// Removes steps while the failure remains.
inline void shrink_counterexample(Counterexample& counterexample) {
  for (size_t index = counterexample.steps.size(); index-- > 0;) {
    std::vector<RuleInstance> steps = counterexample.steps;
    steps.erase(steps.begin() + static_cast<ptrdiff_t>(index));
    if (replay_steps(steps) != counterexample.failure) continue;
    counterexample.steps = std::move(steps);
    index = std::min(index, counterexample.steps.size());
  }
}

// Runs the walks with the seeds from 0 to walk_count - 1, until one fails.
inline ExplorationResult run_walks(uint64_t walk_count, unsigned thread_count) {
  ExplorationResult total;
  std::mutex mutex;
  std::atomic<uint64_t> next_seed = 0;
  std::vector<std::jthread> threads(thread_count);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      ExplorationResult result;
      for (uint64_t seed = next_seed++; seed < walk_count; seed = next_seed++) {
        GuidedWalk(seed).run_walk(result);
        if (result.counterexample) next_seed = walk_count;
      }
      const std::lock_guard lock(mutex);
      total.state_count += result.state_count;
      for (size_t index = 0; index < rules.size(); ++index)
        total.firing_counts[index] += result.firing_counts[index];
      if (result.counterexample) total.counterexample = result.counterexample;
    });
  }
  threads.clear();
  if (total.counterexample) shrink_counterexample(*total.counterexample);
  return total;
}

}  // namespace lemark::model
