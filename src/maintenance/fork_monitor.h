#pragma once

#include <map>

#include "history_replication/history_queries.h"
#include "protocol/certifier.h"
#include "protocol/messenger.h"
#include "protocol/protocol_log.h"
#include "receipt/fork_proof.h"
#include "runtime/runtime.h"

namespace lemark {

// After a fork, two groups of replicas each issue receipts, and the same money can be spent on both sides.
// Only governors can select a side, so the replicas must stop.
//
// This class compares the certificates that peers and clients have seen with the committed log. Once it has a
// verified ForkProof, it saves it beside the key, and repeats it to all peers.
// ForkStatus::has_proof then stops the replica's votes, co-signatures and answers, for the lifetime
// of its key.
class ForkMonitor : public Component {
 public:
  // Loads a saved proof.
  ForkMonitor(Runtime& runtime, ForkStatus& status, const Ledger& ledger,
              const ConfigurationChain& configurations, Messenger& messenger, const ProtocolLog& log,
              Certifier& certifier, HistoryQueries& history_queries);

  // Both check their argument at a later tick, unless another from `source` replaces it. `source` names a
  // party or a peer.
  void report_certificate(const std::string& source, const CommitCertificate& certificate) {
    sources_[source].certificate = certificate;
  }
  void report_proof(const std::string& source, const ForkProof& proof) { sources_[source].proof = proof; }
  void handle_message(const Cause& /*cause*/, const ForkNotice& message) { adopt_proof(message.proof); }
  const std::optional<ForkProof>& get_proof() const { return proof_; }

  void handle_tick() override;

 private:
  struct Source {
    std::optional<CommitCertificate> certificate;
    std::optional<ForkProof> proof;
    bool is_reading_history = false;
    Duration next_check_time{};
  };

  std::filesystem::path get_proof_path() const { return runtime_.options.signer_directory / "fork-proof"; }
  void compare_certificate(const std::string& source, const CommitCertificate& certificate);
  // A replica on the shorter side of a fork can commit nothing of the longer one, and cannot prove why.
  void announce_stalled_commit();
  // Throws an Error unless `proof` verifies.
  void set_proof(const ForkProof& proof);
  // The same, and saves it. Has no effect if the replica has a proof.
  void adopt_proof(const ForkProof& proof);
  // Ignores a proof that does not verify: its certificate may be forged, or from a discarded branch.
  void try_adopt_proof(const std::optional<ForkProof>& proof);

  ForkStatus& status_;
  const Ledger& ledger_;
  const ConfigurationChain& configurations_;
  Messenger& messenger_;
  const ProtocolLog& log_;
  Certifier& certifier_;
  HistoryQueries& history_queries_;

  std::map<std::string, Source> sources_;
  std::optional<ForkProof> proof_;
  Duration next_notice_time_{};
  EntryId observed_commit_id_;
  Duration next_announcement_time_{};
};

}  // namespace lemark
