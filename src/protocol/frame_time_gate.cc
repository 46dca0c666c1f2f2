#include "protocol/frame_time_gate.h"

namespace lemark {

bool FrameTimeGate::try_admit_frame(const SharedFrame& frame) {
  const LedgerTime& time = ledger_.get_time_state();
  const Timestamp frame_time = frame->header.ledger_time;
  const Timestamp wall_time = runtime_.environment.get_wall_time();
  const Duration now = runtime_.environment.get_monotonic_time();
  if (frame_time <= time.ledger_time) return true;

  const auto is_early = [&] { return frame_time > ledger_clock_.get_max_frame_time(wall_time, now); };
  if (is_early() && verified_frame_.lock() != frame) {
    verified_frame_ = frame;
    ledger_clock_.observe_signed_time(clock_readings_.verify_readings(*frame), now);
  }
  return !is_early() && pacer_.try_take_tokens(time, frame_time, now);
}

}  // namespace lemark
