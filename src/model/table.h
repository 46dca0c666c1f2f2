#pragma once

#include <optional>

#include "model/runtime.h"

namespace lemark::model {

// A Murphi array with a 64-bit index. An absent element reads as zeros. The work per access is
// logarithmic in the distance from the highest key, where nearly all accesses are.
template <typename Element, bool IsKeyedByLogIndex>
class Table {
 public:
  [[gnu::always_inline]] const Element& read_element(Value key, const CheckContext& context) const {
    if (key < floor_) context.has_read_pruned_element = true;
    const size_t index = find_lower_bound(key);
    return index < keys_.size() && keys_[index] == key ? elements_[index] : zero_element;
  }

  // Inserts the element if it is absent.
  Element& operator[](Value key) {
    const size_t index = find_lower_bound(key);
    if (index == keys_.size() || keys_[index] != key) {
      keys_.insert(keys_.begin() + static_cast<ptrdiff_t>(index), key);
      elements_.emplace(elements_.begin() + static_cast<ptrdiff_t>(index));
    }
    return elements_[index];
  }

  void erase_element(Value key) {
    const size_t index = find_lower_bound(key);
    if (index == keys_.size() || keys_[index] != key) return;
    keys_.erase(keys_.begin() + static_cast<ptrdiff_t>(index));
    elements_.erase(elements_.begin() + static_cast<ptrdiff_t>(index));
  }

  // Whether `predicate` holds for each key in [first_key, end_key) that is not pruned. It must depend on the
  // key's element alone, so that one absent key stands for all.
  bool is_true_for_keys(auto predicate, Value first_key = 0, std::optional<Value> end_key = {}) const {
    const auto is_in_range = [&](Value key) { return !end_key || key < *end_key; };
    Value absent_key = std::max(first_key, floor_);
    if (!is_in_range(absent_key)) return true;
    for (size_t index = find_lower_bound(absent_key); index < keys_.size() && is_in_range(keys_[index]);
         ++index) {
      if (!predicate(keys_[index])) return false;
      if (keys_[index] == absent_key) ++absent_key;
    }
    return !is_in_range(absent_key) || predicate(absent_key);
  }

  // Removes the elements for log indexes below `floor`, also from nested tables.
  void prune_elements(Value floor);

  static auto tie_fields(auto& self) { return std::tie(self.keys_, self.elements_, self.floor_); }

 private:
  [[gnu::always_inline]] size_t find_lower_bound(Value key) const {
    if (last_found_index_ < keys_.size() && keys_[last_found_index_] == key) return last_found_index_;
    return search_keys(key);
  }

  [[gnu::noinline]] size_t search_keys(Value key) const {
    size_t end = keys_.size();
    size_t width = 1;
    for (; width <= end && keys_[end - width] >= key; width *= 2) end -= width;
    const Value* first = keys_.data() + (end - std::min(width, end));
    last_found_index_ = static_cast<size_t>(std::lower_bound(first, keys_.data() + end, key) - keys_.data());
    return last_found_index_;
  }

  static inline const Element zero_element{};

  std::vector<Value> keys_;  // Ascending.
  std::vector<Element> elements_;
  Value floor_ = 0;
  mutable size_t last_found_index_ = 0;
};

template <typename Element, bool IsKeyedByLogIndex>
const Element& read_element(const Table<Element, IsKeyedByLogIndex>& table, Value key,
                            const CheckContext& context) {
  return table.read_element(key, context);
}

template <typename Element, size_t Size>
const Element& read_element(const std::array<Element, Size>& array, Value index, const CheckContext&) {
  return array[index];
}

// Prunes every table in `value`, which is a generated state type or a part of one.
template <typename Part>
void prune_tables(Part& value, Value floor) {
  if constexpr (requires { value.prune_elements(floor); }) {
    value.prune_elements(floor);
  } else if constexpr (requires { Part::tie_fields(value); }) {
    std::apply([floor](auto&... fields) { (prune_tables(fields, floor), ...); }, Part::tie_fields(value));
  } else if constexpr (requires { value.begin(); }) {
    for (auto& element : value) prune_tables(element, floor);
  }
}

template <typename Element, bool IsKeyedByLogIndex>
void Table<Element, IsKeyedByLogIndex>::prune_elements(Value floor) {
  if constexpr (IsKeyedByLogIndex) {
    floor_ = std::max(floor_, floor);
    const auto count = static_cast<ptrdiff_t>(find_lower_bound(floor_));
    keys_ = {keys_.begin() + count, keys_.end()};
    elements_ = {elements_.begin() + count, elements_.end()};
  }
  prune_tables(elements_, floor);
}

// Prunes a state's tables so that they keep what the latest `period` to 2 * `period` steps added.
class PruningSchedule {
 public:
  // `safe_index` is a log index that must not be pruned.
  template <typename State>
  void count_step(State& state, Value safe_index, uint64_t period) {
    if (++step_count_ < period) return;
    prune_tables(state, std::min(previous_safe_index_, safe_index));
    previous_safe_index_ = safe_index;
    step_count_ = 0;
  }

  static auto tie_fields(auto& self) { return std::tie(self.step_count_, self.previous_safe_index_); }

 private:
  uint64_t step_count_ = 0;
  Value previous_safe_index_ = 0;
};

}  // namespace lemark::model
