#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <atomic>
#include <deque>
#include <mutex>
#include <thread>
#include <utility>

#include "model/step.h"

namespace lemark::model {

// A partial-order reduction. A step that leaves `history` unchanged is invisible to the other replicas, and
// stays enabled while they move, so it can be postponed until just before its replica's next visible step.
// The search therefore lets a replica that has taken an invisible step continue alone until a visible one.
// That preserves the assertions, and each invariant that relates the history to one replica at a time.
struct SearchState {
  State state;
  uint8_t active_replica = replica_count;  // replica_count if any replica may move.
};

template <typename Visitor>
void visit_enabled_steps(const SearchState& node, Visitor&& visit) {
  for (Value self = 0; self < replica_count; ++self) {
    if (node.active_replica != replica_count && node.active_replica != self) continue;
    for (size_t rule_index = 0; rule_index < rules.size(); ++rule_index) {
      visit_arguments(node.state, rule_index, self, [&](const Arguments& arguments) {
        visit(RuleInstance{rule_index, self, arguments});
      });
    }
  }
}

inline SearchState compute_successor(const SearchState& node, const RuleInstance& step) {
  SearchState successor{compute_successor(node.state, step)};
  if (is_equal(successor.state, node.state)) return node;
  if (is_equal(successor.state.history, node.state.history)) successor.active_replica = step.self;
  return successor;
}

// The 64-bit hashes of the visited states, each with that of its predecessor. Thread-safe. Among 10^8
// states, the probability that any two share a hash is below 0.03%.
class VisitedSet {
 public:
  explicit VisitedSet(uint64_t max_state_count) : slots_(max_state_count + max_state_count / 2 + 1024) {}

  static uint64_t compute_hash(const SearchState& state) {
    return std::max<uint64_t>(XXH3_64bits(&state, sizeof state), 1);
  }

  bool try_insert(uint64_t hash, uint64_t parent_hash) {
    for (size_t index = hash % slots_.size(), probe_count = 0;; index = (index + 1) % slots_.size()) {
      uint64_t found = slots_[index].hash.load(std::memory_order_relaxed);
      if (found == 0 && slots_[index].hash.compare_exchange_strong(found, hash)) {
        slots_[index].parent_hash = parent_hash;
        return true;
      }
      if (found == hash) return false;
      if (++probe_count == max_probe_count)
        throw std::length_error("the search exceeds its maximum state count");
    }
  }

  // Returns 0 for the start state.
  uint64_t get_parent_hash(uint64_t hash) const {
    size_t index = hash % slots_.size();
    while (slots_[index].hash != hash) index = (index + 1) % slots_.size();
    return slots_[index].parent_hash;
  }

 private:
  static constexpr size_t max_probe_count = 2000;

  struct Slot {
    std::atomic<uint64_t> hash;
    uint64_t parent_hash;
  };
  std::vector<Slot> slots_;
};

// Breadth-first, so that a counterexample is a shortest one.
class ExhaustiveSearch {
 public:
  explicit ExhaustiveSearch(uint64_t max_state_count) : visited_(max_state_count) {}

  ExplorationResult run_search(unsigned thread_count) {
    next_level_.push_back({SearchState{create_start_state()}});
    visited_.try_insert(VisitedSet::compute_hash(SearchState{create_start_state()}), 0);
    while (!next_level_.empty() && !result_.counterexample) {
      level_ = std::exchange(next_level_, {});
      std::vector<std::jthread> threads(std::min<size_t>(thread_count, level_.size()));
      for (std::jthread& thread : threads) thread = std::jthread([this] { expand_level(); });
    }
    return result_;
  }

 private:
  static constexpr size_t batch_state_count = 512;
  using Batch = std::vector<SearchState>;

  void expand_level() {
    FiringCounts firing_counts{};
    Batch successors;
    while (const std::optional<Batch> batch = take_batch()) {
      for (const SearchState& state : *batch) {
        expand_state(state, successors, firing_counts);
        if (successors.size() >= batch_state_count) add_batch(successors);
      }
    }
    add_batch(successors);
    const std::lock_guard lock(mutex_);
    for (size_t index = 0; index < rules.size(); ++index)
      result_.firing_counts[index] += firing_counts[index];
  }

  void expand_state(const SearchState& state, Batch& successors, FiringCounts& firing_counts) {
    const uint64_t hash = VisitedSet::compute_hash(state);
    visit_enabled_steps(state, [&](const RuleInstance& step) {
      ++firing_counts[step.rule_index];
      try {
        const SearchState successor = compute_successor(state, step);
        if (is_equal(successor, state) || !visited_.try_insert(VisitedSet::compute_hash(successor), hash))
          return;
        check_invariants(successor.state);
        successors.push_back(successor);
      } catch (const ConditionFailure& failure) {
        const std::lock_guard lock(mutex_);
        if (result_.counterexample) return;
        result_.counterexample = {failure.what(), find_path(hash)};
        result_.counterexample->steps.push_back(step);
      }
    });
  }

  std::optional<Batch> take_batch() {
    const std::lock_guard lock(mutex_);
    if (level_.empty() || result_.counterexample) return std::nullopt;
    Batch batch = std::move(level_.back());
    level_.pop_back();
    result_.state_count += batch.size();
    return batch;
  }

  void add_batch(Batch& states) {
    const std::lock_guard lock(mutex_);
    if (!states.empty()) next_level_.emplace_back(states.begin(), states.end());
    states.clear();
  }

  std::vector<RuleInstance> find_path(uint64_t last_hash) const {
    std::deque<uint64_t> hashes;
    for (uint64_t hash = last_hash; visited_.get_parent_hash(hash) != 0;
         hash = visited_.get_parent_hash(hash)) {
      hashes.push_front(hash);
    }
    std::vector<RuleInstance> steps;
    SearchState state{create_start_state()};
    for (const uint64_t hash : hashes) {
      RuleInstance& next_step = steps.emplace_back();
      visit_enabled_steps(state, [&](const RuleInstance& step) {
        if (VisitedSet::compute_hash(compute_successor(state, step)) == hash) next_step = step;
      });
      state = compute_successor(state, next_step);
    }
    return steps;
  }

  VisitedSet visited_;
  std::mutex mutex_;
  std::vector<Batch> level_;
  std::vector<Batch> next_level_;
  ExplorationResult result_;
};

}  // namespace lemark::model
