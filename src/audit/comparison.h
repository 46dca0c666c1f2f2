#pragma once

#include "audit/findings.h"

namespace lemark {

// A committed checkpoint that `path` proves.
struct RequiredCheckpoint {
  std::filesystem::path path;
  Checkpoint checkpoint;
};

struct Comparison {
  std::vector<Finding> problems;
  std::vector<Finding> warnings;
  uint64_t receipt_count = 0;  // That verify and are in the ledger.
  const AuditedLedger* longest_ledger = nullptr;
};

// Checks that the committed ledgers, which have the same start, are prefixes of one another, that they hold
// `required_checkpoints` and every receipt under `receipt_paths`, and that no directory has lost entries.
// Adds the receipts' signers to the ledgers.
// Entries that a recovery in `current_history` has discarded are a warning.
Comparison compare_ledgers(std::vector<AuditedLedger>& ledgers,
                           const std::vector<std::filesystem::path>& receipt_paths,
                           const ConfigurationHistory& current_history,
                           const std::vector<RequiredCheckpoint>& required_checkpoints = {});

// Reports it if two ledgers with the same start have committed different entries, or hold conflicting
// signatures.
void compare_pair(const AuditedLedger& first, const AuditedLedger& second, Comparison& comparison);

// The replicas whose signatures prove that they caused the two ledgers to differ from checkpoint
// `fork_position` on. See docs/audit.md for the argument.
Finding assign_blame(const AuditedLedger& first, const AuditedLedger& second, size_t fork_position);

}  // namespace lemark
