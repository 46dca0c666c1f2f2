#include "service/reference_list_limiter.h"

#include "api/reference.h"
#include "ledger/payment_hold.h"

namespace lemark {
namespace {

size_t count_listed_references(const SignedBatch& batch) {
  size_t line_count = 0;
  for (const BatchItem& item : batch.items) {
    if (item.payload.empty() ||
        !normalize_reference(item.fields.reference).starts_with(reference_list_prefix))
      continue;
    line_count += std::ranges::count(item.payload, '\n') + (item.payload.back() == '\n' ? 0 : 1);
  }
  return line_count;
}

}  // namespace

std::optional<Error> ReferenceListLimiter::charge_batch(const SignedBatch& batch, Duration now) {
  const size_t count = batch.may_have_reference_list ? count_listed_references(batch) : 0;
  if (count == 0) return std::nullopt;
  if (count > max_batch_listed_reference_count) {
    return Error(ErrorCode::invalid_argument,
                 fmt::format("the reference lists of the batch have {} lines, the limit is {}", count,
                             max_batch_listed_reference_count));
  }
  // The tolerance admits all batches of one call of `reconcile` together.
  constexpr Duration tolerance = std::chrono::seconds(1);
  Duration& next_time = next_list_times_[std::string(batch.member)];
  if (next_time > now + tolerance) {
    return Error(ErrorCode::overloaded, fmt::format("{} has listed over {} references per second",
                                                    batch.member, max_listed_references_per_second));
  }
  next_time = std::max(next_time, now) +
              Duration(count * Duration(std::chrono::seconds(1)).count() / max_listed_references_per_second);
  return std::nullopt;
}

}  // namespace lemark
