#include "ledger/permanent_keys.h"

#include <fmt/compile.h>

#include "api/reference.h"
#include "common/codec.h"

namespace lemark {

PermanentKey compute_permanent_reference_key(std::string_view member, std::string_view reference) {
  if (is_normalized_reference(reference)) return to_permanent_key(compute_identity_key(member, reference));
  return to_permanent_key(compute_identity_key(member, normalize_reference(reference)));
}

PermanentKey compute_permanent_message_key(std::string_view member, ShortDigest message_key) {
  std::array<char, max_reference_bytes> reference{};
  const char* end = fmt::format_to(reference.data(), FMT_COMPILE("lemark-message/{:016x}/0"), message_key);
  return to_permanent_key(compute_identity_key(member, {reference.data(), end}));
}

PermanentKey compute_flag_key(std::string_view member, const Fingerprint& fingerprint) {
  FixedBuffer<2 + sizeof(ShortDigest)> prefix;
  BasicByteWriter(prefix).write_fields('F', '1', fingerprint.value);
  const Digest digest = compute_sha256({prefix.get_view(), to_byte_view(member)});
  const auto key = ByteReader(digest).read_value<PermanentKey>();
  return {key.high, (key.low & ~1U) | (fingerprint.is_weak ? 1U : 0U)};
}

}  // namespace lemark
