#include "receipt/leaf_salt.h"

#include "common/codec.h"
#include "operations/operation_table.h"

namespace lemark {
namespace {

ExecutionResult replace_salt(Operation operation, ExecutionResult result, uint64_t salt) {
  if (result.outcome == Outcome::duplicate || !get_operation_definition(operation).detail_name.empty()) {
    result.creditor_sequence = salt;
  } else {
    result.detail = static_cast<int64_t>(salt);
  }
  return result;
}

uint64_t compute_leaf_salt(const SaltKey& salt_key, LogIndex index) {
  FixedBuffer<sizeof index> message;
  BasicByteWriter(message).write_fields(index);
  return compute_short_hash(salt_key, message.get_view());
}

}  // namespace

TransferBody make_transfer_body(const SignedBatch& batch, const BatchItem& item,
                                const ExecutionResult& result, const std::optional<SaltKey>& salt_key,
                                LogIndex index) {
  // The commitment of a single transfer is secret already.
  const bool has_salt = salt_key && batch.items.size() > 1;
  return {
      item.fields, batch.signature_commitment,
      has_salt ? replace_salt(item.fields.operation, result, compute_leaf_salt(*salt_key, index)) : result};
}

void add_salt(TransferBody& body, const SaltKey& salt_key, LogIndex index) {
  body.result = replace_salt(body.fields.operation, body.result, compute_leaf_salt(salt_key, index));
}

ExecutionResult remove_salt(const TransferBody& body) {
  return replace_salt(body.fields.operation, body.result, 0);
}

}  // namespace lemark
