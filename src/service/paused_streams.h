#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <vector>

#include "service/admission_controller.h"

namespace lemark {

// The client streams of one thread that the AdmissionController has paused. Those of one member resume in the
// order of their pauses.
class PausedStreams {
 public:
  // While a stream is paused, the thread calls try_resume_stream at this interval.
  static constexpr Duration poll_interval = std::chrono::milliseconds(1);

  explicit PausedStreams(AdmissionController& controller) : controller_(controller) {}

  bool empty() const { return accounts_.empty(); }

  void add_stream(const AdmissionController::Account& account, std::function<void()> resume_stream) {
    const auto index = static_cast<size_t>(std::ranges::find(accounts_, &account) - accounts_.begin());
    if (index == accounts_.size()) {
      accounts_.push_back(&account);
      callbacks_.emplace_back();
    }
    callbacks_[index].push_back(std::move(resume_stream));
  }

  // The caller must read the requests of the resumed stream before it calls this again.
  bool try_resume_stream(Duration now) {
    const std::optional<size_t> index = empty() ? std::nullopt : controller_.select_account(accounts_, now);
    if (!index) return false;
    const std::function<void()> resume_stream = std::move(callbacks_[*index].front());
    callbacks_[*index].pop_front();
    if (callbacks_[*index].empty()) {
      std::swap(accounts_[*index], accounts_.back());
      std::swap(callbacks_[*index], callbacks_.back());
      accounts_.pop_back();
      callbacks_.pop_back();
    }
    resume_stream();
    return true;
  }

 private:
  AdmissionController& controller_;
  std::vector<const AdmissionController::Account*> accounts_;
  std::vector<std::deque<std::function<void()>>> callbacks_;  // Of the account with the same index.
};

}  // namespace lemark
