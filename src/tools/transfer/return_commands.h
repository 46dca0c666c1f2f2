#pragma once

#include "client/client.h"
#include "tools/common/options.h"

namespace lemark {

// What `lemark payment return` and `lemark approve return` share.
struct ReturnArguments {
  std::string payer;
  std::string reference;
  std::string created_at;
  std::string amount;
  std::string return_reference;
  std::string reason;
};

void add_return_arguments(CLI::App& command, ReturnArguments& arguments);
// Looks up the payment. Throws Error(not_found) unless it has settled, and credits the member of `client`.
TransferRequest build_return_request(Client& client, const ReturnArguments& arguments);

// Adds `return`, `recall` and `refuse-recall`.
void add_return_commands(CLI::App& parent);

}  // namespace lemark
