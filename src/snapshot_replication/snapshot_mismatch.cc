#include "snapshot_replication/snapshot_mismatch.h"

#include <spdlog/spdlog.h>

#include "common/memory_corruption.h"

namespace lemark {
namespace {

// In election timeouts. A ForkMonitor compares one certificate of each peer per election timeout.
constexpr int fork_proof_timeout = 3;

}  // namespace

void SnapshotMismatch::report_mismatch(LogIndex index, SharedCertificate certificate) {
  if (certificate_) return;
  index_ = index;
  certificate_ = std::move(certificate);
  deadline_ = runtime_.get_time() + runtime_.options.election_timeout * fork_proof_timeout;
  runtime_.environment.increment_counter("snapshot_mismatch");
  spdlog::warn("the snapshot at index {} differs from the majority's; checking for a fork", index);
}

void SnapshotMismatch::handle_tick() {
  if (!certificate_ || runtime_.status.fork.has_proof) return;
  const Duration now = runtime_.get_time();
  if (now >= deadline_) {
    throw MemoryCorruption(
        fmt::format("this replica's state at index {} differs from the majority's snapshot, and no peer has "
                    "proved a fork",
                    index_));
  }
  if (now < next_notice_time_) return;
  next_notice_time_ = now + runtime_.options.heartbeat_interval;
  messenger_.broadcast_message(CertificateNotice{*certificate_});
}

}  // namespace lemark
