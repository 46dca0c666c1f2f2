#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "client/receipt.h"

namespace lemark {

class CertificateCache;
class EventLoop;
class ReplicaTracker;

// What the clients of one ledger share within a process: threads, verified certificates, the newest
// receipted index and the location of the leader. Thread-safe.
class ClientContext {
 public:
  // Each client runs on one of `thread_count` threads, assigned in turn.
  // `commit_index` stores the value of get_commit_index. It may be in memory that processes share.
  explicit ClientContext(
      ConfigurationHistory history, size_t thread_count = 1,
      std::shared_ptr<std::atomic<LogIndex>> commit_index = std::make_shared<std::atomic<LogIndex>>(0));
  ~ClientContext();

  // The latest known configuration.
  std::shared_ptr<const Configuration> get_configuration() const;
  // Genesis and the later configurations that the clients have verified.
  std::shared_ptr<const ConfigurationHistory> get_history() const;
  // Verifies and adopts the new links of `page`. Throws an Error if one does not verify.
  void extend_history(uint64_t first_number, const HistoryPage& page);

  // Returns a verified certificate of the same checkpoint. Throws an Error if there is none.
  std::shared_ptr<const CommitCertificate> verify_certificate(const CommitCertificate& certificate);
  // Verifies the certificate, unless it is cached, and the range proof. Throws an Error if either fails.
  std::shared_ptr<const VerifiedRange> verify_receipts(ReceiptRange range);
  // The highest index that a verified certificate covers. Every read is at least this fresh.
  LogIndex get_commit_index() const { return *commit_index_; }
  // Takes the index of a receipt that this context has not seen, such as one from an earlier process.
  void raise_commit_index(LogIndex index);

  // For the library's own use.
  EventLoop& assign_event_loop();
  ReplicaTracker& get_tracker() { return *tracker_; }

 private:
  mutable std::mutex history_mutex_;
  std::shared_ptr<const ConfigurationHistory> history_;
  std::shared_ptr<std::atomic<LogIndex>> commit_index_;
  std::atomic<size_t> client_count_ = 0;
  std::unique_ptr<CertificateCache> certificates_;
  std::unique_ptr<ReplicaTracker> tracker_;
  std::vector<std::unique_ptr<EventLoop>> event_loops_;  // Last, so that the threads stop first.
};

}  // namespace lemark
