#include "payments/message_summary.h"

#include "crypto/hash.h"
#include "io/checksum.h"

namespace lemark {
namespace {

ShortDigest compute_transaction_digest(std::string_view reference, const TransactionKeys& keys) {
  const std::array fingerprints = {keys.transaction_id_key, keys.value_key, keys.instruction_key};
  return compute_checksum(get_object_bytes(fingerprints), compute_checksum(to_byte_view(reference)));
}

}  // namespace

void MessageSummary::add_transaction(std::string_view reference, const TransactionKeys& keys) {
  LEMARK_CHECK(digest_ == 0, "add_transaction follows finish_message");
  message_key_ = static_cast<ShortDigest>(keys.message_key);
  transaction_digests_.push_back(compute_transaction_digest(reference, keys));
  for (const Fingerprint& fingerprint : list_fingerprints(keys, false))
    fingerprints_.push_back(fingerprint.value);
}

void MessageSummary::finish_message() {
  std::ranges::sort(transaction_digests_);
  const Digest digest = compute_sha256({encode_fields(message_key_), get_object_bytes(transaction_digests_)});
  digest_ = ByteReader(digest).read_value<ShortDigest>() | 1;
  std::ranges::sort(fingerprints_);
  std::vector<ShortDigest> repeated_values;
  for (size_t index = 1; index < fingerprints_.size(); ++index) {
    const ShortDigest value = fingerprints_[index];
    if (value == fingerprints_[index - 1] && (repeated_values.empty() || repeated_values.back() != value))
      repeated_values.push_back(value);
  }
  fingerprints_ = std::move(repeated_values);
}

PaymentIdentity MessageSummary::create_identity(const TransactionKeys& keys, bool is_flagged) const {
  LEMARK_CHECK(digest_ != 0, "create_identity precedes finish_message");
  return {message_key_, digest_, is_flagged, is_ambiguous(keys), list_fingerprints(keys, is_flagged)};
}

bool MessageSummary::is_ambiguous(const TransactionKeys& keys) const {
  return std::ranges::all_of(list_fingerprints(keys, false), [this](const Fingerprint& fingerprint) {
    return std::ranges::binary_search(fingerprints_, fingerprint.value);
  });
}

bool MessageSummary::contains_transaction(std::string_view reference, const TransactionKeys& keys) const {
  return std::ranges::binary_search(transaction_digests_, compute_transaction_digest(reference, keys));
}

}  // namespace lemark
