#pragma once

#include <functional>
#include <map>

#include "receipt/leaf.h"
#include "testing/test_batch.h"

namespace lemark {

// A request for `operation` about the entry `original`, whose receipt is `receipt_text`. A return is of the
// whole amount.
TestTransfer make_related_request(Operation operation, std::string reference, const Leaf& original,
                                  std::string receipt_text);

// Generates payments, and returns, recalls and answers that often exceed them or name the wrong entry. From
// the leaves alone, it then checks the promises that must hold whatever the execution rules are.
class ReturnWorkload {
 public:
  // A payment has up to 10 times `amount_unit_minor`.
  ReturnWorkload(uint64_t amount_unit_minor, std::function<uint64_t(uint64_t)> draw_below)
      : amount_unit_minor_(amount_unit_minor), draw_below_(std::move(draw_below)) {}

  // A new batch of one of three members, or an earlier one.
  SharedBatch draw_batch(Timestamp time);
  // Later requests may name this committed entry of kind `transfer`.
  void add_receipt(ByteView leaf, std::string receipt_text);
  // Takes every leaf in order. Throws an Error if one breaks a promise. Returns a label of its result, or "".
  std::string check_leaf(const Leaf& leaf);

 private:
  struct Payment {
    Bytes leaf;
    uint64_t returned_minor = 0;
  };

  TestTransfer draw_payment();
  TestTransfer draw_related_request();

  uint64_t amount_unit_minor_;
  std::function<uint64_t(uint64_t)> draw_below_;
  std::vector<std::pair<Bytes, std::string>> receipts_;  // With their leaves.
  std::vector<TestTransfer> requests_;
  std::vector<SharedBatch> batches_;
  std::map<std::string, Bytes, std::less<>> named_leaves_;  // By the reference of the request.
  std::map<LogIndex, Payment> payments_;                    // The settled transfers so far.
};

}  // namespace lemark
