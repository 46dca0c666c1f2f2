#pragma once

// What the code generated from spec/lemark.m calls. The explorer includes it too, so it needs only the
// standard library.

#include <algorithm>
#include <array>
#include <charconv>
#include <cstdint>
#include <stdexcept>
#include <string>
#include <tuple>
#include <vector>

namespace lemark::model {

using Value = uint64_t;
using Arguments = std::array<Value, 12>;
// Lines of the form "name = value".
using Observations = std::vector<std::string>;

struct ParameterDescription {
  std::string_view name;
  std::string_view type_name;
  Value maximum = 0;
  std::vector<std::string_view> member_names;  // Of a boolean or an enum.
};

struct RuleDescription {
  std::string_view name;
  std::vector<ParameterDescription> parameters;  // Those after `self`.
};

// A guard, an assertion or a range check of the specification is false.
class ConditionFailure : public std::runtime_error {
 public:
  ConditionFailure(const std::string& failed_condition, const std::string& message, Observations values)
      : std::runtime_error(message.empty() ? failed_condition : message + ": " + failed_condition),
        observations(std::move(values)) {}

  Observations observations;
};

[[noreturn, gnu::cold, gnu::noinline]] inline void throw_failure(const char* condition, const char* message,
                                                                 Observations observations) {
  throw ConditionFailure(condition, message, std::move(observations));
}

[[noreturn, gnu::cold, gnu::noinline]] inline void throw_range_failure(const char* name, Value value) {
  throw ConditionFailure(name, "a value is in range", {"value = " + std::to_string(value)});
}

inline Value check_range(Value value, Value maximum, const char* name) {
  if (value > maximum) throw_range_failure(name, value);
  return value;
}

inline Value add_values(Value left, Value right) {
  if (left + right < left) throw_range_failure("a sum", left);
  return left + right;
}

inline Value subtract_values(Value left, Value right) {
  if (left < right) throw_range_failure("a difference", left);
  return left - right;
}

inline Value multiply_values(Value left, Value right) {
  Value product = 0;
  if (__builtin_mul_overflow(left, right, &product)) throw_range_failure("a product", left);
  return product;
}

inline Value shift_left(Value value, Value bit_count) { return bit_count < 64 ? value << bit_count : 0; }

// Assigning to an element of a table can move the others, so the source of an assignment is copied first.
template <typename Aggregate>
Aggregate copy_value(const Aggregate& value) {
  return value;
}

inline std::string format_value(Value value, const std::vector<std::string_view>& member_names) {
  return value < member_names.size() ? std::string(member_names[value]) : std::to_string(value);
}

[[gnu::cold, gnu::noinline]] inline Value observe_value(Observations& observations, const std::string& name,
                                                        Value value,
                                                        const std::vector<std::string_view>& member_names) {
  const std::string line = name + " = " + format_value(value, member_names);
  if (std::ranges::find(observations, line) == observations.end()) observations.push_back(line);
  return value;
}

// In hexadecimal, like the arguments of an event.
[[gnu::cold, gnu::noinline]] inline Value observe_hash(Observations& observations, const std::string& name,
                                                       Value value) {
  std::array<char, 18> text = {'0', 'x'};
  const char* text_end = std::to_chars(&text[2], text.data() + text.size(), value, 16).ptr;
  observe_value(observations, name, 0, {std::string_view(text.data(), text_end)});
  return value;
}

// The base of the generated state types.
struct CheckContext {
  mutable bool has_read_pruned_element = false;
  bool is_ignoring_assertions = false;
};

// `explain` evaluates the condition again and collects the values that it reads.
template <typename Condition, typename Explanation>
void check_condition(const CheckContext&, Condition evaluate, const char* text, const char* message,
                     Explanation explain) {
  if (evaluate()) [[likely]] {
    return;
  }
  Observations observations;
  explain(observations);
  throw_failure(text, message, std::move(observations));
}

// Pruned history is committed and was checked, so a condition that needs it counts as true.
template <typename Condition>
bool is_true_or_pruned(const CheckContext& context, Condition evaluate) {
  context.has_read_pruned_element = false;
  return evaluate() || context.has_read_pruned_element;
}

template <typename Condition, typename Explanation>
void check_assertion(const CheckContext& context, Condition evaluate, const char* text, const char* message,
                     Explanation explain) {
  const auto is_accepted = [&] {
    return is_true_or_pruned(context, evaluate) || context.is_ignoring_assertions;
  };
  check_condition(context, is_accepted, text, message, explain);
}

}  // namespace lemark::model
