#include "service/replayed_batches.h"

#include <algorithm>

namespace lemark {
namespace {

size_t estimate_replay_bytes(const SignedBatch& batch) {
  return sizeof(SignedBatch) + batch.encoded.size() + batch.items.size() * sizeof(BatchItem);
}

}  // namespace

void ReplayedBatches::add_batch(Replay replay) {
  const SignedBatch& batch = *replay.batch;
  if (!batch.stream) return;
  const auto [entry, is_new] = replays_.try_emplace(
      {batch.stream->stream_id, batch.stream->sequence, batch.member}, std::move(replay));
  if (!is_new) return;
  insertion_order_.push_back(entry);
  for (byte_count_ += estimate_replay_bytes(batch); byte_count_ > max_bytes; insertion_order_.pop_front()) {
    byte_count_ -= estimate_replay_bytes(*insertion_order_.front()->second.batch);
    replays_.erase(insertion_order_.front());
  }
}

std::vector<SharedBatch> ReplayedBatches::list_predecessors(
    const SignedBatch& batch, const std::function<bool(const Replay&)>& is_required) const {
  std::vector<SharedBatch> predecessors;
  size_t run_bytes = 0;
  for (std::optional<StreamPosition> position = batch.stream; position && position->follows_previous;
       position = predecessors.back()->stream) {
    const auto entry = replays_.find({position->stream_id, position->sequence - 1, batch.member});
    if (entry == replays_.end() || !is_required(entry->second)) break;
    run_bytes += predecessors.emplace_back(entry->second.batch)->encoded.size();
    if (run_bytes > max_run_bytes) return {};
  }
  std::ranges::reverse(predecessors);
  return predecessors;
}

}  // namespace lemark
