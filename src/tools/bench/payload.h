#pragma once

#include <boost/static_string.hpp>
#include <random>
#include <string>
#include <vector>

#include "client/types.h"

namespace lemark {

// SplitMix64, which takes a fifth of the time of std::mt19937_64.
class RandomGenerator {
 public:
  using result_type = uint64_t;  // NOLINT(readability-identifier-naming): the standard's name.

  explicit RandomGenerator(uint64_t seed) : state_(seed) {}
  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return UINT64_MAX; }
  uint64_t operator()() {
    uint64_t value = state_ += 0x9e37'79b9'7f4a'7c15;
    value = (value ^ (value >> 30)) * 0xbf58'476d'1ce4'e5b9;
    value = (value ^ (value >> 27)) * 0x94d0'49bb'1331'11eb;
    return value ^ (value >> 31);
  }

 private:
  uint64_t state_;
};

enum class PayloadKind : uint8_t { xml, random, mixed };

// Generates pacs.008.001.08 messages, which compress 4 to 6 times in bulk at 1 KB, or incompressible bytes.
// `mixed` is half of each, with exponentially distributed sizes whose mean is `byte_count`; a message below
// min_xml_bytes is truncated. Const methods are thread-safe.
class PayloadGenerator {
 public:
  static constexpr size_t min_xml_bytes = 1000;
  static constexpr size_t min_mixed_bytes = 150;

  // Throws Error(invalid_argument) if `byte_count` is below the minimum of `kind`.
  PayloadGenerator(PayloadKind kind, size_t byte_count, uint64_t seed);

  // `amount` is the decimal amount of `transfer`.
  std::string generate_payload(const TransferRequest& transfer, std::string_view amount,
                               std::string_view debtor_bic, std::string_view creditor_bic,
                               RandomGenerator& generator) const;

 private:
  // One cache line.
  struct alignas(64) Customer {
    boost::static_string<20> name;
    boost::static_string<22> iban;
  };

  size_t select_size(RandomGenerator& generator) const;
  static void append_remittance(std::string& message, size_t end_size, RandomGenerator& generator);

  PayloadKind kind_;
  size_t byte_count_;
  std::vector<Customer> customers_;
};

// Appends a random version 4 UUID.
void append_uetr(std::string& message, RandomGenerator& generator);

}  // namespace lemark
