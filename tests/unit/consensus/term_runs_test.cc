#include "consensus/term_runs.h"

#include <gtest/gtest.h>

#include <random>

#include "common/codec.h"
#include "testing/error_matchers.h"

namespace lemark {
namespace {

// The naive form of a log: the term of each entry, from genesis on.
using TermList = std::vector<Term>;

TermRuns to_history(const TermList& terms) {
  TermRuns history;
  for (LogIndex index = 1; index < terms.size(); ++index) history.extend_to({terms[index], index});
  return history;
}

// Builds the logs of successive leaders, each of which extends a prefix of an earlier one.
std::vector<TermList> generate_logs(std::mt19937& random) {
  std::vector<TermList> logs = {{0}};
  for (Term term = 1; term <= 8; ++term) {
    TermList log = logs[random() % logs.size()];
    log.resize(1 + random() % log.size());
    log.resize(log.size() + 1 + random() % 4, term);
    logs.push_back(log);
  }
  return logs;
}

TEST(TermRuns, FindsTheCommonEntryOfAnyTwoLogs) {
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    const std::vector<TermList> logs = generate_logs(random);
    for (const TermList& first : logs) {
      for (const TermList& second : logs) {
        const LogIndex common_index = std::ranges::mismatch(first, second).in1 - first.begin() - 1;
        const EntryId expected{first[common_index], common_index};
        const LogIndex commit_index = random() % (common_index + 1);
        ASSERT_EQ(to_history(first).find_common_entry(to_history(second).list_run_ends(commit_index)),
                  expected)
            << "seed " << seed;
      }
    }
  }
}

TEST(TermRuns, TruncationForgetsLaterTerms) {
  TermRuns history = to_history({0, 1, 1, 3, 3, 4});
  history.truncate_after(3);
  EXPECT_EQ(history.get_last_id(), (EntryId{3, 3}));
  EXPECT_TRUE(history.holds_entry({1, 2}));
  EXPECT_FALSE(history.holds_entry({3, 4}));
  EXPECT_FALSE(history.holds_entry({2, 3}));
  history.extend_to({5, 6});
  EXPECT_EQ(history.get_entry_id(4), (EntryId{5, 4}));
}

TEST(TermRuns, RefusesDecodedRunsThatDoNotIncrease) {
  const std::vector<EntryId> runs = {{0, 0}, {3, 1}, {2, 5}};
  const auto history = decode_value<TermRuns>(encode_fields(runs, LogIndex{9}));
  EXPECT_ERROR(history.validate_runs(), invalid_argument, "do not increase");
}

}  // namespace
}  // namespace lemark
