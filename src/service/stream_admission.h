#pragma once

#include <deque>
#include <functional>

#include "api/requests.h"
#include "receipt/payment_identity.h"
#include "service/admission_controller.h"

namespace lemark {

// True if, after `update`, the successors that the client has already signed are probably out of order.
bool leaves_stream_gap(const SubmitUpdate& update);

// Applies the AdmissionController to one Submit stream, before any signature is checked.
//
// One refusal makes the client sign and send all later batches of its signed order again. So a stream is
// admitted whole or not at all: it is paused, and then gets a turn for everything that has arrived meanwhile.
// Only requests that have waited too long are refused. Their successors are out of order, and the turn lasts
// until the client has sent those again. Of the requests without a position, the oldest are admitted.
class StreamAdmission {
 public:
  // A refusable request without a timeout is refused after this wait.
  static constexpr Duration max_pause_duration = std::chrono::milliseconds(300);
  // For the client to sign its batches again.
  static constexpr Duration max_turn_duration = std::chrono::seconds(1);
  // The oldest batch of a backlog is always about to time out, and would invalidate all the others. So in a
  // turn, a batch with a position is not abandoned for this long.
  static constexpr Duration min_turn_timeout = std::chrono::milliseconds(500);

  struct Request {
    Duration arrival_time{};
    Duration deadline = Duration::max();  // The request is then abandoned.
    // Otherwise the request waits however long the pause lasts.
    bool is_refusable = true;
    // Returns the unverified position. It is called only during and after a refusal or a pause.
    std::function<std::optional<StreamPosition>()> find_position;
    // Returns the time since its transfers were first submitted.
    std::function<Duration()> get_age;
  };
  enum class Decision : uint8_t { admitted, overloaded, out_of_order };

  StreamAdmission(AdmissionController& controller, const AdmissionController::Account& account)
      : controller_(controller), account_(account) {}

  // Returns Request::deadline. A batch that left a backlog just before its timeout would be answered too
  // late.
  static Duration compute_deadline(Duration arrival_time, std::optional<Duration> timeout);

  // May extend `request.deadline`.
  Decision decide_request(Request& request, Duration now);
  // For an admitted request that another limit has refused.
  void record_refusal(const Request& request);
  // Call it before each message. If it returns true, add the stream to PausedStreams.
  bool try_pause_stream(Duration arrival_time, Duration now);
  void start_turn(Duration now);
  bool is_paused() const { return is_paused_; }

  // For every answer of the stream. The replica can still drop an admitted batch.
  void record_update(const SubmitUpdate& update, Duration now);
  // See Submission::checks_predecessor.
  bool checks_predecessors(Duration now) const { return now < predecessor_check_deadline_; }

 private:
  // The sequences of one signed stream that were refused, and not admitted since.
  struct RefusedRange {
    uint64_t stream_id = 0;
    uint64_t first_sequence = 0;
    uint64_t last_sequence = 0;
  };

  // Returns true if a request without a position is among the oldest, and its member's queue has space.
  bool select_by_age(const Request& request);
  bool follows_refusal(const std::optional<StreamPosition>& position) const;
  void record_admission(const std::optional<StreamPosition>& position);

  AdmissionController& controller_;
  const AdmissionController::Account& account_;
  bool is_paused_ = false;
  bool is_turn_unused_ = false;
  Duration turn_start_time_ = Duration::min();
  // One for each request of this turn that was out of order, until another request takes it.
  std::deque<AdmissionController::Reservation> reservations_;
  std::optional<RefusedRange> refused_range_;
  Duration predecessor_check_deadline_{};

  // Of the requests without a position. It adapts so that the member's queue exceeds the limit half of the
  // time.
  double oldest_fraction_ = 1;
  Duration fraction_update_time_{};
  std::array<Duration, 64> recent_ages_{};
  size_t age_count_ = 0;
};

}  // namespace lemark
