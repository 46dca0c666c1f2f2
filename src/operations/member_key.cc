#include "operations/member_key.h"

#include "common/codec.h"

namespace lemark {

KeyCertificate MemberKey::decode_certificate() const {
  return ByteReader(certificate).read_value<KeyCertificate>();
}

RecordKey compute_key_id(const PublicKey& public_key) {
  return get_payment_key(compute_sha256({public_key}));
}

}  // namespace lemark
