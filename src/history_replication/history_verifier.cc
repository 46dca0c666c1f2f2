#include "history_replication/history_verifier.h"

#include <spdlog/spdlog.h>

namespace lemark {
namespace {

// Health waits for the segments that no archive has. The others are verified one at a time.
constexpr size_t max_unarchived_job_count = 4;

// Returns "" if the data directory has every object of the segment intact.
std::string describe_local_damage(SegmentStore& store, const SegmentRecord& record) {
  return describe_failure([&] {
    const Bytes encoded_manifest = store.read_local_object(record, nullptr, ObjectKind::manifest).content;
    verify_extent(encoded_manifest, record.manifest);
    const SegmentManifest manifest = parse_segment_manifest(encoded_manifest);
    verify_extent(store.read_local_object(record, &manifest, ObjectKind::index).content,
                  manifest.index_object);
    auto [content, is_verified] = store.read_local_object(record, &manifest, ObjectKind::frames);
    if (is_verified) return;
    const SharedBytes frames(std::move(content));
    for (const FrameChunk& chunk : manifest.chunks)
      parse_chunk(chunk, frames.share_slice(slice_extent(frames.get_view(), chunk.extent)));
  });
}

}  // namespace

HistoryVerifier::HistoryVerifier(Runtime& runtime, const Consensus& consensus, const History& history)
    : Component(runtime), consensus_(consensus), store_(history.get_store()) {
  for (const SegmentState state : {SegmentState::local, SegmentState::archived}) {
    for (LogIndex index = 0; const auto record = store_.get_catalog().find_record_from(index, state);) {
      queued_records_.push_back(*record);
      index = record->range.last_index + 1;
    }
    if (state == SegmentState::local) unverified_count_ = queued_records_.size();
  }
}

void HistoryVerifier::make_progress() {
  for (; !queued_records_.empty(); queued_records_.pop_front()) {
    const SegmentRecord& record = queued_records_.front();
    if (running_job_count_ >= (record.state == SegmentState::local ? max_unarchived_job_count : 1)) return;
    // A log that ends before a sealed segment receives its frames again.
    if (record.range.last_index > std::min(consensus_.get_commit_id(), consensus_.get_durable_id()).index)
      return;
    verify_segment(record);
  }
}

void HistoryVerifier::verify_segment(const SegmentRecord& record) {
  ++running_job_count_;
  runtime_.submit_job(JobQueue::history, [this, record]() -> Completion {
    return [this, record, is_intact = describe_local_damage(store_, record).empty()] {
      --running_job_count_;
      if (record.state == SegmentState::local) --unverified_count_;
      if (!is_intact) confirm_damage(record);
    };
  });
}

// An eviction also removes local files, so the check is repeated on the queue of the evictions.
void HistoryVerifier::confirm_damage(const SegmentRecord& record) {
  ++unverified_count_;
  runtime_.submit_job(JobQueue::archive, [this, range = record.range]() -> Completion {
    for (const SegmentState state : {SegmentState::local, SegmentState::archived}) {
      const auto current = store_.get_catalog().find_record_from(range.first_index, state);
      if (!current || current->range != range) continue;
      const std::string damage = describe_local_damage(store_, *current);
      if (damage.empty()) continue;
      spdlog::error("the local copy of entries {} to {} is damaged, and is rebuilt: {}", range.first_index,
                    range.last_index, damage);
      store_.mark_damaged(*current);
    }
    return [this] { --unverified_count_; };
  });
}

}  // namespace lemark
