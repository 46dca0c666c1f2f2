#include "service/window_history.h"

#include "common/codec.h"
#include "receipt/receipt.h"

namespace lemark {
namespace {

// The previous window lasts from the governance entry until the configuration entry, which no link dates.
constexpr Timestamp max_activation_delay = Duration(std::chrono::minutes(1)).count();

Timestamp compute_window_start(Timestamp time, Timestamp length) { return time - std::min(time, length); }

}  // namespace

void WindowHistory::update_from(const ConfigurationHistory& history) {
  for (uint64_t number = changes_.size(); number <= history.get_latest().number; ++number) {
    const std::chrono::seconds window(history.find_configuration(number)->duplicate_window_seconds);
    Change change{.window_length = static_cast<Timestamp>(Duration(window).count())};
    if (const Checkpoint* resumed = number > 0 ? history.find_resume_checkpoint(number - 1) : nullptr) {
      change.index = resumed->id.index;
    } else if (number > 0) {
      const VerifiedReceipt link = verify_receipt(history, history.get_link(number));
      const Leaf leaf = parse_leaf(link.leaf);
      const Proposal proposal = decode_value<SignedProposal>(std::get<ByteView>(leaf.body)).proposal;
      change.index = leaf.id.index;
      change.ledger_time = leaf.ledger_time;
      if (const auto* reset = std::get_if<TimeReset>(&proposal.recovery)) change.reset_time = reset->time;
    }
    max_length_ = std::max(max_length_, change.window_length);
    changes_.push_back(change);
  }
}

bool WindowHistory::is_conflicting_use(const Leaf& use, Timestamp created_at) const {
  Timestamp length = changes_.front().window_length;
  Timestamp horizon = 0;  // At least the ledger's.
  for (const Change& change : std::span(changes_).subspan(1)) {
    if (change.index > use.id.index) break;
    if (change.window_length > length || change.reset_time) {
      const Timestamp start_time = change.ledger_time.value_or(use.ledger_time);
      const Timestamp end_time = std::clamp(use.ledger_time, start_time, start_time + max_activation_delay);
      horizon = std::max(horizon, compute_window_start(end_time, length));
    }
    horizon = std::min(horizon, change.reset_time.value_or(horizon));
    length = change.window_length;
  }
  return created_at >= std::max(horizon, compute_window_start(use.ledger_time, length)) &&
         created_at <= std::get<TransferBody>(use.body).fields.created_at + length;
}

}  // namespace lemark
