#pragma once

#include "consensus/consensus.h"
#include "history/history.h"
#include "history_replication/catalog_certifier.h"
#include "history_replication/history_backfill.h"
#include "history_replication/history_exchange.h"
#include "history_replication/history_indexer.h"
#include "history_replication/history_queries.h"
#include "history_replication/history_verifier.h"
#include "ledger/ledger.h"
#include "liveness/commit_lag.h"
#include "liveness/leader_placement.h"
#include "liveness/slow_leader_monitor.h"
#include "liveness/storage_monitor.h"
#include "maintenance/configuration_exchange.h"
#include "maintenance/fork_monitor.h"
#include "maintenance/removal_notifier.h"
#include "pipeline/frame_assembler.h"
#include "pipeline/frame_log.h"
#include "pipeline/frame_receiver.h"
#include "pipeline/frame_sender.h"
#include "pipeline/governance.h"
#include "pipeline/group_inbox.h"
#include "pipeline/group_sender.h"
#include "pipeline/log_writer.h"
#include "pipeline/nonce_forwarder.h"
#include "pipeline/proposer.h"
#include "protocol/answer_steps.h"
#include "protocol/branch_resolver.h"
#include "protocol/certifier.h"
#include "protocol/checkpoint_survey.h"
#include "protocol/configuration_chain.h"
#include "protocol/disaster_recovery.h"
#include "protocol/durable_signer.h"
#include "protocol/election.h"
#include "protocol/heartbeat_handler.h"
#include "protocol/leader_monitor.h"
#include "protocol/leadership.h"
#include "protocol/ledger_clock.h"
#include "protocol/messenger.h"
#include "protocol/peer_throttle.h"
#include "protocol/protocol_log.h"
#include "protocol/read_barrier.h"
#include "protocol/signature_checks.h"
#include "protocol/vote_proofs.h"
#include "replica/work_monitor.h"
#include "runtime/runtime.h"
#include "service/admission.h"
#include "service/answer_gate.h"
#include "service/batch_answers.h"
#include "service/feed_publisher.h"
#include "service/forwarding_inbox.h"
#include "service/ledger_time_monitor.h"
#include "service/member_reads.h"
#include "service/omission_monitor.h"
#include "service/open_batches.h"
#include "service/open_payment_reads.h"
#include "service/proposal_forwarder.h"
#include "service/queries.h"
#include "service/receipt_lookup.h"
#include "service/reference_checker.h"
#include "service/scheduler_monitor.h"
#include "service/status_reads.h"
#include "snapshot_replication/key_importer.h"
#include "snapshot_replication/log_replay.h"
#include "snapshot_replication/memory_scrub.h"
#include "snapshot_replication/piece_scrub.h"
#include "snapshot_replication/replay_check.h"
#include "snapshot_replication/snapshot_fetcher.h"
#include "snapshot_replication/snapshot_monitor.h"
#include "snapshot_replication/snapshot_sender.h"
#include "snapshot_replication/snapshotter.h"

namespace lemark {

// Constructs the components of one replica, each from earlier ones. Only WorkMonitor, which is last, sees
// this structure.
struct ReplicaComponents final {
  ReplicaComponents(ReplicaOptions options, Environment& environment);

  bool has_write_backlog() const { return open_batches.get_congestion_window().is_saturated(); }

  LocalStatus status;
  Runtime runtime;
  Ledger ledger{runtime.options.genesis, runtime.environment.draw_random_number()};
  Consensus consensus;
  ConfigurationChain configurations;
  AnswerSteps answer_steps{runtime, consensus};
  LedgerClock ledger_clock{runtime.environment.get_wall_time(), runtime.environment.get_monotonic_time()};

