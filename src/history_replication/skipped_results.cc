#include "history_replication/skipped_results.h"

#include "common/codec.h"
#include "receipt/receipt.h"

namespace lemark {
namespace {

// The retention horizon of any frame is between these distances behind its ledger time.
struct HorizonBounds {
  Timestamp min_age = UINT64_MAX;
  Timestamp max_age = 0;
};

// A disaster recovery or a reset lowers ledger time.
bool may_lower_time(const ConfigurationHistory& configurations, uint64_t number) {
  if (configurations.find_resume_checkpoint(number - 1) != nullptr) return true;
  const VerifiedReceipt link = verify_receipt(configurations, configurations.get_link(number));
  const auto signed_proposal = decode_value<SignedProposal>(std::get<ByteView>(parse_leaf(link.leaf).body));
  return std::holds_alternative<TimeReset>(signed_proposal.proposal.recovery);
}

HorizonBounds compute_horizon_bounds(const ConfigurationHistory& configurations) {
  HorizonBounds bounds;
  for (const Configuration* configuration : configurations.list_configurations()) {
    const Timestamp length = Duration(std::chrono::seconds(configuration->duplicate_window_seconds)).count();
    const bool is_time_lowered = bounds.min_age > 0 && configuration->number > 0 &&
                                 may_lower_time(configurations, configuration->number);
    bounds = {is_time_lowered ? 0 : std::min(bounds.min_age, length), std::max(bounds.max_age, length)};
  }
  return bounds;
}

}  // namespace

RetryClaims::RetryClaims(std::span<const SharedFrame> frames, const ConfigurationHistory& configurations) {
  const HorizonBounds bounds = compute_horizon_bounds(configurations);
  for (const SharedFrame& frame : frames) {
    const std::vector<TransferResult> results = decode_results(frame->results.get_view());
    const Timestamp time = frame->header.ledger_time;
    auto result = results.begin();
    for (const SharedBatch& batch : decompress_batches(frame->batches)) {
      for (size_t offset = 0; offset < batch->items.size() && result != results.end(); ++offset, ++result) {
        const Timestamp age = time - std::min(time, batch->items[offset].fields.created_at);
        const bool is_retry = result->disposition == Disposition::retry;
        // A check_time after the frame's time has expired too.
        // A batch of version 4 has the same result until that version is active.
        const bool is_check_current = batch->get_version() < format_version_4 && batch->check_time <= time &&
                                      time - batch->check_time.value_or(time) < bounds.min_age;
        if ((is_retry && age > bounds.max_age) ||
            (result->disposition == Disposition::too_old && age < bounds.min_age) ||
            (result->disposition == Disposition::check_expired && is_check_current)) {
          throw_error(ErrorCode::bad_signature,
                      "the frame at index {} states a result that the duplicate window contradicts",
                      frame->header.first_index);
        }
        if (is_retry) claims_.emplace(result->result.detail, Claim{batch, offset});
      }
    }
  }
}

std::optional<LogIndex> RetryClaims::find_first_index() const {
  return claims_.empty() ? std::nullopt : std::optional(claims_.begin()->first);
}

void RetryClaims::check_originals(std::span<const SharedFrame> frames) {
  for (const SharedFrame& frame : frames) {
    const LogIndex first_index = frame->header.first_index;
    auto entry = claims_.lower_bound(first_index);
    if (entry == claims_.end() || entry->first > frame->header.get_last_id().index) continue;
    const LeafList leaves = build_frame_leaves(*frame);
    for (; entry != claims_.end() && entry->first - first_index < leaves.size();
         entry = claims_.erase(entry)) {
      const Leaf leaf = parse_leaf(leaves.get_leaf(entry->first - first_index));
      const auto* original = std::get_if<TransferBody>(&leaf.body);
      const auto& [batch, offset] = entry->second;
      if (original == nullptr || batch->items[offset].fields != original->fields)
        throw_error(ErrorCode::bad_signature, "entry {} is not the transfer that a retry names",
                    entry->first);
    }
  }
}

}  // namespace lemark
