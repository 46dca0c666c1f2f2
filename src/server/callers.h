#pragma once

// Who a client is, what it may read, and how much of the replica it may use.

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "api/requests.h"
#include "http2/quota.h"
#include "server/submit_credits.h"
#include "server/worker_pool.h"
#include "service/admission_controller.h"
#include "startup/server_config.h"

namespace lemark {

enum class CallerRole : uint8_t { member, auditor, operator_role, governor, validator, replica };

// How many calls a request counts as, toward the limits on active calls and on the call rate.
constexpr size_t get_call_weight(size_t request_bytes) { return 1 + request_bytes / (size_t{16} << 10); }

// One party's use of this replica, over all of its connections and keys.
struct CallerUsage {
  // With the default call rate, a member of 30,000 transfers per second can poll each of them at one replica.
  static constexpr uint64_t polls_per_member_call = 3;
  static constexpr uint64_t refusals_per_second = 60'000;

  CallerUsage(uint64_t calls_per_second, uint64_t member_calls_per_second)
      : rate_limiter(calls_per_second),
        poll_limiter(std::max(calls_per_second, polls_per_member_call * member_calls_per_second)) {}

  http2::Quota quota{http2::QuotaLimits()};
  SubmitCredits::Account submit_account;
  AdmissionController::Account admission_account;
  // Of admitted credit, which bounds the CPU time of decompression, hashing and verification.
  http2::RateLimiter work_limiter{quota.limits.max_input_bytes_per_second};
  std::atomic<size_t> stream_count = 0;
  std::atomic<size_t> feed_stream_count = 0;
  std::atomic<uint8_t> next_stream_number = 0;
  std::atomic<size_t> active_call_count = 0;
  std::atomic<size_t> pending_response_bytes = 0;  // See ResponseCharge.
  // A member's polls and refused batches multiply when writes are slow. They have limiters of their own, so
  // that they delay none of its other calls.
  http2::RateLimiter rate_limiter;
  http2::RateLimiter poll_limiter;
  http2::RateLimiter refusal_limiter{refusals_per_second};
  WorkerPool::FairShare worker_share;
};

struct Caller {
  std::string name;
  CallerRole role = CallerRole::member;
  PublicKey public_key{};
  bool is_suspended = false;
  std::shared_ptr<CallerUsage> usage;

  // Each throws Error(permission_denied) unless the caller is allowed.
  void require_role(CallerRole expected_role) const;
  void require_active_member() const;
  void require_account_access(std::string_view account_name) const;
  void require_status_access(const StatusQuery& query) const;
  // An answer about a transfer reaches only an auditor, the submitter and the owners of its accounts.
  void require_answer_access(const StatusQuery& query, const StatusAnswer& answer) const;
  // True for an auditor, and for the member `member_name`.
  bool can_read_member(std::string_view member_name) const;
};
using SharedCaller = std::shared_ptr<const Caller>;

// The parties of the current configuration, by key. Thread-safe.
class CallerRegistry {
 public:
  explicit CallerRegistry(const CallerLimits& limits) : limits_(limits) {}

  void apply_configuration(const Configuration& configuration);
  // Their members have reported `keys` as stolen. Each remains a caller, for the calls that any party may
  // make.
  void set_frozen_keys(std::vector<PublicKey> keys);
  // Throws Error(permission_denied) if no party has `key`. If the key is unknown or suspended, but the client
  // knows a later configuration than this replica, throws Error(unavailable) instead.
  SharedCaller get_caller(const std::optional<PublicKey>& key,
                          uint64_t client_configuration_number = 0) const;
  // Throws Error(permission_denied) unless the key of `caller` is still that party's, and is not frozen.
  // Every confidential answer must pass this check.
  void require_current_caller(const Caller& caller) const;
  bool has_member(const std::string& name) const;
  uint64_t get_configuration_number() const { return configuration_number_; }
  // Returns null if no party has `key`.
  std::shared_ptr<http2::Quota> find_quota(const PublicKey& key) const;
  size_t get_member_count() const { return member_count_; }

 private:
  void add_caller(Caller caller);

  const CallerLimits limits_;
  std::atomic<size_t> member_count_ = 1;
  mutable std::mutex mutex_;
  std::atomic<uint64_t> configuration_number_ = 0;
  std::map<PublicKey, SharedCaller> callers_;
  std::set<std::string> member_names_;
  std::vector<PublicKey> frozen_keys_;
  std::map<std::pair<CallerRole, std::string>, std::shared_ptr<CallerUsage>> usages_;
};

}  // namespace lemark
