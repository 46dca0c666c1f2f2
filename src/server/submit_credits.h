#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>

#include "common/types.h"

namespace lemark {

// Credits are bytes. A request is charged this much for its signature, on top of its size.
constexpr size_t signature_credit_bytes = 4096;
// And this much for each transfer after the first, once it is parsed.
constexpr size_t transfer_credit_bytes = 512;

// Decides which member's requests are verified, which wait, and which are refused. Thread-safe; concurrent
// callers can exceed a limit by one request each.
//
// A request holds its credit until it commits, so a limit divided by the commit latency bounds the rate. The
// limits therefore grow by the time that slow disks add to that latency.
class SubmitCredits {
 public:
  // One member's requests.
  struct Account {
    std::atomic<size_t> waiting_bytes = 0;   // Not yet decompressed, parsed or verified.
    std::atomic<size_t> admitted_bytes = 0;  // From then until the final response, decompressed.
  };

  static constexpr size_t max_waiting_bytes = size_t{16} << 20;
  // Beyond this total, only the members below an equal share of it may add a waiting request.
  static constexpr size_t shared_waiting_bytes = size_t{256} << 20;
  // Beyond this total, only the members below an equal share of it are admitted.
  static constexpr size_t shared_bytes = size_t{64} << 20;
  // Each such part of StorageStatus::get_sync_allowance adds the limits once more.
  static constexpr Duration scale_interval = std::chrono::milliseconds(250);
  // It bounds the memory while the disks hang.
  static constexpr size_t max_scale = 6;

  explicit SubmitCredits(size_t max_member_bytes) : max_member_bytes_(max_member_bytes) {}

  void set_sync_allowance(Duration allowance) {
    const size_t scale = std::min<size_t>(1 + allowance / scale_interval, max_scale);
    if (scale != scale_.load(std::memory_order_relaxed)) scale_ = scale;
  }

  bool try_add_waiting_bytes(Account& account, size_t byte_count, size_t member_count) {
    const size_t share_bytes =
        total_waiting_bytes_ < shared_waiting_bytes ? max_waiting_bytes : shared_waiting_bytes / member_count;
    if (account.waiting_bytes >= std::min(max_waiting_bytes, share_bytes)) return false;
    account.waiting_bytes += byte_count;
    total_waiting_bytes_ += byte_count;
    return true;
  }

  void remove_waiting_bytes(Account& account, size_t byte_count) {
    account.waiting_bytes -= byte_count;
    total_waiting_bytes_ -= byte_count;
  }

  bool try_acquire_credit(Account& account, size_t byte_count, size_t member_count) {
    const size_t scale = scale_.load(std::memory_order_relaxed);
    const size_t share_bytes =
        total_bytes_ / scale < shared_bytes ? shared_bytes : shared_bytes / member_count;
    if (account.admitted_bytes / scale >= std::min(max_member_bytes_, share_bytes)) return false;
    acquire_credit(account, byte_count);
    return true;
  }

  void acquire_credit(Account& account, size_t byte_count) {
    account.admitted_bytes += byte_count;
    total_bytes_ += byte_count;
  }

  void release_credit(Account& account, size_t byte_count) {
    account.admitted_bytes -= byte_count;
    total_bytes_ -= byte_count;
  }

 private:
  const size_t max_member_bytes_;
  std::atomic<size_t> scale_ = 1;
  std::atomic<size_t> total_bytes_ = 0;
  std::atomic<size_t> total_waiting_bytes_ = 0;
};

}  // namespace lemark
