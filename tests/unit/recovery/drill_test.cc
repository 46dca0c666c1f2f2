// Governors sign a drill while production runs, so a bad leader of production could append its proposal.

#include <gtest/gtest.h>

#include "common/codec.h"
#include "protocol/disaster_recovery.h"
#include "testing/test_genesis.h"
#include "testing/test_history.h"

namespace lemark {
namespace {

class IgnoringSink final : public TraceSink {
 public:
  void record_event(const TraceEvent& /*event*/) override {}
};

std::string describe_frame_refusal(const Configuration& genesis, const Proposal& proposal) {
  IgnoringSink sink;
  Consensus consensus(0, {}, 1, sink);
  const Ledger ledger(genesis, 1);
  const ConfigurationChain configurations(ConfigurationHistory(genesis), consensus);
  Frame frame;
  frame.control_entries.push_back({EntryKind::governance, encode_fields(sign_test_proposal(proposal))});
  return describe_failure(
      [&] { DisasterRecovery(ledger, consensus, configurations).reject_discarded_frame(frame); });
}

TEST(DrillTest, ReplicaOfProductionRefusesTheFrameThatStartsADrill) {
  const Configuration genesis = make_test_genesis(3, 2);
  Proposal proposal = start_proposal(genesis);
  EXPECT_EQ(describe_frame_refusal(genesis, proposal), "");
  proposal.recovery = EpochStart{.resume_checkpoint = {{1, 5}}, .first_term = 9, .is_drill = true};
  proposal.configuration.origin = format_drill_origin(genesis.origin, 9);
  EXPECT_TRUE(describe_frame_refusal(genesis, proposal).ends_with("starts a drill"));
}

}  // namespace
}  // namespace lemark
