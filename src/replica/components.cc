#include "replica/components.h"

#include "maintenance/saved_configurations.h"

namespace lemark {
namespace {

Checkpoint get_genesis_checkpoint(const Ledger& ledger) {
  return {.root = compute_root(ledger.get_tree().get_node_reader(), 1)};
}

// Throws unless the replica is in the latest configuration.
ConfigurationHistory load_configurations(const Runtime& runtime) {
  ConfigurationHistory history =
      load_known_configurations(runtime.environment.get_file_system(), runtime.options);
  get_current_replica(history, runtime.get_self());
  return history;
}

}  // namespace

ReplicaComponents::ReplicaComponents(ReplicaOptions options, Environment& environment)
    : runtime(std::move(options), environment),
      consensus(runtime.get_self(), get_genesis_checkpoint(ledger), environment.draw_random_number(),
                runtime),
      configurations(load_configurations(runtime), consensus) {
  history_indexer.set_root_provider([this] { return catalog_adopter.get_latest_root(); });
  catalog_adopter.set_backfill_failure_predicate([this] { return history_backfill.is_history_lost(); });
}

bool ReplicaComponents::is_backfilling() const {
  const HistoryStatus status = history_indexer.get_status();
  const bool lacks_entries = status.missing_entry_count > 0 || status.damaged_segment_count > 0;
  if (consensus.is_voter(runtime.get_self()))
    return lacks_entries && history_backfill.has_exhausted_sources();
  return lacks_entries || history_verifier.get_unverified_count() > 0;
}

}  // namespace lemark
