#pragma once

#include <filesystem>

#include "client/client.h"

namespace lemark {

struct StatementRequest {
  std::string account;
  std::string currency;
  std::filesystem::path previous_path;  // A statement whose closing balance opens this one, or empty.
  std::string closing_id;               // An existing balance entry, or empty to record a new one.
  std::filesystem::path output_path;
};

// Writes a statement file. The client must be the account's owner, unless closing_id is set.
void export_statement(Client& client, const StatementRequest& request);

}  // namespace lemark
