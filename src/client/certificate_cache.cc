#include "client/certificate_cache.h"

#include "crypto/known_keys.h"

namespace lemark {
namespace {

// An old receipt has its segment's certificate, so this covers about 500 million transfers, in 3 MB. It is
// prime, so that the indexes of equal segments spread over all slots.
constexpr size_t certificate_slot_count = 4093;

}  // namespace

CertificateCache::CertificateCache() : slots_(certificate_slot_count) {}

CertificateCache::SharedCertificate CertificateCache::verify_certificate(const Configuration& configuration,
                                                                         SharedCertificate certificate) {
  Slot& slot = slots_[certificate->checkpoint.id.index % slots_.size()];
  const std::lock_guard lock(slot.mutex);
  if (!slot.certificate || slot.certificate->checkpoint != certificate->checkpoint) {
    for (const ReplicaRecord& replica : configuration.replicas) register_known_key(replica.public_key);
    verify_commit_certificate(configuration, *certificate);
    slot.certificate = std::move(certificate);
  }
  return slot.certificate;
}

}  // namespace lemark
