#pragma once

#include <memory>

#include "api/requests.h"
#include "consensus/consensus.h"
#include "ledger/ledger.h"
#include "replica/commit_lag.h"
#include "replica/environment.h"
#include "replica/ledger_clock.h"
#include "replica/options.h"
#include "replica/running_clock.h"
#include "wire/messages.h"

namespace lemark {

class BatchForwarder;
class BranchResolver;
class Certifier;
class ConfigurationKeeper;
class Election;
class ForwardingInbox;
class FrameReceiver;
class FrameSender;
class HistoryBackfill;
class HistoryExchange;
class HistoryKeeper;
class HistoryQueries;
class Governance;
class LeaderMonitor;
class Leadership;
class LogWriter;
class MemberReads;
class PeerThrottle;
class Proposer;
class Queries;
class ReadBarrier;
class ReceiptLookup;
class ReplicatedLog;
class SignerKeeper;
class SnapshotFetcher;
class SnapshotKeeper;
class SnapshotSender;
class Submissions;

Channel select_channel(const PeerMessage& message);

// The components of one replica, and the services that they share.
//
// Components are level-triggered. A message, completion or timer only updates state; then
// make_progress lets every component act on the current state, so no transition needs a notification.
struct ReplicaContext {
  ReplicaContext(ReplicaOptions replica_options, Environment& replica_environment);
  ~ReplicaContext();

  void make_progress() const;
  // These run make_progress after the completion or callback.
  void submit_job(Lane lane, Job job);
  void schedule_callback(Duration delay, Completion callback);

  void send_message(ReplicaId peer, PeerMessage message);
  void broadcast_message(const PeerMessage& message);
  // Traces, counts and logs the refusal of a message of type `message_name`.
  void reject_message(const Cause& cause, std::string_view message_name, const Error& error);

  // False if `lookups` predate the latest snapshot or have failed. Execution would then read the disk on this
  // thread.
  bool are_lookups_current(std::span<const BatchLookup> lookups) const {
    return lookups.empty() || lookups.front().source == ledger.get_stored_references();
  }

  // True if they are not current, and no repair of the duplicate window is in progress.
  bool should_repeat_lookups(std::span<const BatchLookup> lookups) const;

  ReplicaId get_self() const { return options.id; }
  std::string_view get_origin() const { return options.genesis.origin; }
  // The latest known configuration, which names the peers. The ledger's can be older.
  std::shared_ptr<const Configuration> get_configuration() const;
  // The time of every timeout. See RunningClock.
  Duration get_time() const { return clock.get_time(environment.get_monotonic_time()); }
  // Returns a uniform random duration in [0, limit].
  Duration draw_duration(Duration limit) const;
  // Returns a delay for background work that recurs every `interval` at the same entries on all replicas.
  // Without it, they would all load their disks at once, and a majority would be slow together.
  Duration draw_stagger_delay(Duration interval) const;

  const ReplicaOptions options;
  Environment& environment;
  RunningClock clock;
  LedgerClock ledger_clock{environment.get_wall_time(), get_time()};
  Ledger ledger;
  Consensus consensus;
  CommitLag commit_lag;

  std::unique_ptr<ConfigurationKeeper> configuration_keeper;
  std::unique_ptr<SignerKeeper> signer;
  std::unique_ptr<LogWriter> log_writer;
  std::unique_ptr<ReplicatedLog> log;
  std::unique_ptr<SnapshotKeeper> snapshot_keeper;
  std::unique_ptr<SnapshotSender> snapshot_sender;
  std::unique_ptr<SnapshotFetcher> snapshot_fetcher;
  std::unique_ptr<Certifier> certifier;
  std::unique_ptr<LeaderMonitor> leader_monitor;
  std::unique_ptr<Election> election;
  std::unique_ptr<BranchResolver> branch_resolver;
  std::unique_ptr<Leadership> leadership;
  std::unique_ptr<Governance> governance;
  std::unique_ptr<Proposer> proposer;
  std::unique_ptr<FrameSender> frame_sender;
  std::unique_ptr<FrameReceiver> frame_receiver;
  std::unique_ptr<ReadBarrier> read_barrier;
  std::unique_ptr<HistoryKeeper> history;
  std::unique_ptr<HistoryQueries> history_queries;
  std::unique_ptr<HistoryExchange> history_exchange;
  std::unique_ptr<HistoryBackfill> history_backfill;
  std::unique_ptr<ReceiptLookup> receipt_lookup;
  std::unique_ptr<Queries> queries;
  std::unique_ptr<MemberReads> member_reads;
  std::unique_ptr<Submissions> submissions;
  std::unique_ptr<BatchForwarder> batch_forwarder;
  std::unique_ptr<ForwardingInbox> forwarding_inbox;
  std::unique_ptr<PeerThrottle> peer_throttle;

 private:
  Completion append_progress(Completion completion) const;

  Duration next_rejection_log_time_{};
};

}  // namespace lemark
