#include "snapshot_replication/memory_scrub.h"

#include "common/huge_pages.h"

namespace lemark {
namespace {

constexpr Duration step_interval = std::chrono::milliseconds(100);

}  // namespace

void MemoryScrub::handle_tick() {
  if (runtime_.get_time() < next_step_time_) return;
  next_step_time_ = runtime_.get_time() + step_interval;
  ledger_.scrub_memory(step_number_++);
  // Every later root derives from the nodes that this one is computed from.
  const Checkpoint& checkpoint = consensus_.get_last_checkpoint();
  require_intact(
      compute_root(ledger_.get_tree().get_node_reader(), checkpoint.get_tree_size()) == checkpoint.root,
      "the Merkle tree");

  const SharedStoredReferences& stored = ledger_.get_stored_references();
  if (std::exchange(is_scrubbing_filters_, true)) return;
  runtime_.environment.submit_job(JobQueue::history,
                                  [this, stored, step_number = filter_step_number_++]() -> Completion {
                                    prefault_huge_pages();
                                    if (stored != nullptr) stored->scrub_memory(step_number);
                                    return [this] { is_scrubbing_filters_ = false; };
                                  });
}

}  // namespace lemark
