#include "receipt/batch_signatures.h"

#include "crypto/known_keys.h"
#include "receipt/key_certificate.h"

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

void verify_inner_signature(const PublicKey& public_key, ByteView statement, const Signature& signature,
                            std::string_view description) {
  SignatureCheck check{&public_key, statement, &signature};
  check_signatures({&check, 1});
  if (!check.is_valid)
    throw_error(ErrorCode::bad_signature, "the signature of {} does not verify", description);
}

void verify_inner_signatures(std::string_view origin, const SignedBatch& batch) {
  const SignedList* verified_list = nullptr;
  for (const BatchItem& item : batch.items) {
    verify_item_signatures(origin, item, verified_list);
    if (item.condition.approval) verified_list = &item.condition.approval->list;
  }
}

}  // namespace

void verify_item_signatures(std::string_view origin, const BatchItem& item, const SignedList* verified_list) {
  if (item.fields.operation == Operation::add_key) {
    const KeyCertificate certificate = decode_value<KeyAddition>(item.payload).certificate;
    verify_inner_signature(certificate.issuer_key,
                           encode_key_statement(origin, item.fields.member, certificate.grant),
                           certificate.signature, "the key's certificate");
  }
  if (!item.condition.approval) return;
  item.condition.approval->verify_request(item.fields);
  const SignedList& list = item.condition.approval->list;
  if (verified_list == nullptr || list != *verified_list)
    verify_inner_signature(list.public_key, list.encode_statement(origin), list.signature, "the approval");
}

void verify_batch_signature(std::string_view origin, const SignedBatch& batch) {
  const Bytes statement = encode_statement(origin, batch);
  SignatureCheck check{&batch.public_key, statement, &batch.signature};
  check_signatures({&check, 1});
  if (!check.is_valid) throw make_signature_error(origin, batch);
  if (batch.inner_signature_count > 0) verify_inner_signatures(origin, batch);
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
    try {
      if (!checks[index].is_valid) {
        errors[index] = make_signature_error(origin, *batches[index]);
      } else if (batches[index]->inner_signature_count > 0) {
        verify_inner_signatures(origin, *batches[index]);
      }
    } catch (const Error& error) {
      errors[index] = error;
    }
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
