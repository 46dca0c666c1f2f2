#include "client/expiry_probe.h"

#include "client/replica_tracker.h"
#include "common/clock.h"
#include "crypto/random_text.h"

namespace lemark {
namespace {

constexpr Duration expiry_probe_interval = std::chrono::seconds(1);
// ExpiryGuard's errors have this text. They replace `expired` while that status is not final.
constexpr std::string_view early_expiry_text = "created_at precedes the duplicate window";

bool reports_expiry(const Result<StatusAnswer>& result) {
  if (const auto* error = std::get_if<Error>(&result))
    return std::string_view(error->what()).find(early_expiry_text) != std::string_view::npos;
  return std::get<StatusAnswer>(result).status == TransferStatus::expired;
}

}  // namespace

bool ExpiryProbe::is_candidate(Timestamp created_at) const {
  const Timestamp time = get_current_timestamp();
  const Duration window = connections_.get_duplicate_window();
  return created_at < time && std::cmp_greater(time - created_at, window.count());
}

void ExpiryProbe::start_probe(Timestamp created_at, TimePoint now) {
  if (now < next_probe_time_) return;
  next_probe_time_ = now + expiry_probe_interval;
  ClientContext& context = connections_.get_context();
  // A replica answers for an unused reference without a search of its history.
  StatusQuery query{.key = ReferenceKey{connections_.get_name(), generate_random_hex(16), created_at}};
  query.min_commit_index = context.get_commit_index();
  const ReplicaSet voters = context.get_tracker().get_voters();
  const auto missing_report_count = std::make_shared<int>(std::min(std::popcount(voters), 2));
  const auto handle_result = [this, created_at, missing_report_count](const Result<StatusAnswer>& result) {
    if (connections_.is_closed() || !reports_expiry(result) || --*missing_report_count != 0) return;
    next_probe_time_ = {};
    on_expired_(created_at);
  };
  for (ReplicaSet remaining = voters; remaining != 0; remaining &= remaining - 1) {
    connections_.start_call<StatusAnswer, v1::GetStatusResponse>(
        static_cast<ReplicaId>(std::countr_zero(remaining)), "Ledger/GetStatus", to_proto(query),
        now + connections_.get_options().timeout, handle_result);
  }
}

}  // namespace lemark
