#include "snapshot_replication/catch_up_policy.h"

namespace lemark {
namespace {

constexpr uint64_t min_sampled_entry_count = 1'000;
constexpr uint64_t max_sampled_entry_count = 20'000;
// About what one source may have in flight.
constexpr uint64_t small_snapshot_bytes = uint64_t{4} << 20;

}  // namespace

bool CatchUpPolicy::has_sample() const { return sampled_entry_count_ >= min_sampled_entry_count; }

bool CatchUpPolicy::should_fetch(uint64_t skipped_entry_count) const {
  if (!has_installed_ && (missing_bytes_ <= small_snapshot_bytes || !has_sample() || has_backlog_))
    return true;
  return has_sample() && missing_bytes_ / (sampled_bytes_ / sampled_entry_count_ + 1) < skipped_entry_count;
}

// The earlier frames may be of another workload, and a further snapshot would leave that unnoticed.
void CatchUpPolicy::record_installation() {
  has_installed_ = true;
  sampled_entry_count_ = sampled_bytes_ = missing_bytes_ = 0;
}

void CatchUpPolicy::finish_catch_up() {
  has_installed_ = has_backlog_ = false;
  missing_bytes_ = 0;
}

void CatchUpPolicy::record_frame(uint64_t entry_count, uint64_t byte_count) {
  if (sampled_entry_count_ >= max_sampled_entry_count) {
    sampled_entry_count_ /= 2;
    sampled_bytes_ /= 2;
  }
  sampled_entry_count_ += entry_count;
  sampled_bytes_ += byte_count;
}

void CatchUpPolicy::handle_frame(const Frame& frame, std::span<const SharedBatch> /*batches*/,
                                 const FrameSummary& /*summary*/) {
  record_frame(frame.header.entry_count, frame.encoded.size());
}

}  // namespace lemark
