#pragma once

#include <chrono>
#include <mutex>

#include "api/fork_report.h"

namespace lemark {

// The two sides of a fork may have no connection other than a client that reaches both. So a client compares
// each certificate with the previous one, and regularly shows its latest one to a replica, which compares it
// with its log. Once either has found a proof, the client accepts no further certificate, and sends the proof
// to every replica. Thread-safe.
class ForkDetector {
 public:
  struct AddressedReport {
    ForkReport report;
    std::vector<ReplicaId> receivers;
  };

  // `certificate` is verified. Throws Error(unavailable) if the ledger has forked.
  void check_certificate(const ConfigurationHistory& history,
                         const std::shared_ptr<const CommitCertificate>& certificate);
  // Ignores a proof that does not verify.
  void add_proof(const ConfigurationHistory& history, const ForkProof& proof);
  std::optional<ForkProof> get_proof() const;
  // Makes the next report, which is due at once, show `certificate` to every replica.
  void request_report(std::shared_ptr<const CommitCertificate> certificate);
  // The result has no receivers unless a report is due.
  AddressedReport take_report(const Configuration& configuration, std::chrono::steady_clock::time_point now);

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const CommitCertificate> latest_certificate_;  // That of the highest checkpoint.
  // A client that has moved to the other side must show a certificate from before that move.
  std::shared_ptr<const CommitCertificate> sampled_certificate_;  // The latest one at the previous report.
  std::shared_ptr<const CommitCertificate>
      term_end_certificate_;  // The last of an earlier term, until reported.
  std::optional<ForkProof> proof_;
  std::optional<std::chrono::steady_clock::time_point> next_report_time_;
  size_t report_count_ = 0;
};

}  // namespace lemark
