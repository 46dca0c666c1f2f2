#pragma once

#include <list>
#include <memory>
#include <mutex>

#include "receipt/checkpoint.h"

namespace lemark {

// The most recently verified commit certificates. Thread-safe.
class CertificateCache {
 public:
  using SharedCertificate = std::shared_ptr<const CommitCertificate>;

  // Returns a verified certificate of the same checkpoint: a cached one, or else `certificate`.
  // Concurrent calls for one checkpoint verify once. Throws Error(bad_signature).
  SharedCertificate verify_certificate(const Configuration& configuration, SharedCertificate certificate);

 private:
  struct Entry {
    Checkpoint checkpoint;
    std::mutex mutex;
    SharedCertificate certificate;  // Null until one verifies.
  };

  std::shared_ptr<Entry> find_or_insert_entry(const Checkpoint& checkpoint);

  std::mutex mutex_;
  std::list<std::shared_ptr<Entry>> entries_;  // Most recently used first.
};

}  // namespace lemark
