#include "payments/message_summary.h"

#include "crypto/hash.h"
#include "io/checksum.h"

namespace lemark {
namespace {

ShortDigest compute_transaction_digest(std::string_view reference, const TransactionKeys& keys) {
  const std::array fingerprints = {keys.transaction_id_key, keys.value_key, keys.instruction_key};
  return compute_checksum(get_object_bytes(fingerprints), compute_checksum(to_byte_view(reference)));
}

ShortDigest compute_renumbered_digest(std::string_view reference, TransactionKeys keys) {
  keys.instruction_key = 0;
  return compute_transaction_digest(reference, keys);
}

// One key for each identifier that ISO 20022 requires to be unique, or 0 if the transaction lacks it.
std::array<ShortDigest, 2> compute_copy_keys(const TransactionKeys& keys) {
  const auto compute_key = [&keys](int64_t identifier_key) {
    const std::array fingerprints = {keys.value_key, identifier_key};
    return compute_checksum(get_object_bytes(fingerprints)) | 1;
  };
  return {keys.transaction_id_key != 0 ? compute_key(keys.transaction_id_key) : 0,
          keys.has_instruction_id ? compute_key(keys.instruction_key) : 0};
}

}  // namespace

void MessageSummary::add_transaction(std::string_view reference, const TransactionKeys& keys) {
  LEMARK_CHECK(digest_ == 0, "add_transaction follows finish_message");
  message_key_ = static_cast<ShortDigest>(keys.message_key);
  transaction_digests_.push_back(compute_transaction_digest(reference, keys));
  renumbered_digests_.push_back(compute_renumbered_digest(reference, keys));
  for (const Fingerprint& fingerprint : list_fingerprints(keys, false))
    repeated_keys_.push_back(fingerprint.value);
  for (const ShortDigest key : compute_copy_keys(keys)) {
    if (key != 0) repeated_keys_.push_back(key);
  }
}

void MessageSummary::finish_message() {
  std::ranges::sort(transaction_digests_);
  std::ranges::sort(renumbered_digests_);
  const Digest digest = compute_sha256({encode_fields(message_key_), get_object_bytes(transaction_digests_)});
  digest_ = ByteReader(digest).read_value<ShortDigest>() | 1;
  std::vector<ShortDigest> keys = std::exchange(repeated_keys_, {});
  std::ranges::sort(keys);
  for (size_t index = 1; index < keys.size(); ++index) {
    if (keys[index] == keys[index - 1] && (repeated_keys_.empty() || repeated_keys_.back() != keys[index]))
      repeated_keys_.push_back(keys[index]);
  }
}

PaymentIdentity MessageSummary::create_identity(const PaymentTransaction& transaction) const {
  LEMARK_CHECK(digest_ != 0, "create_identity precedes finish_message");
  PaymentIdentity identity{message_key_, digest_, transaction.is_flagged, true,
                           list_fingerprints(transaction.keys, transaction.is_flagged)};
  if (is_repeated(transaction.keys)) {
    identity.message_digest = compute_checksum(to_byte_view(transaction.reference), digest_) | 1;
    return identity;
  }
  identity.is_ambiguous = std::ranges::all_of(identity.fingerprints, [this](const Fingerprint& fingerprint) {
    return std::ranges::binary_search(repeated_keys_, fingerprint.value);
  });
  return identity;
}

bool MessageSummary::is_repeated(const TransactionKeys& keys) const {
  return !repeated_keys_.empty() && std::ranges::any_of(compute_copy_keys(keys), [this](ShortDigest key) {
    return std::ranges::binary_search(repeated_keys_, key);
  });
}

bool MessageSummary::contains_transaction(const PaymentTransaction& transaction) const {
  return std::ranges::binary_search(transaction_digests_,
                                    compute_transaction_digest(transaction.reference, transaction.keys));
}

bool MessageSummary::contains_renumbered_transaction(const PaymentTransaction& transaction) const {
  return std::ranges::binary_search(renumbered_digests_,
                                    compute_renumbered_digest(transaction.reference, transaction.keys));
}

}  // namespace lemark
