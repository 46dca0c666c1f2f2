#pragma once

#include <filesystem>

#include "client/client.h"
#include "io/buffered_file.h"

namespace lemark {

struct StatementRequest {
  std::string account;
  std::string currency;
  std::filesystem::path previous_path;  // A statement whose closing balance opens this one, or empty.
  std::string closing_id;               // An existing balance entry, or empty to record a new one.
  // The period that the statement must span. Both are ledger times, and inclusive.
  std::optional<Timestamp> start_time;
  std::optional<Timestamp> end_time;
  std::filesystem::path output_path;
};

// Writes a statement to `output`, which the caller verifies and publishes. Only the account's owner records a
// new balance; an auditor's statement ends at an existing one, or after a transfer.
void export_statement(Client& client, const StatementRequest& request, AtomicOutputFile& output);

}  // namespace lemark
