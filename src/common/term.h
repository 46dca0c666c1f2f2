#pragma once

#include <fmt/format.h>

#include <compare>
#include <concepts>
#include <cstdint>
#include <iosfwd>
#include <tuple>

namespace lemark {

// The type of a small integer literal. A LogIndex has 64 bits, so it is never one.
template <typename Value>
concept LiteralInteger = std::same_as<Value, int> || std::same_as<Value, unsigned>;

// The number of an election term. It neither converts to nor compares with a LogIndex.
class Term {
 public:
  constexpr Term() = default;
  constexpr explicit Term(uint64_t number) : number_(number) {}
  // NOLINTNEXTLINE(google-explicit-constructor): permits `term == 0` and `EntryId{1, 5}`.
  constexpr Term(LiteralInteger auto number) : number_(static_cast<uint64_t>(number)) {}

  constexpr uint64_t get_number() const { return number_; }
  constexpr explicit operator uint64_t() const { return number_; }  // For templates over any integer field.

  friend constexpr auto operator<=>(const Term&, const Term&) = default;
  constexpr Term operator+(LiteralInteger auto count) const { return Term(number_ + count); }
  constexpr Term operator-(LiteralInteger auto count) const { return Term(number_ - count); }
  constexpr uint64_t operator-(Term earlier) const { return number_ - earlier.number_; }
  constexpr Term& operator++() { return *this = *this + 1; }

  template <typename Traits>
  friend std::basic_ostream<char, Traits>& operator<<(std::basic_ostream<char, Traits>& stream, Term term) {
    return stream << term.number_;
  }
  static auto tie_fields(auto& self) { return std::tie(self.number_); }

 private:
  uint64_t number_ = 0;
};

}  // namespace lemark

template <>
struct fmt::formatter<lemark::Term> : fmt::formatter<uint64_t> {
  auto format(lemark::Term term, auto& context) const {
    return fmt::formatter<uint64_t>::format(term.get_number(), context);
  }
};
