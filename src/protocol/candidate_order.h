#pragma once

#include <vector>

#include "common/types.h"

namespace lemark {

// Tells elections and handovers which voters to prefer. Any order is safe.
class CandidateOrder {
 public:
  virtual ~CandidateOrder() = default;

  // The healthy voters that have not led recently. The best-placed come first, and equal ones in ID order.
  virtual std::vector<ReplicaId> list_candidates() const = 0;
  // Unlike list_candidates, this disregards speed and earlier terms.
  virtual bool is_able_to_lead(ReplicaId replica) const = 0;
};

}  // namespace lemark
