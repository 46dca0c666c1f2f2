#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "client/receipt.h"
#include "receipt/fork_proof.h"

namespace lemark {

namespace http2 {
class EventLoop;
}

class CertificateCache;
class ForkDetector;
class OpenTransfers;
class ReplicaTracker;

// A thread that serves clients. Contexts that share one share no other state, and need fewer wakeups.
using ClientThread = std::shared_ptr<http2::EventLoop>;

// A thread with dozens of busy connections serves them at intervals of up to `max_poll_interval`.
ClientThread start_client_thread(Duration max_poll_interval = std::chrono::microseconds(250));

// What the clients of one ledger share within a process: threads, verified certificates, open transfers, the
// newest receipted index and the distance and health of the replicas. Thread-safe.
class ClientContext {
 public:
  using SharedIndex = std::shared_ptr<std::atomic<LogIndex>>;
  using FileVersion = std::pair<std::filesystem::file_time_type, uintmax_t>;  // Its time and size.
  using IndexFactory = std::function<SharedIndex(const ConfigurationHistory&)>;

  // Each client runs on one of `thread_count` threads, assigned in turn.
  // `commit_index` stores the value of get_commit_index. It may be in memory that processes share.
  explicit ClientContext(ConfigurationHistory history, size_t thread_count = 1,
                         SharedIndex commit_index = std::make_shared<std::atomic<LogIndex>>(0));
  // The same with existing threads, of which there is at least one.
  ClientContext(ConfigurationHistory history, std::vector<ClientThread> threads,
                SharedIndex commit_index = std::make_shared<std::atomic<LogIndex>>(0));
  ~ClientContext();

  // Returns nothing if the file has no time or size.
  static std::optional<FileVersion> read_file_version(const std::filesystem::path& path);

  // The latest known configuration.
  std::shared_ptr<const Configuration> get_configuration() const;
  // Genesis and the later configurations that the clients have verified.
  std::shared_ptr<const ConfigurationHistory> get_configurations() const;
  // Verifies and adopts the new links of `page`. Throws an Error if one does not verify.
  void extend_configurations(uint64_t first_number, const LinkPage& page);
  // From now on, adopts a disaster recovery as soon as the history file at `path` has it. No replica can
  // report one, since all get new keys. `create_index` replaces the constructor's `commit_index` then.
  // The file is not read while it has `loaded_version`.
  void follow_history_file(std::filesystem::path path, IndexFactory create_index = {},
                           FileVersion loaded_version = {});
  // Adopts the later configurations that the file at `path` proves, and from now on saves there those that
  // replicas report. So a later process finds the voters although its history file is old. The file is only
  // a cache: it never supplies a disaster recovery, and its errors are ignored.
  // With `is_loaded`, the history already has the file's configurations.
  void cache_configurations(std::filesystem::path path, bool is_loaded = false);

  // Returns a verified certificate of the same checkpoint. Throws an Error if there is none.
  std::shared_ptr<const CommitCertificate> verify_certificate(const CommitCertificate& certificate);
  // Verifies the certificate, unless it is cached, and the range proof. Throws an Error if either fails.
  std::shared_ptr<const VerifiedRange> verify_receipts(ReceiptRange range);
  // The highest index that a verified certificate covers. Every read is at least this fresh.
  LogIndex get_commit_index() const;
  // Takes the index of a receipt that this context has not seen, such as one from an earlier process.
  void raise_commit_index(LogIndex index);

  // A verified proof that the ledger has forked. With one, no further receipt verifies.
  std::optional<ForkProof> get_fork_proof() const;

  // For the library's own use.
  std::shared_ptr<ForkDetector> get_fork_detector() const { return get_view().fork_detector; }
  http2::EventLoop& assign_event_loop();
  // Reads the followed file if it has changed. Most calls return at once.
  void reload_configurations();
  ReplicaTracker& get_tracker() { return *tracker_; }
  OpenTransfers& get_open_transfers() { return *open_transfers_; }
  // False if a disaster recovery or a fork has been found since the verification of `receipt`.
  bool is_receipt_valid(const Receipt& receipt) const;

 private:
  // A disaster recovery replaces these together.
  struct LedgerView {
    std::shared_ptr<const ConfigurationHistory> history;
    SharedIndex commit_index;
    std::shared_ptr<CertificateCache> certificates;
    std::shared_ptr<ForkDetector> fork_detector;
  };

  LedgerView get_view() const;
  // Requires the lock.
  void adopt_configurations(ConfigurationHistory history);

  std::atomic<std::chrono::steady_clock::time_point> next_reload_time_ =
      std::chrono::steady_clock::time_point::max();
  mutable std::mutex configurations_mutex_;  // Guards the next five.
  LedgerView view_;
  std::filesystem::path history_path_;
  FileVersion history_file_version_;
  IndexFactory create_index_;
  std::filesystem::path cache_path_;
  std::atomic<size_t> client_count_ = 0;
  std::unique_ptr<ReplicaTracker> tracker_;
  std::unique_ptr<OpenTransfers> open_transfers_;
  std::vector<ClientThread> threads_;  // Last, so that the threads stop first.
};

}  // namespace lemark
