#include "rpc/compact_receipts.h"

namespace lemark {

void compact_leaves(const SignedBatch& batch, ReceiptRun& run) {
  const LeafList& leaves = run.receipts.leaves;
  const Leaf first_leaf = parse_leaf(leaves.get_leaf(0));
  CompactLeaves compact{first_leaf.id.term, first_leaf.ledger_time};
  compact.results.reserve(leaves.size());
  for (size_t offset = 0; offset < leaves.size(); ++offset) {
    const Leaf leaf = parse_leaf(leaves.get_leaf(offset));
    const auto* body = std::get_if<TransferBody>(&leaf.body);
    if (leaf.kind != EntryKind::transfer || leaf.id.term != compact.term ||
        leaf.ledger_time != compact.ledger_time || body->signature_commitment != batch.signature_commitment ||
        body->fields != batch.items.at(run.first_offset + offset).fields) {
      return;
    }
    compact.results.push_back(body->result);
  }
  run.receipts.leaves = {};
  run.compact_leaves = std::move(compact);
}

void restore_leaves(const SignedBatch& batch, ReceiptRun& run) {
  if (!run.compact_leaves) return;
  const auto [term, ledger_time, results] = *std::exchange(run.compact_leaves, std::nullopt);
  if (run.first_offset + results.size() > batch.items.size()) {
    throw_error(ErrorCode::invalid_argument, "{} results from offset {} exceed the batch size {}",
                results.size(), run.first_offset, batch.items.size());
  }
  LeafList& leaves = run.receipts.leaves;
  leaves.reserve(results.size(), results.size() * typical_leaf_bytes);
  for (size_t offset = 0; offset < results.size(); ++offset) {
    leaves.append({EntryKind::transfer,
                   {term, run.receipts.first_index + offset},
                   ledger_time,
                   TransferBody{batch.items[run.first_offset + offset].fields, batch.signature_commitment,
                                results[offset]}});
  }
}

}  // namespace lemark
