#pragma once

#include <memory>
#include <mutex>

#include "common/lru_cache.h"
#include "receipt/checkpoint.h"

namespace lemark {

// The most recently verified commit certificates. Thread-safe.
class CertificateCache {
 public:
  using SharedCertificate = std::shared_ptr<const CommitCertificate>;

  CertificateCache();

  // Returns a verified certificate of the same checkpoint: a cached one, or else `certificate`.
  // Concurrent calls for one checkpoint verify once. Throws Error(bad_signature).
  SharedCertificate verify_certificate(const Configuration& configuration, SharedCertificate certificate);

 private:
  struct Entry {
    std::mutex mutex;
    SharedCertificate certificate;  // Null until one verifies.
  };

  LruCache<std::tuple<EntryId, Digest, uint64_t>, Entry> entries_;  // By every field of the checkpoint.
};

}  // namespace lemark
