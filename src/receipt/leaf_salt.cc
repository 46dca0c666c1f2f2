#include "receipt/leaf_salt.h"

#include <bit>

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

// The code of a count with n bits is n - 1 zero bits, and then the count.
int count_secret_bits(int count_bit_count) { return 65 - 2 * count_bit_count; }

uint64_t prefix_count(uint64_t count, uint64_t salt) {
  const int secret_bit_count = count_secret_bits(static_cast<int>(std::bit_width(count)));
  LEMARK_CHECK(secret_bit_count > 0, "configuration count {} is out of range", count);
  return count << secret_bit_count | salt >> (64 - secret_bit_count);
}

uint64_t compute_leaf_salt(const SaltKey& salt_key, LogIndex index) {
  FixedBuffer<sizeof index> message;
  BasicByteWriter(message).write_fields(index);
  return compute_short_hash(salt_key, message.get_view());
}

}  // namespace

TransferBody make_transfer_body(const SignedBatch& batch, const BatchItem& item,
                                const ExecutionResult& result, const std::optional<SaltKey>& salt_key,
                                FormatVersion frame_version, LogIndex index) {
  TransferBody body{item.fields, batch.signature_commitment, result};
  // The commitment of a single transfer is secret already.
  if (salt_key && batch.items.size() > 1)
    add_salt(body, *salt_key, index, frame_version >= format_version_5 || result.detail != 0 ? 1 : 0);
  return body;
}

void add_salt(TransferBody& body, const SaltKey& salt_key, LogIndex index, uint64_t configuration_count) {
  uint64_t salt = compute_leaf_salt(salt_key, index);
  if (configuration_count != 0 && can_have_configuration_count(body.fields.operation, body.result.outcome))
    salt = prefix_count(configuration_count, salt);
  body.result = replace_salt(body.fields.operation, body.result, salt);
}

uint64_t read_configuration_count(const TransferBody& body) {
  const auto salt = static_cast<uint64_t>(body.result.detail);
  if (salt == 0 || !can_have_configuration_count(body.fields.operation, body.result.outcome)) return 1;
  const int secret_bit_count = count_secret_bits(std::countl_zero(salt) + 1);
  return secret_bit_count > 0 ? salt >> secret_bit_count : 0;
}

ExecutionResult remove_salt(const TransferBody& body) {
  return replace_salt(body.fields.operation, body.result, 0);
}

}  // namespace lemark