  PeerThrottle peer_throttle{runtime};
  Messenger messenger{runtime, consensus, configurations, peer_throttle};
  SignatureChecks signatures{runtime, consensus, configurations};
  DisasterRecovery recovery{ledger, consensus, configurations};
  LeaderMonitor leader_monitor{runtime, consensus, messenger};
  DurableSigner signer{runtime, consensus, configurations, messenger, leader_monitor};
  ClockReadings clock_readings{runtime, ledger, consensus, messenger, signer};
  ConfirmationPacer pacer{runtime.environment.get_monotonic_time()};
  FrameTimeGate time_gate{runtime, ledger, ledger_clock, pacer, clock_readings};
  ProtocolLog log{ledger, consensus, configurations, signatures, recovery, leader_monitor, signer};
  CheckpointSurvey survey{runtime, status.survey, consensus, configurations, messenger, leader_monitor, log};
  VoteProofs vote_proofs{ledger, consensus, signatures, log};
  CommitLag commit_lag{runtime, consensus, log};
  LinkMonitor link_monitor{runtime,   status.links,   consensus, configurations,
                           messenger, leader_monitor, signer};
  InputMonitor input_monitor{runtime};
  BandwidthMonitor bandwidth_monitor{runtime, messenger};
  BacklogMonitor backlog_monitor{runtime, status.replication, consensus,    messenger,    leader_monitor,
                                 log,     commit_lag,         link_monitor, input_monitor};
  StorageMonitor storage_monitor{runtime, status.storage, consensus, messenger, signer, link_monitor};
  SlowLeaderMonitor slow_leader_monitor{runtime,        consensus,     messenger,
                                        leader_monitor, input_monitor, backlog_monitor};
  CandidateRanking ranking{runtime, consensus, leader_monitor, link_monitor};
  Leadership leadership{runtime,        ledger,  consensus, configurations, ledger_clock, messenger,
                        leader_monitor, ranking, log,       pacer};
  ExecutionSpeedMonitor speed_monitor{runtime, consensus, messenger, leader_monitor};
  LeaderPlacement placement{runtime,      consensus,     messenger, leader_monitor,
                            link_monitor, speed_monitor, ranking,   leadership};
  ReadBarrier read_barrier{runtime, consensus, configurations, messenger, recovery};
  Certifier certifier{runtime, consensus, messenger,  signatures,  signer,
                      log,     survey,    leadership, read_barrier};
  Election election{runtime,  consensus,      configurations, messenger, signatures,
                    recovery, leader_monitor, ranking,        signer,    log,
                    survey,   vote_proofs,    leadership,     certifier, clock_readings};
  HeartbeatHandler heartbeat_handler{runtime,        consensus, configurations, messenger,     signatures,
                                     leader_monitor, certifier, election,       clock_readings};
  BranchResolver branch_resolver{runtime, consensus, messenger, leader_monitor,
                                 signer,  log,       certifier, election};

  LogWriter log_writer{runtime, status.disk, consensus, log};
  History history{runtime.environment.get_file_system(),
                  runtime.options.data_directory / "history",
                  runtime.options.history,
                  runtime.options.genesis,
                  Signer::load_key(runtime.environment.get_file_system(), runtime.options.signer_directory),
                  log_writer.get_store()};
  FrameLog frame_log{runtime,  status.log, ledger,     consensus,     configurations,
                     recovery, log,        log_writer, clock_readings};
  FrameSender frame_sender{runtime,    ledger,     consensus, messenger, log,
                           leadership, log_writer, history,   frame_log, backlog_monitor};
  CatchUpRouter catch_up_router{runtime,    consensus,    leader_monitor,
                                commit_lag, link_monitor, backlog_monitor};
  FrameReceiver frame_receiver{runtime,   status.receiver, ledger,         consensus,     configurations,
                               time_gate, messenger,       leader_monitor, signer,        log,
                               certifier, log_writer,      frame_log,      input_monitor, catch_up_router};
  BlockCache block_cache{runtime, messenger};
  BlockRouter block_router{runtime,        consensus,    configurations,  messenger,
                           leader_monitor, link_monitor, backlog_monitor, block_cache};
  FrameAssembler frame_assembler{runtime, messenger, backlog_monitor, block_cache, frame_receiver};
  Proposer proposer{runtime, ledger, consensus, leader_monitor, log, leadership, log_writer, frame_log};
  NonceForwarder nonce_forwarder{runtime, consensus, messenger, leader_monitor, log, frame_log, proposer};
  Governance governance{runtime, ledger, consensus, log, leadership, proposer};
  GroupInbox group_inbox{runtime, ledger, consensus, messenger, leadership, proposer};
  GroupSender group_sender{runtime, messenger, block_router, proposer};

