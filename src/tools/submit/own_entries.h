#pragma once

#include <map>

#include "receipt/leaf.h"

namespace lemark {

// The entries that one pass over a file has reported as no replay, by the index of their instructions.
class OwnEntries {
 public:
  // `index` exceeds that of each earlier call.
  void add_entry(size_t index, EntryId id) {
    if (!runs_.empty()) {
      auto& [first_index, run] = *runs_.rbegin();
      if (index == first_index + run.count && id == run.get_id(run.count)) {
        ++run.count;
        return;
      }
    }
    runs_.emplace(index, Run{id, 1});
  }

  bool contains_entry(size_t index, EntryId id) const {
    const auto successor = runs_.upper_bound(index);
    if (successor == runs_.begin()) return false;
    const auto& [first_index, run] = *std::prev(successor);
    return index - first_index < run.count && id == run.get_id(index - first_index);
  }

 private:
  struct Run {
    EntryId first_id;
    size_t count = 0;

    EntryId get_id(size_t offset) const { return {first_id.term, first_id.index + offset}; }
  };

  std::map<size_t, Run> runs_;
};

}  // namespace lemark
