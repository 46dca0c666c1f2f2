#include "client/certificate_cache.h"

#include <algorithm>

namespace lemark {
namespace {

// About one second of checkpoints.
constexpr size_t max_entry_count = 256;

}  // namespace

CertificateCache::SharedCertificate CertificateCache::verify_certificate(const Configuration& configuration,
                                                                         SharedCertificate certificate) {
  const std::shared_ptr<Entry> entry = find_or_insert_entry(certificate->checkpoint);
  const std::lock_guard lock(entry->mutex);
  if (!entry->certificate) {
    verify_commit_certificate(configuration, *certificate);
    entry->certificate = std::move(certificate);
  }
  return entry->certificate;
}

std::shared_ptr<CertificateCache::Entry> CertificateCache::find_or_insert_entry(
    const Checkpoint& checkpoint) {
  const std::lock_guard lock(mutex_);
  const auto match =
      std::ranges::find_if(entries_, [&](const auto& entry) { return entry->checkpoint == checkpoint; });
  if (match != entries_.end()) {
    entries_.splice(entries_.begin(), entries_, match);
  } else {
    if (entries_.size() == max_entry_count) entries_.pop_back();
    entries_.emplace_front(std::make_shared<Entry>())->checkpoint = checkpoint;
  }
  return entries_.front();
}

}  // namespace lemark
