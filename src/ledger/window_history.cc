#include "ledger/window_history.h"

#include "common/codec.h"
#include "receipt/receipt.h"

namespace lemark {
namespace {

Timestamp subtract_window(Timestamp time, Timestamp length) { return time - std::min(time, length); }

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
  Timestamp horizon = 0;
  for (const Change& change : std::span(changes_).subspan(1)) {
    if (change.index > use.id.index) break;
    const Timestamp earlier_horizon = horizon;
    if (change.window_length > length || change.reset_time)
      horizon = std::max(horizon, subtract_window(change.ledger_time.value_or(use.ledger_time), length));
    const ChangeTimes times = change.times.value_or(ChangeTimes{});
    if (change.reset_time && (times.has_version_5 || !change.times)) {
      // An upper bound of the final horizon, which is exact unless the window has grown during a jump.
      // Without `times`, it is a lower bound for every version.
      horizon = std::min(horizon, std::max(subtract_window(times.next_time, length),
                                           std::min(earlier_horizon, times.next_time)));
    } else if (change.reset_time) {
      horizon = std::min(horizon, std::max(*change.reset_time, times.next_time));
    }
    horizon = std::max(horizon, subtract_window(times.last_pending_time, length));
    length = change.window_length;
  }
  return created_at >= std::max(horizon, subtract_window(use.ledger_time, length)) &&
         created_at <= std::get<TransferBody>(use.body).fields.created_at + length;
}

std::optional<LogIndex> WindowHistory::find_undated_change(const Leaf& use, Timestamp created_at) const {
  // A last_pending_time can only raise the horizon.
  if (!is_conflicting_use(use, created_at)) return std::nullopt;
  std::optional<LogIndex> index;
  Timestamp max_horizon = 0;  // That the undated changes can have left at `use`.
  for (size_t number = 1; number < changes_.size() && changes_[number].index <= use.id.index; ++number) {
    const Change& change = changes_[number];
    const Timestamp previous_length = changes_[number - 1].window_length;
    if (change.window_length > previous_length && change.ledger_time && !change.times) {
      index = change.index;
      max_horizon = std::max(max_horizon, subtract_window(use.ledger_time, previous_length));
    }
    if (change.reset_time && (index || !change.times)) {
      if (!change.times) index = change.index;
      max_horizon = max_timestamp;
    }
  }
  return created_at < max_horizon ? index : std::nullopt;
}

void WindowHistory::set_change_times(LogIndex governance_index, ChangeTimes times) {
  for (Change& change : changes_) {
    if (change.index == governance_index) change.times = times;
  }
}

}  // namespace lemark
