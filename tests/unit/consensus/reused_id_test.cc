#include <gtest/gtest.h>

#include "consensus/consensus.h"

namespace lemark {
namespace {

class DiscardingSink : public TraceSink {
 public:
  void record_event(const TraceEvent& /*event*/) override {}
};

TEST(ReusedId, CountsTowardNoQuorumUntilTheRemovalOfItsEarlierHolderCommits) {
  DiscardingSink sink;
  Consensus consensus(0, {}, 1, sink);
  consensus.load_configuration(0b111);
  consensus.set_reassigned_ids({{4, 0b001}});
  TermRuns terms;
  for (const uint64_t number : {4, 5}) {
    const Checkpoint checkpoint{{1, 10 * number}, {}, number};
    terms.extend_to(checkpoint.id);
    consensus.install_snapshot(checkpoint, terms, {});
    const bool is_counted = number == 5;
    EXPECT_EQ(consensus.is_voter(0), is_counted);
    EXPECT_EQ(consensus.can_start_election(), is_counted);
    EXPECT_EQ(consensus.can_finish_barrier(0b011), is_counted);
    EXPECT_TRUE(consensus.can_finish_barrier(0b110));
  }
}

}  // namespace
}  // namespace lemark
