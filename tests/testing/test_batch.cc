#include "testing/test_batch.h"

#include <algorithm>

#include "testing/test_genesis.h"

namespace lemark {

SharedBatch make_test_batch(std::string_view member, const std::vector<TestTransfer>& transfers) {
  if (std::ranges::any_of(transfers, [](const auto& transfer) { return transfer.condition.is_checked; }))
    return make_stream_batch(member, transfers, std::nullopt);
  std::vector<Transfer> views;
  views.reserve(transfers.size());
  for (const TestTransfer& transfer : transfers) views.push_back(transfer.to_transfer());
  return sign_batch(test_origin, member, make_test_key(member), views);
}

SharedBatch make_test_batch(std::string_view member, const std::vector<TestTransfer>& transfers,
                            const BatchCondition& condition) {
  BatchBuilder builder(member, 0);
  for (const TestTransfer& transfer : transfers) builder.add_transfer(transfer.to_transfer());
  const SigningKey key = make_test_key(member);
  const SharedBatch batch = std::move(builder).sign_batch(test_origin, key, condition);
  // A simulation must be repeatable, so the random salt seed is replaced.
  Bytes encoded = to_bytes(batch->encoded.get_view());
  const auto find_bytes = [&](ByteView bytes) {
    return std::search(encoded.begin(), encoded.end(), bytes.begin(), bytes.end());
  };
  const auto signature = find_bytes(batch->signature);
  const auto seed = find_bytes(batch->salt_seed.value());
  std::copy_n(batch->items.front().transfer_digest.begin(), sizeof(SaltSeed), seed);
  const SharedBatch unsigned_batch = parse_batch(SharedBytes(encoded));
  std::ranges::copy(key.sign_message(encode_batch_statement(test_origin, member, unsigned_batch->tree_size,
                                                            unsigned_batch->root)),
                    signature);
  return parse_batch(SharedBytes(std::move(encoded)));
}

SharedBatch make_stream_batch(std::string_view member, const std::vector<TestTransfer>& transfers,
                              const std::optional<StreamPosition>& stream) {
  BatchBuilder builder(member, 0);
  for (const TestTransfer& transfer : transfers)
    builder.add_transfer(transfer.to_transfer(), transfer.condition);
  return std::move(builder).sign_batch(test_origin, make_test_key(member), format_version_4, stream,
                                       SaltSeed{});
}

}  // namespace lemark
