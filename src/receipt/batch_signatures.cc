#include "receipt/batch_signatures.h"

#include "crypto/known_keys.h"

namespace lemark {
namespace {

Bytes encode_statement(std::string_view origin, const SignedBatch& batch) {
  return encode_batch_statement(origin, batch.member, batch.tree_size, batch.root);
}

Error make_signature_error(std::string_view origin, const SignedBatch& batch) {
  return {
      ErrorCode::bad_signature,
      fmt::format("the batch signature of member {} does not verify for origin {}", batch.member, origin)};
}

}  // namespace

void verify_batch_signature(std::string_view origin, const SignedBatch& batch) {
  const Bytes statement = encode_statement(origin, batch);
  SignatureCheck check{&batch.public_key, statement, &batch.signature};
  check_signatures({&check, 1});
  if (!check.is_valid) throw make_signature_error(origin, batch);
}

std::vector<std::optional<Error>> find_batch_signature_errors(std::string_view origin,
                                                              std::span<const SharedBatch> batches) {
  std::vector<Bytes> statements(batches.size());
  std::vector<SignatureCheck> checks(batches.size());
  for (size_t index = 0; index < batches.size(); ++index) {
    statements[index] = encode_statement(origin, *batches[index]);
    checks[index] = {&batches[index]->public_key, statements[index], &batches[index]->signature};
  }
  check_signatures(checks);
  std::vector<std::optional<Error>> errors(batches.size());
  for (size_t index = 0; index < batches.size(); ++index) {
    if (!checks[index].is_valid) errors[index] = make_signature_error(origin, *batches[index]);
  }
  return errors;
}

void verify_batch_signatures(std::string_view origin, std::span<const SharedBatch> batches,
                             const ParallelLoop& run_loop) {
  static constexpr size_t group_size = 64;
  run_loop((batches.size() + group_size - 1) / group_size, [&](size_t group_index) {
    const auto remaining = batches.subspan(group_index * group_size);
    const auto group = remaining.first(std::min(group_size, remaining.size()));
    for (const std::optional<Error>& error : find_batch_signature_errors(origin, group)) {
      if (error) throw Error(*error);
    }
  });
}

}  // namespace lemark
