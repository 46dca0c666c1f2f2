#pragma once

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "ledger/account_table.h"

namespace lemark {

// The movements of the latest committed frames. Two replicas rarely read a busy account at the same commit
// index, so one of them derives the balance at the other's index by reverting these.
class RecentMovements {
 public:
  static constexpr uint64_t max_entry_count = uint64_t{1} << 19;
  static constexpr size_t max_frame_count = 4096;

  // The frame has the entries after `previous_index`, through `last_index`.
  void add_frame(LogIndex previous_index, LogIndex last_index, std::span<const Movement> movements) {
    if (!frames_.empty() && frames_.back().last_index != previous_index) frames_.clear();
    frames_.push_back({previous_index, last_index, {movements.begin(), movements.end()}});
    while (!frames_.empty() && (frames_.size() > max_frame_count ||
                                last_index - frames_.front().previous_index > max_entry_count))
      frames_.pop_front();
  }

  // `balance` is that of `account` at `commit_index`. Returns nothing unless a recent frame ends at `index`.
  std::optional<AccountBalance> find_balance(AccountId account, AccountBalance balance, LogIndex commit_index,
                                             LogIndex index) const {
    for (auto frame = frames_.rbegin(); commit_index > index; ++frame) {
      if (frame == frames_.rend() || frame->last_index != commit_index) return std::nullopt;
      for (const Movement& movement : frame->movements) {
        if (movement.debtor == account) balance.add_difference(movement.amount_minor, -1);
        if (movement.creditor == account) balance.add_difference(-movement.amount_minor, -1);
      }
      commit_index = frame->previous_index;
    }
    return commit_index == index ? std::optional(balance) : std::nullopt;
  }

 private:
  struct FrameMovements {
    LogIndex previous_index = 0;
    LogIndex last_index = 0;
    std::vector<Movement> movements;
  };

  std::deque<FrameMovements> frames_;  // Consecutive.
};

}  // namespace lemark
