#include "wire/frame.h"

#include <gtest/gtest.h>
#include <zstd.h>

#include <random>
#include <set>

#include "common/codec.h"
#include "receipt/merkle.h"
#include "unit/ledger/test_transfers.h"

namespace lemark {
namespace {

FrameContent make_content() {
  const std::vector<SharedBatch> batches = {
      make_test_batch("bank01", {{.reference = "a", .payload = std::string(500, 'x')}, {.reference = "b"}}),
      make_test_batch("bank02", {{.reference = "a"}})};
  const std::vector<TransferResult> results = {{}, {Disposition::retry, {.detail = 3}}, {}};
  return {{2, 1, 10, 4, test_time},
          {{EntryKind::term_start, {1, 2}}},
          CheckpointProposal{{.id = {2, 13}}},
          SharedBytes(encode_results(results)),
          compress_batches(batches)};
}

SharedFrame reparse_content(const FrameContent& content) {
  return parse_frame(encode_frame(content)->encoded);
}

TEST(FrameTest, RoundTripsAndSkipsTransfersWithoutAnEntry) {
  const SharedFrame frame = reparse_content(make_content());
  EXPECT_EQ(decompress_batches(frame->batches).at(0)->items.at(0).payload.size(), 500);
  const LeafList leaves = build_frame_leaves(*frame);
  ASSERT_EQ(leaves.size(), 4);
  EXPECT_EQ(std::get<TransferBody>(parse_leaf(leaves.get_leaf(2)).body).fields.member, "bank02");
  EXPECT_EQ(parse_leaf(leaves.get_leaf(3)).id, (EntryId{2, 13}));
}

TEST(FrameTest, OnlyAConfigurationEntryMayExceedTheRegularSize) {
  FrameContent content = make_content();
  content.control_entries = {{EntryKind::configuration, Bytes(max_regular_frame_bytes / 3 * 4 + 65'536)}};
  EXPECT_GT(reparse_content(content)->encoded.size(), max_regular_frame_bytes);
  content.control_entries.front().kind = EntryKind::governance;
  EXPECT_THROW(reparse_content(content), Error);
  content.control_entries = {{EntryKind::configuration, Bytes(max_frame_bytes)}};
  EXPECT_THROW(reparse_content(content), Error);
}

TEST(FrameTest, CheckpointLeafCoversTheTimeReport) {
  FrameContent content = make_content();
  content.version = format_version_5;
  content.salt_key.emplace();
  std::set<Digest> leaf_hashes;
  for (const TimeReport& report : {TimeReport{}, {test_time}, {test_time + 1}, {0, true}}) {
    content.time_report = report;
    leaf_hashes.insert(hash_leaf(build_frame_leaves(*reparse_content(content)).get_leaf(3)));
  }
  EXPECT_EQ(leaf_hashes.size(), 4);
  content.proposal.reset();
  --content.header.entry_count;
  EXPECT_THROW(reparse_content(content), Error);
}

TEST(FrameTest, EmptyListsEncodeToEmptyBytes) {
  EXPECT_TRUE(compress_batches({}).empty());
  EXPECT_TRUE(decompress_batches({}).empty());
  EXPECT_TRUE(encode_results({}).empty());
}

TEST(FrameTest, ResultsRoundTripAtTheirLimits) {
  const std::vector<TransferResult> results = {
      {Disposition::appended, {Outcome::forbidden, UINT64_MAX, 128, INT64_MIN}},
      {Disposition::appended, {Outcome::account_limit_reached}},
      {Disposition::reference_used},
      {Disposition::search_required},
      {max_disposition},
      {Disposition::unauthorized, {Outcome::settled, 127, 0, INT64_MAX}}};
  EXPECT_EQ(decode_results(encode_results(results)), results);
  EXPECT_THROW(decode_results(Bytes{7 | (static_cast<uint8_t>(max_disposition) - 6) << 3, 0, 0}), Error);
  EXPECT_THROW(decode_results(Bytes{0, 255, 255, 255, 255, 255, 255, 255, 255, 255, 2, 0}), Error);
}

TEST(FrameTest, RejectsInconsistentHeaders) {
  const std::vector<std::function<void(FrameContent&)>> edits = {
      [](FrameContent& content) { content.header.first_index = 0; },
      [](FrameContent& content) { content.header.entry_count = 1; },
      [](FrameContent& content) { content.header.previous_term = 3; },
      [](FrameContent& content) { content.proposal->checkpoint.id.term = 1; },
      [](FrameContent& content) { content.control_entries[0].kind = EntryKind::checkpoint; }};
  for (const auto& edit_content : edits) {
    FrameContent content = make_content();
    edit_content(content);
    EXPECT_THROW(reparse_content(content), Error);
  }
}

TEST(FrameTest, RejectsBatchesThatDecompressBeyondTheLimit) {
  const Bytes zeros(2 * max_frame_batch_bytes);
  Bytes compressed(4096);
  compressed.resize(ZSTD_compress(compressed.data(), compressed.size(), zeros.data(), zeros.size(), 1));
  EXPECT_THROW(decompress_batches(SharedBytes(compressed)), Error);
}

TEST(FrameTest, CorruptedBytesYieldAnErrorOrAConsistentFrame) {
  const Bytes encoded = to_bytes(encode_frame(make_content())->encoded.get_view());
  std::mt19937 random(1);  // NOLINT(cert-msc*): the test is reproducible.
  int error_count = 0;
  for (int iteration = 0; iteration < 5000; ++iteration) {
    Bytes corrupted = encoded;
    corrupted[random() % corrupted.size()] = static_cast<uint8_t>(random());
    try {
      const SharedFrame frame = parse_frame(SharedBytes(corrupted));
      const size_t leaf_count = build_frame_leaves(*frame).size();
      EXPECT_EQ(leaf_count, frame->header.entry_count);
    } catch (const Error&) {
      ++error_count;
    }
  }
  EXPECT_GT(error_count, 0);
}

}  // namespace
}  // namespace lemark
