#pragma once

#include <deque>

#include "audit/findings.h"
#include "audit/worker_pool.h"
#include "ledger/configuration_state.h"

namespace lemark {

// Verifies the replicas' signatures in a ledger on the pool, while its replay goes on. Each check adds its
// signers or its finding to `ledger`, and `state` is the replay's configuration at the checked record.
class ReplicaSignatureChecks {
 public:
  ReplicaSignatureChecks(WorkerPool& pool, AuditedLedger& ledger);

  // Call them before the election's frame, or the proposal's checkpoint, is added to the ledger.
  void check_election(const SharedConfigurationState& state, const ElectionCertificate& election);
  void check_proposal(const SharedConfigurationState& state, const CheckpointProposal& proposal,
                      const Ballot& ballot);
  // `frame` has one.
  void check_skip_attestation(const SharedConfigurationState& state, const Frame& frame,
                              std::span<const SharedBatch> batches, const Ballot& ballot);
  // Throws Error(corrupt_data) if the ledger has another checkpoint at that index.
  void check_certificate(const SharedConfigurationState& state, const CommitCertificate& certificate);
  // No root covers it, and followers store it unverified. If a forged one ended the replay, a leader could
  // make every directory invalid, and hide a later fork. So it is only a warning.
  void check_embedded_certificate(const SharedConfigurationState& state,
                                  const CommitCertificate& certificate);

  // Waits until few enough checks are running. Returns false if one of those that ended found a problem.
  bool collect_old_checks();
  void collect_all_checks();

 private:
  struct RunningCheck {
    LogIndex index = 0;
    std::future<ReplicaSet> signers;
    std::optional<Checkpoint> certified_checkpoint;  // Set for a certificate.
    bool is_embedded = false;
  };

  bool is_contradicted(const Checkpoint& checkpoint) const;
  bool collect_check();
  void report_embedded_certificate(LogIndex last_index);

  AuditedLedger& ledger_;
  TaskGroups<ReplicaSet> groups_;
  std::deque<RunningCheck> checks_;
  bool has_forged_embedded_certificate_ = false;
};

}  // namespace lemark
