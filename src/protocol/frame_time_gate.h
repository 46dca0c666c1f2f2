#pragma once

#include "protocol/clock_readings.h"
#include "protocol/confirmation_pacer.h"
#include "protocol/ledger_clock.h"

namespace lemark {

// Holds back an uncertified frame until its time is plausible, so that a leader alone cannot move ledger
// time.
class FrameTimeGate {
 public:
  FrameTimeGate(Runtime& runtime, const Ledger& ledger, LedgerClock& ledger_clock, ConfirmationPacer& pacer,
                const ClockReadings& clock_readings)
      : runtime_(runtime),
        ledger_(ledger),
        ledger_clock_(ledger_clock),
        pacer_(pacer),
        clock_readings_(clock_readings) {}

  // `frame` follows the ledger's last one. Repeat the call while it returns false.
  bool try_admit_frame(const SharedFrame& frame);

 private:
  Runtime& runtime_;
  const Ledger& ledger_;
  LedgerClock& ledger_clock_;
  ConfirmationPacer& pacer_;
  const ClockReadings& clock_readings_;

  std::weak_ptr<const Frame> verified_frame_;  // The last one whose readings were checked.
};

}  // namespace lemark
