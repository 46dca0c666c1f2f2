#include <gtest/gtest.h>

#include "unit/ledger/test_transfers.h"

namespace lemark {
namespace {

using enum Disposition;

// Executes a batch whose second transfer has a deadline, and its successor.
std::vector<Disposition> execute_stream(Ledger& ledger, FormatVersion version, Timestamp clock_time) {
  const TransferCondition condition{.is_checked = true, .deadline = test_time + 60 * one_second};
  const std::vector<SharedBatch> batches = {
      make_stream_batch("bank01",
                        {{.reference = "a"}, {.reference = "b", .condition = condition}, {.reference = "c"}},
                        StreamPosition{1, 1, false}),
      make_stream_batch("bank01", {{.reference = "d"}}, StreamPosition{1, 2, true}),
      make_stream_batch("bank01", {{.reference = fmt::format("other{}", clock_time)}},
                        StreamPosition{clock_time + 2, 1, false})};
  const FrameOutput output = ledger.execute_frame({.term = 1,
                                                   .ledger_time = test_time,
                                                   .batches = batches,
                                                   .salt_key = SaltKey{},
                                                   .version = version,
                                                   .clock_time = clock_time});
  std::vector<Disposition> dispositions;
  dispositions.reserve(output.results.size());
  for (const TransferResult& result : output.results) dispositions.push_back(result.disposition);
  return dispositions;
}

constexpr Timestamp stepped_time = test_time + 3600 * one_second;

TEST(HeldBatchTest, NoTransferOfAStreamPassesOneWhoseDeadlineTheClocksDispute) {
  Ledger ledger(make_genesis(3, 1'000'000, 100), 1);
  EXPECT_EQ(execute_stream(ledger, format_version_5, stepped_time),
            (std::vector{out_of_order, in_future, out_of_order, out_of_order, appended}));
  EXPECT_EQ(execute_stream(ledger, format_version_5, 0), std::vector(5, appended));
}

TEST(HeldBatchTest, FrameOfVersion4KeepsItsResults) {
  Ledger ledger(make_genesis(3, 1'000'000, 100), 1);
  EXPECT_EQ(execute_stream(ledger, format_version_4, stepped_time),
            (std::vector{appended, in_future, appended, appended, appended}));
}

}  // namespace
}  // namespace lemark
