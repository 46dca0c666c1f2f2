#include "testing/test_batch.h"

#include "testing/test_genesis.h"

namespace lemark {

SharedBatch make_test_batch(std::string_view member, const std::vector<TestTransfer>& transfers) {
  std::vector<Transfer> views;
  views.reserve(transfers.size());
  for (const TestTransfer& transfer : transfers) views.push_back(transfer.to_transfer());
  return sign_batch(test_origin, member, make_test_key(member), views);
}

SharedBatch make_test_batch(std::string_view member, const std::vector<TestTransfer>& transfers,
                            const BatchCondition& condition) {
  BatchBuilder builder(member, 0);
  for (const TestTransfer& transfer : transfers) builder.add_transfer(transfer.to_transfer());
  return std::move(builder).sign_batch(test_origin, make_test_key(member), condition);
}

}  // namespace lemark
