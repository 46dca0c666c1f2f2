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
    : runtime(std::move(options), environment, status),
      consensus(runtime.get_self(), get_genesis_checkpoint(ledger), environment.draw_random_number(),
                runtime),
      configurations(load_configurations(runtime), consensus) {
  history_indexer.set_root_provider([this] { return catalog_adopter.get_latest_root(); });
}

}  // namespace lemark
