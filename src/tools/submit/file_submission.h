#pragma once

#include <filesystem>

#include "client/client.h"
#include "payments/payment_reader.h"
#include "tools/submit/result_directory.h"

namespace lemark {

struct SubmissionOptions {
  std::filesystem::path input_path;
  std::filesystem::path output_directory;
  PaymentFileOptions file;
  ConfirmedReferences confirmed_references;
  size_t max_receipt_file_count = 1000;  // A file with more transfers gets only the receipt journal.
};

struct SubmissionSummary {
  size_t transfer_count = 0;
  size_t settled_count = 0;
  size_t rejected_count = 0;
  size_t expired_count = 0;
  size_t open_count = 0;
  size_t replayed_count = 0;  // Executed before this run. Includes resumed_count.
  size_t resumed_count = 0;   // Answered from the journal of an earlier run.
  size_t revoked_count = 0;   // Answered in an earlier run, but discarded by a disaster recovery.
  std::vector<std::string> first_failures;
  std::filesystem::path report_path;
  std::filesystem::path journal_path;
  std::filesystem::path receipt_directory;  // Empty if no receipt files were written.
};

// Reads options.input_path with read_payment_file, and prints progress and warnings. With `computes_keys`,
// each ISO 20022 transaction has its keys.
PaymentFormat check_payment_file(const SubmissionOptions& options, const Configuration& configuration,
                                 const InstructionHandler& handler, bool computes_keys = false);

// Checks the whole file, submits the transfers that have no saved receipt, and writes the results.
SubmissionSummary submit_payment_file(const SubmissionOptions& options, ResultDirectory& directory,
                                      Client& client);

}  // namespace lemark
