#include "receipt/leaf_salt.h"

#include <bit>

#include "common/codec.h"
#include "operations/operation_table.h"
#include "operations/payment_options.h"

namespace lemark {
namespace {

constexpr int max_count_bit_count = 32;

ExecutionResult replace_salt(Operation operation, ExecutionResult result, uint64_t salt) {
  if (has_salt_in_detail(operation, result.outcome)) {
    result.detail = static_cast<int64_t>(salt);
  } else {
    result.creditor_sequence = salt;
  }
  return result;
}

// The code of a count with n bits is n - 1 zero bits, and then the count.
int count_secret_bits(int count_bit_count) { return 65 - 2 * count_bit_count; }

uint64_t prefix_count(uint64_t count, uint64_t salt) {
  const auto count_bit_count = static_cast<int>(std::bit_width(count));
  LEMARK_CHECK(count_bit_count <= max_count_bit_count, "configuration count {} is out of range", count);
  const int secret_bit_count = count_secret_bits(count_bit_count);
  return count << secret_bit_count | salt >> (64 - secret_bit_count);
}

uint64_t compute_leaf_salt(const SaltKey& salt_key, LogIndex index) {
  FixedBuffer<sizeof index> message;
  BasicByteWriter(message).write_fields(index);
  return compute_short_hash(salt_key, message.get_view());
}

}  // namespace

bool has_salt_in_detail(Operation operation, Outcome outcome) {
  return outcome != Outcome::duplicate && get_operation_definition(operation).detail_name.empty();
}

TransferBody make_transfer_body(const SignedBatch& batch, const BatchItem& item,
                                const ExecutionResult& result, const std::optional<SaltKey>& salt_key,
                                FormatVersion frame_version, LogIndex index) {
  TransferBody body{item.fields, batch.signature_commitment, result};
  // The commitment of a single transfer is secret already.
  if (salt_key && batch.items.size() > 1)
    add_salt(body, *salt_key, index, frame_version >= format_version_4 || result.detail != 0 ? 1 : 0);
  return body;
}

void add_salt(TransferBody& body, const SaltKey& salt_key, LogIndex index, uint64_t configuration_count) {
  uint64_t salt = compute_leaf_salt(salt_key, index);
  if (configuration_count != 0 && has_salt_in_detail(body.fields.operation, body.result.outcome))
    salt = prefix_count(configuration_count, salt);
  body.result = replace_salt(body.fields.operation, body.result, salt);
}

std::optional<uint64_t> find_opening_configuration_number(const TransferBody& body,
                                                          const Configuration& executing) {
  const auto salt = static_cast<uint64_t>(body.result.detail);
  if (executing.rules_version < queue_rules_version || salt == 0 ||
      !has_salt_in_detail(body.fields.operation, body.result.outcome))
    return executing.number;
  const int count_bit_count = std::countl_zero(salt) + 1;
  if (count_bit_count > max_count_bit_count) return std::nullopt;
  const uint64_t change_count = (salt >> count_secret_bits(count_bit_count)) - 1;
  if (change_count > executing.number) return std::nullopt;
  return executing.number - change_count;
}

ExecutionResult remove_salt(const TransferBody& body) {
  if (get_operation_definition(body.fields.operation).has_original) return body.result;
  return replace_salt(body.fields.operation, body.result, 0);
}

}  // namespace lemark
