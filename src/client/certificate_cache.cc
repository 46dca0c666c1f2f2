#include "client/certificate_cache.h"

#include "crypto/known_keys.h"

namespace lemark {
namespace {

// An old receipt has its segment's certificate, so this covers about 500 million transfers, in 3 MB.
constexpr size_t max_entry_count = 4096;

}  // namespace

CertificateCache::CertificateCache() : entries_(max_entry_count) {}

CertificateCache::SharedCertificate CertificateCache::verify_certificate(const Configuration& configuration,
                                                                         SharedCertificate certificate) {
  const auto& [id, root, configuration_number] = certificate->checkpoint;
  const std::shared_ptr<Entry> entry =
      entries_.find_or_create({id, root, configuration_number}, 1, [] { return std::make_shared<Entry>(); });
  const std::lock_guard lock(entry->mutex);
  if (!entry->certificate) {
    for (const ReplicaRecord& replica : configuration.replicas) register_known_key(replica.public_key);
    verify_commit_certificate(configuration, *certificate);
    entry->certificate = std::move(certificate);
  }
  return entry->certificate;
}

}  // namespace lemark
