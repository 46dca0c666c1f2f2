#pragma once

#include "history/history.h"
#include "ledger/key_import.h"
#include "snapshot_replication/snapshotter.h"
#include "snapshot_replication/window_key_reader.h"

namespace lemark {

// Takes a ledger that began before format version 4 to that version, while it runs.
//
// Once every replica announces the version, the leader names one range of old entries at a time. Each replica
// reads the range's keys from its own history and signs them, and the leader appends them with a majority's
// signatures. The first such entry is the first frame of version 4. Clients see the version after the last.
// While a majority cannot read a range, the import waits, and the ledger serves its clients at version 3.
// Only of an abandoned range (see LostRanges) does it import no more than the references that a surviving
// index or the duplicate window has.
class KeyImporter : public Component {
 public:
  KeyImporter(Runtime& runtime, const Ledger& ledger, const Consensus& consensus,
              const ConfigurationChain& configurations, Messenger& messenger,
              const LeaderMonitor& leader_monitor, const DurableSigner& signer, Leadership& leadership,
              const LogWriter& log_writer, const History& history, const FrameLog& frame_log,
              Proposer& proposer, const Snapshotter& snapshotter)
      : Component(runtime),
        ledger_(ledger),
        consensus_(consensus),
        configurations_(configurations),
        messenger_(messenger),
        leader_monitor_(leader_monitor),
        signer_(signer),
        leadership_(leadership),
        log_writer_(log_writer),
        history_(history),
        frame_log_(frame_log),
        proposer_(proposer),
        snapshotter_(snapshotter) {}

  void handle_message(const Cause& cause, const KeyImportRequest& message);
  void handle_message(const Cause& cause, const KeyImportSignature& message);
  void make_progress() override;

 private:
  bool is_import_allowed() const;
  void select_request(const KeyImportRequest& request);
  void discard_stale_content();
  void read_content();
  void finish_read(const KeyImportRequest& request, Result<KeyImportContent> result);
  void send_signature();
  // Returns nothing unless a majority of the voters has signed `content_digest`.
  std::vector<ReplicaSignature> collect_majority(const Digest& content_digest) const;
  void append_import();
  void hand_over_if_unable_to_read();

  const Ledger& ledger_;
  const Consensus& consensus_;
  const ConfigurationChain& configurations_;
  Messenger& messenger_;
  const LeaderMonitor& leader_monitor_;
  const DurableSigner& signer_;
  Leadership& leadership_;
  const LogWriter& log_writer_;
  const History& history_;
  const FrameLog& frame_log_;
  Proposer& proposer_;
  const Snapshotter& snapshotter_;

  KeyImportRequest request_;
  std::optional<KeyImportContent> content_;   // Of request_, once it is read.
  std::vector<IndexRange> abandoned_ranges_;  // When the read of content_ started.
  KeyImportSignature own_signature_;          // Of content_.
  bool is_reading_ = false;
  Duration read_start_time_{};  // Of the first attempt for request_.
  Duration next_warning_time_{};
  WindowKeyReader window_reader_;  // While is_reading_, only the job uses it.
  Duration max_read_duration_{};
  Duration next_rescan_time_{};

  // The leader's state: the latest signature of each replica, verified in one configuration.
  std::map<ReplicaId, KeyImportSignature> signatures_;
  uint64_t configuration_number_ = 0;
  Term request_term_ = 0;
  Duration next_request_time_{};
  WakeupTimer timer_;
};

}  // namespace lemark
