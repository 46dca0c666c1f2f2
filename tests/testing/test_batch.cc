#include "testing/test_batch.h"

#include "testing/test_genesis.h"

namespace lemark {

SharedBatch make_test_batch(std::string_view member, const std::vector<TestTransfer>& transfers) {
  std::vector<Transfer> views;
  views.reserve(transfers.size());
  for (const TestTransfer& transfer : transfers) views.push_back(transfer.to_transfer());
  return sign_batch(test_origin, member, make_test_key(member), views);
}

}  // namespace lemark
