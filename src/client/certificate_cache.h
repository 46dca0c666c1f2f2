#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "receipt/checkpoint.h"

namespace lemark {

// Recently verified commit certificates. It is direct-mapped, because most lookups are of a new certificate,
// for which a search and an eviction would be a large part of the cost. Thread-safe.
class CertificateCache {
 public:
  using SharedCertificate = std::shared_ptr<const CommitCertificate>;

  CertificateCache();

  // Returns a verified certificate of the same checkpoint: a cached one, or else `certificate`.
  // Concurrent calls for one checkpoint verify once. Throws Error(bad_signature).
  SharedCertificate verify_certificate(const Configuration& configuration, SharedCertificate certificate);

 private:
  struct Slot {
    std::mutex mutex;
    SharedCertificate certificate;  // Verified, or null.
  };

  std::vector<Slot> slots_;
};

}  // namespace lemark
