// Starting from a snapshot: the stored one at a restart, or one that a peer has sent.

#include <spdlog/spdlog.h>

#include "replica/certifier.h"
#include "replica/configuration_keeper.h"
#include "replica/governance.h"
#include "replica/log_writer.h"
#include "replica/snapshot_keeper.h"

namespace lemark {

void SnapshotKeeper::restore_snapshot() {
  std::optional<CertifiedSnapshot> certified;
  std::optional<LoadedSnapshot> loaded;
  try {
    certified = store_.read_certified(context_.options.genesis);
    if (!certified) return;
    loaded = store_.load_snapshot(certified->snapshot, context_.environment.draw_random_number());
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::io_failure) throw;
    spdlog::error("the stored snapshot is unusable, so the log is replayed from genesis: {}", error.what());
    context_.environment.increment_counter("stored_snapshot_invalid");
    return;
  }
  store_.reset_builder(std::move(loaded->builder_state));
  adopt_snapshot(*certified, std::move(loaded->ledger), {});
  context_.environment.increment_counter("snapshot_restored");
}

void SnapshotKeeper::install_snapshot(const CertifiedSnapshot& certified, LoadedSnapshot loaded,
                                      const Cause& cause) {
  const LogIndex index = certified.snapshot->id.last_id.index;
  context_.submit_job(Lane::snapshot,
                      [this, state = std::make_shared<BuilderState>(std::move(loaded.builder_state))] {
                        store_.reset_builder(std::move(*state));
                        return Completion();
                      });
  free_on_snapshot_lane(std::make_shared<Ledger>(std::move(context_.ledger)));
  adopt_snapshot(certified, std::move(loaded.ledger), cause);
  context_.log_writer->rewrite_log([index](LogStore& store) { store.restart_at(index + 1); });
  context_.certifier->learn_certificate(certified.proof.certificate, cause);
  context_.environment.increment_counter("snapshot_installed");
  spdlog::info("installed the snapshot at index {} from {}", index, format_replica_name(cause.sender));
}

void SnapshotKeeper::adopt_snapshot(const CertifiedSnapshot& certified, Ledger ledger, const Cause& cause) {
  Consensus& consensus = context_.consensus;
  const LogSummary& log = certified.snapshot->manifest.log;
  if (log.checkpoint.id.term > consensus.get_term()) consensus.observe_term(log.checkpoint.id.term, cause);
  if (consensus.get_role() != Role::follower) consensus.step_down();
  consensus.stage_quorum(get_ledger_quorum(ledger));
  consensus.install_snapshot(log.checkpoint, log.terms, cause);
  context_.ledger = std::move(ledger);
  context_.configuration_keeper->follow_ledger();
  context_.log->reset_to_snapshot({{log.checkpoint, certified.proof.proposal_signature},
                                   std::make_shared<const ElectionCertificate>(log.election)});
  certified_ = certified;
  candidates_.clear();
  build_queue_.clear();
  weighted_entry_count_ = 0;
  frame_bytes_ = 0;
}

}  // namespace lemark
