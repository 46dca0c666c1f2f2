#include "client/cursor_codec.h"

#include <gtest/gtest.h>

#include "api/watch.h"
#include "testing/test_genesis.h"
#include "testing/test_history.h"

namespace lemark {
namespace {

void append_test_recovery(ConfigurationHistory& history, EntryId resume_id) {
  Proposal proposal = start_proposal(history.get_latest());
  proposal.configuration.replicas = {make_test_replica(proposal.configuration.replicas.back().id + 1)};
  proposal.recovery = Checkpoint{resume_id, {}, history.get_latest().number};
  history.append_link(format_recovery_link(sign_test_proposal(proposal)));
}

TEST(CursorCodecTest, ACursorOfADiscardedRecoveryGetsNoResumeCursorOfAnotherEpoch) {
  ConfigurationHistory history(make_test_genesis(3, 2));
  append_test_recovery(history, {1, 10});
  append_test_recovery(history, {2, 500});
  const CursorCodec codec(history);
  const FeedCursor cursor = codec.encode_index(100);
  EXPECT_TRUE(codec.find_resume_cursor(cursor + 1000));
  // The same slot, with another offset.
  const FeedCursor foreign_cursor = cursor + 43'000'000'000'000;
  EXPECT_FALSE(codec.find_resume_cursor(foreign_cursor));
  EXPECT_TRUE(
      describe_failure([&] { codec.decode_cursor(foreign_cursor); }).ends_with(unknown_recovery_cursor_text));
}

}  // namespace
}  // namespace lemark
