#include "liveness/commit_lag.h"

namespace lemark {
namespace {

constexpr size_t max_sample_count = 4096;

}  // namespace

LogIndex CommitLag::get_known_index() const {
  return std::max(consensus_.get_last_id().index, log_.get_highest_certified_id().index);
}

uint64_t CommitLag::get_entry_count() const { return get_known_index() - consensus_.get_commit_id().index; }

Duration CommitLag::get_duration() const {
  return samples_.empty() ? Duration{} : runtime_.get_time() - samples_.front().time;
}

void CommitLag::handle_tick() {
  const LogIndex known_index = get_known_index();
  while (!samples_.empty() && samples_.back().known_index > known_index) samples_.pop_back();
  if (samples_.empty() || (known_index > samples_.back().known_index && samples_.size() < max_sample_count))
    samples_.push_back({.time = runtime_.get_time()});
  samples_.back().known_index = known_index;
  while (!samples_.empty() && samples_.front().known_index <= consensus_.get_commit_id().index)
    samples_.pop_front();
}

}  // namespace lemark
