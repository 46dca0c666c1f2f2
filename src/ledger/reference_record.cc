#include "ledger/reference_record.h"

#include <cstring>

#include "common/codec.h"

namespace lemark {
namespace {

uint64_t get_digest_word(const Digest& digest, size_t word_index) {
  uint64_t word = 0;
  std::memcpy(&word, &digest[word_index * sizeof word], sizeof word);
  return word;
}

RecordKey to_record_key(const Digest& digest) {
  return {get_digest_word(digest, 0), get_digest_word(digest, 1)};
}

}  // namespace

RecordKey compute_identity_key(std::string_view member, std::string_view reference) {
  // The tag is short so that a typical identity fits one SHA-256 block. It differs from the first
  // byte (0) of a transfer digest's input, which separates identity keys from conflict keys.
  const std::array<uint8_t, 3> prefix = {'R', '1', static_cast<uint8_t>(member.size())};
  return to_record_key(compute_sha256({prefix, to_byte_view(member), to_byte_view(reference)}));
}

RecordKey get_conflict_key(const Digest& transfer_digest) { return to_record_key(transfer_digest); }

RecordKey compute_conflict_key(const RecordKey& identity_key, uint64_t content_tag) {
  return to_record_key(
      compute_sha256({encode_fields('C', '1', identity_key.high, identity_key.low, content_tag)}));
}

}  // namespace lemark
