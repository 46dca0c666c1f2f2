#pragma once

#include "execution_model/condition_model.h"
#include "execution_model/execution_model.h"

namespace lemark {

// All models together, for a ledger that fits in memory.
class MemoryModel {
 public:
  explicit MemoryModel(Configuration genesis, uint64_t horizon_entry_count = model_horizon_entry_count,
                       QueueLimits limits = {})
      : execution_(std::move(genesis), {}, limits), conditions_(horizon_entry_count) {}

  // Takes the leaves from index 1 on. Throws ModelViolation.
  void check_leaf(const KeyedLeaf& leaf) {
    check_repetition(leaf);
    check_result(leaf);
  }
  // The two steps of check_leaf.
  void check_repetition(const KeyedLeaf& leaf) {
    std::vector<ReferenceUse> reference_uses;
    execution_.append_uses(leaf, reference_uses);
    for (const ReferenceUse& use : reference_uses) references_.check_use(use);
    std::vector<IdentityUse> identity_uses;
    conditions_.check_leaf(leaf, identity_uses);
    for (const IdentityUse& use : identity_uses) identities_.check_use(use);
  }
  void check_result(const KeyedLeaf& leaf) { execution_.check_leaf(leaf); }
  const TimeModel& get_time() const { return execution_.get_time(); }

 private:
  ExecutionModel execution_;
  ConditionModel conditions_;
  ReferenceModel references_;
  IdentityModel identities_;
};

}  // namespace lemark
