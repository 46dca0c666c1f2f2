#pragma once

#include <deque>

#include "audit/stored_snapshot.h"
#include "execution_model/condition_model.h"
#include "execution_model/execution_model.h"
#include "execution_model/model_partitions.h"
#include "ledger/hashed_leaves.h"
#include "wire/frame.h"

namespace lemark {

struct ModelFrame {
  SharedHashedLeaves leaves;
  FormatVersion version = initial_format_version;
  size_t control_entry_count = 0;
  std::vector<SharedBatch> batches;
  SharedBytes results;
  bool is_resume_checkpoint = false;
};

// Runs the execution model behind a replay, on one thread for the accounts and one for the references.
// Both methods throw the ModelViolation of any frame so far.
class ModelCheck {
 public:
  // Starts at `start`, or at genesis if that is null.
  ModelCheck(WorkerPool& pool, const Configuration& genesis, const SharedStoredSnapshot& start);

  void add_frame(const Frame& frame, std::span<const SharedBatch> batches, SharedHashedLeaves leaves);
  void finish_check();

 private:
  void restore_accounts(const StoredSnapshot& snapshot);
  void restore_references(const StoredSnapshot& snapshot);
  void start_group();
  void finish_oldest_task();

  WorkerPool& pool_;  // Parses the leaves.
  ExecutionModel model_;
  ConditionModel conditions_;
  ModelPartitions<ReferenceModel> references_;
  ModelPartitions<IdentityModel> identities_;
  std::vector<ModelFrame> frames_;  // The next group.
  size_t leaf_count_ = 0;           // Of frames_.
  std::deque<std::future<void>> tasks_;
  // Last, so that their destructors wait before the models go. A task of the second waits for the first.
  WorkerPool account_thread_{1};
  WorkerPool reference_thread_{1};
};

}  // namespace lemark
