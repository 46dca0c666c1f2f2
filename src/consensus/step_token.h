#pragma once

#include "consensus/answer_summaries.h"
#include "trace/steps.h"
#include "wire/catalog_messages.h"
#include "wire/election.h"
#include "wire/snapshot_entry.h"

namespace lemark {

// Shows that `step` was recorded and checked with the arguments of a statement. Only Consensus creates one.
template <Step step, typename Statement>
class StepToken {
 public:
  const Statement& get_statement() const { return statement_; }

 private:
  friend class Consensus;

  explicit StepToken(const Statement& statement) : statement_(statement) {}

  Statement statement_;
};

using VoteToken = StepToken<Step::send_vote, Ballot>;
using ProposalToken = StepToken<Step::append_frame, Checkpoint>;
using CosignatureToken = StepToken<Step::cosign_checkpoint, Checkpoint>;
using AttestationToken = StepToken<Step::attest_snapshot, SnapshotId>;
using CatalogToken = StepToken<Step::attest_catalog, CatalogVersion>;
using ReceiptToken = StepToken<Step::send_receipts, ReceiptSummary>;
using ExpiryToken = StepToken<Step::answer_expired, uint64_t>;

}  // namespace lemark
