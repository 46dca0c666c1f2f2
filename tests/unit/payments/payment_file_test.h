#pragma once

#include <gmock/gmock.h>

#include <sstream>

#include "common/text.h"
#include "payments/payment_reader.h"
#include "testing/error_matchers.h"
#include "testing/test_genesis.h"

namespace lemark {

class PaymentFileTest : public testing::Test {
 protected:
  PaymentFileTest() {
    configuration.members[0].bic = "AAAADEFFXXX";
    configuration.members[1].bic = "BBBBFRPP";
    configuration.members[2].bic = "CCCCGB2L123";
    options.get_current_time = [] { return parse_timestamp("2027-01-05T12:00:00Z"); };
  }

  std::vector<PaymentInstruction> read_instructions(const std::string& text) {
    std::istringstream input(text);
    std::vector<PaymentInstruction> instructions;
    warnings = read_payment_file(input, configuration, options, [&](const PaymentInstruction& instruction) {
                 instructions.push_back(instruction);
               }).warnings;
    return instructions;
  }

  // Returns one line per transfer, with every field except the payload.
  std::string describe_transfers(const std::string& text) {
    std::string description;
    for (const PaymentInstruction& instruction : read_instructions(text)) {
      const TransferRequest& transfer = instruction.transfer;
      description += fmt::format("{} {} {} {} {} {}\n", transfer.reference,
                                 format_timestamp(transfer.created_at), transfer.debtor_account,
                                 transfer.creditor_account, transfer.amount_minor, transfer.currency);
    }
    return description;
  }

  // Each case is a file and a part of its expected error message.
  void expect_refusals(const std::vector<std::pair<std::string, std::string>>& cases) {
    for (const auto& test_case : cases)
      EXPECT_ERROR(read_instructions(test_case.first), invalid_argument, test_case.second);
  }

  // Requires ASCII text.
  static std::string encode_utf16(std::string_view text) {
    std::string encoded = "\xff\xfe";
    for (const char character : text) encoded += {character, '\0'};
    return encoded;
  }

  Configuration configuration = make_test_genesis(3, 3);
  PaymentFileOptions options{.member = "bank01"};
  std::vector<std::string> warnings;
};

}  // namespace lemark
