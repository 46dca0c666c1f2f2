// A nonce entry is replayed after the step that has drawn the nonce, also without its forwarder's event.

#include <gmock/gmock.h>

#include "unit/validator/scripted_run.h"

namespace lemark {
namespace {

enum class ForwarderGap : uint8_t { bounded_tail, lost_tail, silence };

// r0 leads, r1 forwards, and r2 requests. The replay tries the traces in that order.
class NonceOrderTest : public ::testing::TestWithParam<ForwarderGap> {
 protected:
  static constexpr uint64_t drawn_nonce = 7;

  NonceOrderTest() {
    run_.elect_leader(0, 1, {2});
    run_[1].save_signer();
  }

  void append_forwarded_nonce() {
    run_[1].forward_nonce(run_.cite_latest_event(2));
    const Cause cause = run_.cite_latest_event(1);
    run_.cut_power(1, 1, GetParam() == ForwarderGap::bounded_tail);
    run_[0].append_nonce(2, drawn_nonce, 1, cause);
  }

  // Delivers the events before `split_index`, and then the others of one replica after another.
  ValidationReport validate_in_order(size_t split_index, const std::array<ReplicaId, 3>& replicas) const {
    const bool is_live = GetParam() == ForwarderGap::silence;
    Validator validator({.is_live = is_live});
    const std::span<const RecordedEvent> recording = run_.get_recording();
    for (const RecordedEvent& recorded : recording.first(split_index))
      add_recorded_event(validator, recorded);
    validator.set_silent(1, is_live);
    for (const ReplicaId replica : replicas) {
      for (const RecordedEvent& recorded : recording.subspan(split_index)) {
        if (recorded.replica == replica && !(is_live && replica == 1))
          add_recorded_event(validator, recorded);
      }
    }
    const uint64_t poll = validator.start_poll();
    for (const ReplicaId replica : replicas) {
      if (!is_live || replica != 1) validator.mark_complete(replica, poll);
    }
    validator.replay_global_parts();
    return validator.get_report();
  }

  void expect_no_violation_in_any_order(size_t split_index) const {
    std::array<ReplicaId, 3> replicas{0, 1, 2};
    do {
      const ValidationReport report = validate_in_order(split_index, replicas);
      EXPECT_TRUE(report.violations.empty()) << format_report(report);
      for (const ReplicaVerdict& verdict : report.replicas) EXPECT_EQ(verdict.pending_event_count, 0);
      EXPECT_EQ(report.is_valid(), GetParam() == ForwarderGap::bounded_tail) << format_report(report);
    } while (std::ranges::next_permutation(replicas).found);
  }

  ScriptedRun run_{0b111};
};

TEST_P(NonceOrderTest, WaitsForTheRestartOfTheRequester) {
  const size_t split_index = run_.get_recording().size();
  run_.restart_replica(2, run_[2].get_saved_signer_state());
  run_[2].suspect_signer(drawn_nonce);
  append_forwarded_nonce();
  expect_no_violation_in_any_order(split_index);
}

TEST_P(NonceOrderTest, WaitsForTheLossOfTheSigner) {
  const size_t split_index = run_.get_recording().size();
  run_.restart_without_signer(2, drawn_nonce);
  append_forwarded_nonce();
  expect_no_violation_in_any_order(split_index);
}

// The requester's first event cites an absent event too, and has the higher Lamport time.
TEST_P(NonceOrderTest, WaitsForARequesterThatIsStalled) {
  const size_t split_index = run_.get_recording().size();
  run_[1].forward_nonce({});
  run_[2].observe_stamp({.lamport_time = 1000});
  run_[2].forward_nonce(run_.cite_latest_event(1));
  run_.cut_power(1, 1, GetParam() == ForwarderGap::bounded_tail);
  run_.restart_without_signer(2, drawn_nonce);
  append_forwarded_nonce();
  expect_no_violation_in_any_order(split_index);
}

TEST_P(NonceOrderTest, RefusesANonceThatIsDrawnAfterItsEntry) {
  const size_t split_index = run_.get_recording().size();
  append_forwarded_nonce();
  run_[2].lose_signer(drawn_nonce, /*is_restart=*/false, run_.cite_latest_event(0));
  const ValidationReport report = validate_in_order(split_index, {0, 1, 2});
  ASSERT_EQ(report.violations.size(), 1) << format_report(report);
  EXPECT_THAT(report.violations[0].condition, ::testing::HasSubstr("was_nonce_unused"));
}

INSTANTIATE_TEST_SUITE_P(Gaps, NonceOrderTest,
                         ::testing::Values(ForwarderGap::bounded_tail, ForwarderGap::lost_tail,
                                           ForwarderGap::silence));

}  // namespace
}  // namespace lemark
