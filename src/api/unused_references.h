#pragma once

// The call with which a client has replicas confirm references before it signs a BatchCondition.

#include "api/requests.h"

namespace lemark {

struct ReferenceQuery {
  struct Item {
    std::string reference;
    uint64_t content_tag = 0;  // A use by the transfer with this get_content_tag does not count.
    // A commit index at which two replicas have found the reference unused.
    std::optional<LogIndex> lookup_index;

    static auto tie_fields(auto& self) {
      return std::tie(self.reference, self.content_tag, self.lookup_index);
    }
  };

  std::vector<Item> items;
};

struct ReferenceAnswer {
  FormatVersion format_version = initial_format_version;  // Below version 3, nothing was checked.
  // No entry with an earlier ledger time has used a reference that is not in used_references.
  Timestamp check_time = 0;
  std::vector<UsedReference> used_references;
};

}  // namespace lemark
