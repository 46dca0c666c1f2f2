#include "consensus/term_runs.h"

#include <algorithm>

#include "common/error.h"

namespace lemark {

std::vector<EntryId>::const_iterator TermRuns::find_run(LogIndex index) const {
  return std::prev(std::ranges::upper_bound(run_starts_, index, {}, &EntryId::index));
}

EntryId TermRuns::get_run_end(std::vector<EntryId>::const_iterator run) const {
  const auto next_run = std::next(run);
  return {run->term, next_run == run_starts_.end() ? last_index_ : next_run->index - 1};
}

EntryId TermRuns::get_entry_id(LogIndex index) const {
  LEMARK_CHECK(index <= last_index_, "index {} exceeds last_index {}", index, last_index_);
  return {find_run(index)->term, index};
}

void TermRuns::extend_to(EntryId last_id) {
  if (last_id.term != run_starts_.back().term) run_starts_.push_back({last_id.term, last_index_ + 1});
  last_index_ = last_id.index;
}

void TermRuns::truncate_after(LogIndex last_index) {
  run_starts_.erase(std::next(find_run(last_index)), run_starts_.end());
  last_index_ = last_index;
}

std::vector<EntryId> TermRuns::list_run_ends(LogIndex first_index) const {
  std::vector<EntryId> run_ends;
  for (auto run = find_run(first_index); run != run_starts_.end(); ++run)
    run_ends.push_back(get_run_end(run));
  return run_ends;
}

// A term has one leader, so two logs that both have entries of a term agree up to the shorter run.
EntryId TermRuns::find_common_entry(const std::vector<EntryId>& run_ends) const {
  for (auto run_end = run_ends.rbegin(); run_end != run_ends.rend(); ++run_end) {
    const auto run = std::ranges::lower_bound(run_starts_, run_end->term, {}, &EntryId::term);
    if (run != run_starts_.end() && run->term == run_end->term && run->index <= run_end->index) {
      return std::min(*run_end, get_run_end(run));
    }
  }
  return {};
}

void TermRuns::validate_runs() const {
  const auto is_out_of_order = [](const EntryId& first, const EntryId& second) {
    return first.term >= second.term || first.index >= second.index;
  };
  if (run_starts_.empty() || run_starts_.front() != EntryId{} || run_starts_.back().index > last_index_ ||
      std::ranges::adjacent_find(run_starts_, is_out_of_order) != run_starts_.end()) {
    throw_error(ErrorCode::invalid_argument,
                "the {} runs of a list of term runs do not increase from genesis", run_starts_.size());
  }
}

}  // namespace lemark
