#pragma once

#include <vector>

#include "common/types.h"

namespace lemark {

// The term of every entry of a log, as the first entry of each term.
class TermRuns {
 public:
  EntryId get_last_id() const { return {run_starts_.back().term, last_index_}; }
  // Requires index <= get_last_id().index.
  EntryId get_entry_id(LogIndex index) const;
  bool holds_entry(EntryId id) const { return id.index <= last_index_ && get_entry_id(id.index) == id; }

  // Appends the entries through `last_id`, all of its term.
  void extend_to(EntryId last_id);
  void truncate_after(LogIndex last_index);

  // Returns the last entry of each term that ends at or after `first_index`, in order. It describes
  // the log from `first_index` on to find_common_entry.
  std::vector<EntryId> list_run_ends(LogIndex first_index) const;
  // Returns the last entry that this log shares with the one that `run_ends` describes, or the
  // genesis entry if it has none of those terms.
  EntryId find_common_entry(const std::vector<EntryId>& run_ends) const;

  // Throws Error(invalid_argument) if a decoded history is not strictly increasing from genesis.
  void validate_runs() const;
  static auto tie_fields(auto& self) { return std::tie(self.run_starts_, self.last_index_); }

 private:
  std::vector<EntryId>::const_iterator find_run(LogIndex index) const;
  EntryId get_run_end(std::vector<EntryId>::const_iterator run) const;

  std::vector<EntryId> run_starts_ = {EntryId{}};
  LogIndex last_index_ = 0;
};

}  // namespace lemark
