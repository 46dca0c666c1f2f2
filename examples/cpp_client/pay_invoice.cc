// Usage: pay_invoice GENESIS KEY MEMBER CREDITOR REFERENCE
// Pays 12.50 EUR once per REFERENCE, and prints the receipt.

#include <iostream>

#include "client/client.h"
#include "crypto/key_file.h"

int main(int argument_count, char** arguments) try {
  constexpr int expected_argument_count = 6;
  if (argument_count != expected_argument_count) {
    throw std::invalid_argument("usage: pay_invoice GENESIS KEY MEMBER CREDITOR REFERENCE");
  }
  const lemark::ConfigurationHistory history(lemark::load_genesis(arguments[1]));
  lemark::Client client(std::make_shared<lemark::ClientContext>(history), arguments[3],
                        lemark::load_signing_key(arguments[2]));
  const lemark::TransferAnswer answer = client.submit_by_reference({.reference = arguments[5],
                                                                    .debtor_account = client.get_name(),
                                                                    .creditor_account = arguments[4],
                                                                    .amount_minor = 1250,
                                                                    .currency = "EUR"});
  if (!answer.receipt) throw std::runtime_error("the transfer has expired");
  std::cout << answer.receipt->format_text();
  return answer.receipt->get_transfer().result.outcome == lemark::Outcome::settled ? 0 : 1;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
