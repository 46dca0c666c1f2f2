#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "execution_model/keyed_leaf.h"
#include "receipt/configuration_history.h"

namespace lemark {

// The rules of returns, recalls and their answers. It keeps the total of every returned payment.
class ReturnModel {
 public:
  ReturnModel(Configuration configuration, uint64_t partial_return_limit)
      : first_configuration_(std::move(configuration)), partial_return_limit_(partial_return_limit) {}

  // For a start at a snapshot. Its tables lack the wholly returned payments, so ARDT is accepted as stated
  // for a payment that they do not have.
  void restore_history(ConfigurationHistory history);
  void restore_piece(ByteView piece);
  // Takes the link of each later configuration.
  void add_link(std::string link) { new_links_.push_back(std::move(link)); }

  // `execute_payment` moves the money of a return that these rules permit.
  ExecutionResult execute_request(const KeyedLeaf& leaf,
                                  const std::function<ExecutionResult()>& execute_payment);

 private:
  // Returns the verified leaf of the condition's receipt, or no bytes.
  Bytes verify_original(const KeyedLeaf& leaf);

  Configuration first_configuration_;
  uint64_t partial_return_limit_;
  bool has_all_totals_ = true;
  // A ledger without returns verifies no link here.
  std::optional<ConfigurationHistory> history_;
  std::vector<std::string> new_links_;
  absl::flat_hash_map<NameKey, uint64_t> returned_totals_;  // By QueueModel::compute_payment_key.
  absl::flat_hash_map<NameKey, uint64_t> partial_counts_;   // By the key of the payee.
};

}  // namespace lemark