  ConfigurationExchange configuration_exchange{runtime, configurations, messenger, leader_monitor, signer};
  RemovalNotifier removal_notifier{runtime, consensus, configurations};
  ReplayCheck replay_check{runtime, status.replay, ledger, consensus};
  MemoryScrub memory_scrub{runtime, ledger, consensus};
  Snapshotter snapshotter{runtime,        status.snapshots, ledger,   consensus,   messenger,
                          leader_monitor, signer,           log,      leadership,  certifier,
                          log_writer,     frame_log,        proposer, replay_check};
  SnapshotMonitor snapshot_monitor{runtime, consensus, leader_monitor, leadership, snapshotter};
  KeyImporter key_importer{runtime,        ledger,   consensus,  configurations, messenger,
                           leader_monitor, signer,   leadership, log_writer,     history,
                           frame_log,      proposer, snapshotter};
  PieceScrub piece_scrub{runtime, ledger, snapshotter};
  SnapshotSender snapshot_sender{runtime, messenger, snapshotter};
  SnapshotFetcher snapshot_fetcher{runtime,   status.fetch,   consensus,     configurations,
                                   messenger, leader_monitor, input_monitor, log_writer,
                                   frame_log, frame_receiver, snapshotter,   bandwidth_monitor};
  HistoryIndexer history_indexer{runtime,    ledger,  consensus, configurations, log,
                                 log_writer, history, frame_log, snapshotter};
  HistoryVerifier history_verifier{runtime, consensus, history};
  HistoryQueries history_queries{runtime, configurations, history, history_indexer};
  ForkMonitor fork_monitor{runtime,   status.fork, ledger,    configurations,
                           messenger, log,         certifier, history_queries};
  HistoryExchange history_exchange{runtime,       consensus,       messenger,
                                   input_monitor, history_queries, bandwidth_monitor};
  SharedCatalog shared_catalog{history, history_indexer.get_archive_verifier()};
  CatalogAdopter catalog_adopter{runtime, configurations, messenger, history, shared_catalog};
  CatalogCertifier catalog_certifier{runtime, configurations, messenger,
                                     signer,  shared_catalog, catalog_adopter};
  HistoryBackfill history_backfill{runtime,          ledger,          configurations,
                                   log_writer,       history,         history_indexer,
                                   history_exchange, catalog_adopter, backlog_monitor};
  LogReplay log_replay{runtime,      ledger,      consensus,       signatures, leader_monitor,
                       log,          certifier,   election,        log_writer, frame_log,
                       replay_check, snapshotter, snapshot_fetcher};

  AnswerGate answer_gate{runtime,        fork_monitor, ledger, consensus,
                         configurations, answer_steps, log,    frame_log};
  ReceiptLookup receipt_lookup{runtime, ledger,       consensus, answer_steps,
                               log,     read_barrier, frame_log, history_queries};
  ExpiryGuard expiry_guard{runtime, ledger};
  Queries queries{ledger, expiry_guard, consensus, read_barrier, frame_log, history_queries, receipt_lookup};
  StatusReads status_reads{ledger, history, history_indexer, history_queries, queries, answer_gate};
  LostRangeReads lost_range_reads{ledger,         history,      consensus,  read_barrier,
                                  receipt_lookup, status_reads, answer_gate};
  OpenPaymentReads open_payment_reads{ledger,         consensus,        read_barrier,
                                      receipt_lookup, lost_range_reads, answer_gate};
  MemberReads member_reads{runtime, consensus, configurations, read_barrier, history_queries};
  BatchAnswers batch_answers{runtime, ledger, expiry_guard, consensus, answer_gate, receipt_lookup};
  ProposalForwarder proposal_forwarder{runtime,        ledger,          consensus,       messenger,
                                       leader_monitor, backlog_monitor, storage_monitor, governance};
  OpenBatches open_batches{runtime,      ledger,    consensus,    leader_monitor,
                           link_monitor, frame_log, batch_answers};
  OmissionClock omission_clock{runtime};
  LeaderStream leader_stream{runtime,  ledger,       consensus,    leader_monitor, log,           leadership,
                             proposer, group_sender, open_batches, link_monitor,   omission_clock};
  OmissionMonitor omission_monitor{
      runtime,      ledger,       messenger,         leader_monitor, log,          group_sender,
      open_batches, link_monitor, bandwidth_monitor, omission_clock, leader_stream};
  RetryLookup retry_lookup{runtime, ledger};
  ReferenceChecker reference_checker{runtime, frame_log,       ledger,          consensus,   leadership,
                                     history, history_indexer, history_queries, read_barrier};
  Admission admission{runtime,       ledger,       consensus,     leader_monitor, frame_log,        proposer,
                      batch_answers, open_batches, leader_stream, retry_lookup,   reference_checker};
  ForwardingInbox forwarding_inbox{runtime, messenger, admission};
  FeedPublisher feed_publisher{runtime, consensus, frame_log, receipt_lookup, answer_gate};
  LedgerTimeMonitor ledger_time_monitor{runtime, ledger, ledger_clock, leader_monitor, frame_log};
  SchedulerMonitor scheduler_monitor{runtime, ledger, ledger_clock, leader_monitor};
  WorkMonitor work_monitor{runtime, status.work, *this};
};

}  // namespace lemark
