#pragma once

#include <random>
#include <string>
#include <vector>

#include "client/types.h"

namespace lemark {

using RandomGenerator = std::mt19937_64;

enum class PayloadKind : uint8_t { xml, random };

// Generates payloads of one size: pacs.008.001.08 messages, which compress 4 to 6 times in bulk at
// 1 KB, or incompressible bytes. Const methods are thread-safe.
class PayloadGenerator {
 public:
  static constexpr size_t min_xml_bytes = 1000;

  // Throws Error(invalid_argument) if `kind` is xml and `byte_count` is below min_xml_bytes.
  PayloadGenerator(PayloadKind kind, size_t byte_count, uint64_t seed);

  // `transfer` has a reference of at most 35 characters. `amount` is its decimal amount.
  std::string generate_payload(const TransferRequest& transfer, std::string_view amount,
                               std::string_view debtor_bic, std::string_view creditor_bic,
                               RandomGenerator& generator) const;

 private:
  struct Customer {
    std::string name;
    std::string iban;
  };

  static void append_remittance(std::string& message, size_t end_size, RandomGenerator& generator);

  PayloadKind kind_;
  size_t byte_count_;
  std::vector<Customer> customers_;
};

}  // namespace lemark
