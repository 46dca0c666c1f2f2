#include "storage/log_file.h"
#include "testing/error_matchers.h"
#include "testing/fault_sweep.h"
#include "unit/history/history_fixture.h"

namespace lemark {
namespace {

const TestChain& get_rebuild_chain() {
  static const TestChain chain(30, 16);
  return chain;
}

// A snapshot index in the middle of a segment.
LogIndex get_snapshot_index() { return std::next(get_rebuild_chain().certificates.begin(), 6)->first; }

// Changes the ledger time of the frame at `edited_index`, or else the frontiers.
class LyingSource final : public HistorySource {
 public:
  LyingSource(const History& history, LogIndex edited_index)
      : source_(make_history_source(history)), edited_index_(edited_index) {}

  MerkleFrontier find_segment_start(IndexRange candidates) override {
    MerkleFrontier start = source_->find_segment_start(candidates);
    if (edited_index_ == 0) start.nodes.back()[0] ^= 1;
    return start;
  }
  std::vector<SharedFrame> read_frames(LogIndex index) override {
    std::vector<SharedFrame> frames = source_->read_frames(index);
    for (SharedFrame& frame : frames) {
      FrameContent content = *frame;
      if (content.header.first_index == edited_index_) ++content.header.ledger_time;
      frame = encode_frame(content);
    }
    return frames;
  }

 private:
  std::shared_ptr<HistorySource> source_;
  LogIndex edited_index_;
};

class RebuildTest : public testing::Test {
 protected:
  RebuildTest() {
    peer_.commit_from(1);
    peer_.seal_segments();
    replica_.commit_from(gap_.last_index + 1);
  }

  const IndexRange gap_{1, get_snapshot_index()};
  SimulatedFileSystem file_system_{1};
  TestReplica peer_{file_system_, get_rebuild_chain(), 32, 2, "/peer"};
  TestReplica replica_{file_system_, get_rebuild_chain(), 32, 2};
};

TEST_F(RebuildTest, MatchBeyondMissingHistoryIsNoAnswer) {
  const Leaf leaf = parse_leaf(get_rebuild_chain().leaves[get_rebuild_chain().transfer_indexes.back()]);
  const TransferFields& fields = std::get<TransferBody>(leaf.body).fields;
  const std::string reference(fields.reference);
  const Timestamp created_at = fields.created_at;
  const History& history = *replica_.history;
  EXPECT_TRUE(history.find_reference({"bank01", reference}));
  EXPECT_TRUE(history.find_reference({"bank01", reference, {created_at, created_at}}));
  EXPECT_ERROR(history.find_reference({"bank01", reference, {1, created_at}}), unavailable, "entries 1 to");
}

TEST_F(RebuildTest, MissingHistoryIsUnavailableUntilItIsBackfilledFromAPeer) {
  EXPECT_THAT(replica_.history->get_missing_ranges(), testing::ElementsAre(gap_));
  EXPECT_ERROR(replica_.history->find_reference({"bank01", "absent"}), unavailable, "entries 1 to");
  EXPECT_ERROR(replica_.history->read_receipts(1, 1), unavailable, "entry 1");
  replica_.rebuild_range(*make_history_source(*peer_.history), gap_);
  EXPECT_THAT(replica_.history->get_missing_ranges(), testing::IsEmpty());
  replica_.expect_complete_history();
}

TEST_F(RebuildTest, BackfillsFromAnArchiveAlone) {
  peer_.archive_segments(0);
  file_system_.remove_directory("/peer");
  file_system_.remove_directory("/archive0");
  replica_.rebuild_range(*make_archive_source(*replica_.history, *replica_.options.archives[1], 0), gap_);
  file_system_.remove_directory("/archive1");
  replica_.expect_complete_history();
}

// Release 1.3.0 gave a segment of many markers this many buckets.
TEST_F(RebuildTest, BackfillsFromASegmentWhoseManifestHasOver4MiB) {
  peer_.add_key_entries(0, 0, size_t{1} << 17);
  ASSERT_GT(peer_.history->get_store().get_catalog().find_record_at(0)->manifest.size, 4 << 20);
  EXPECT_EQ(peer_.archive_segments(0), "");
  replica_.rebuild_range(*make_archive_source(*replica_.history, *replica_.options.archives[1], 0), gap_);
  replica_.expect_complete_history();
}

TEST_F(RebuildTest, RebuildsADeletedHistoryDirectoryFromTheLog) {
  const uint64_t segment_count = peer_.get_totals().segment_count;
  file_system_.remove_directory("/peer/history");
  peer_.restart();
  peer_.commit_from(get_rebuild_chain().get_last_index() + 1);
  peer_.rebuild_range(*make_log_source(*peer_.history, *peer_.log, peer_.options),
                      peer_.history->get_missing_ranges().at(0), true);
  EXPECT_EQ(peer_.get_totals().segment_count, segment_count + 1);
  EXPECT_THAT(peer_.list_files("/peer", ".frames"), testing::IsEmpty());
  peer_.expect_complete_history();
}

TEST_F(RebuildTest, LogAfterTheLastArchivedSegmentBecomesSegmentsOfTheUsualSize) {
  TestReplica uploader(file_system_, get_rebuild_chain(), 32, 2, "/uploader");
  uploader.commit_from(1);
  uploader.history->seal_segment();
  uploader.archive_segments(0);
  file_system_.remove_directory("/uploader/history");
  uploader.restart();
  uploader.commit_from(get_rebuild_chain().get_last_index() + 1);
  uploader.rebuild_range(*make_archive_source(*uploader.history, *uploader.options.archives[0], 0),
                         {1, get_rebuild_chain().get_last_index()});
  EXPECT_EQ(uploader.get_totals().segment_count, peer_.get_totals().segment_count + 1);
  uploader.expect_complete_history();
}

TEST_F(RebuildTest, RejectsAWrongFrontierOrFrame) {
  for (const LogIndex edited_index : {0, 1}) {
    LyingSource source(*peer_.history, edited_index);
    EXPECT_ERROR(replica_.rebuild_range(source, gap_), bad_signature, "do not hash to the certified tree");
    EXPECT_EQ(replica_.history->get_missing_ranges().at(0).first_index, 1);
  }
}

TEST_F(RebuildTest, ReplacesASegmentThatHasNoGoodCopy) {
  replica_.rebuild_range(*make_history_source(*peer_.history), gap_);
  file_system_.corrupt_byte("/peer/log/" + format_log_file_name(1), 200);
  EXPECT_ERROR(peer_.history->read_frames(1), unavailable, "no copy");
  peer_.archive_segments(0);
  const auto damaged_ranges = peer_.history->get_store().get_damaged_ranges();
  ASSERT_EQ(damaged_ranges.size(), 1);
  peer_.rebuild_range(*make_history_source(*replica_.history), damaged_ranges[0]);
  EXPECT_THAT(peer_.history->get_store().get_damaged_ranges(), testing::IsEmpty());
  peer_.expect_complete_history();
}

struct BackfillScenario {
  explicit BackfillScenario(SimulatedFileSystem& disk)
      : peer(peer_file_system, get_rebuild_chain(), 128), replica(disk, get_rebuild_chain(), 128) {
    peer.commit_from(1);
    replica.commit_from(get_snapshot_index() + 1);
  }
  void run() {
    for (const IndexRange gap : replica.history->get_missing_ranges()) {
      replica.rebuild_range(*make_history_source(*peer.history), gap);
    }
  }
  void check() {
    replica.restart();
    replica.commit_from(get_snapshot_index() + 1);
    run();
    replica.expect_complete_history(29);
  }

  SimulatedFileSystem peer_file_system{1};
  TestReplica peer;
  TestReplica replica;
};

TEST(RebuildFaultTest, BackfillResumesAfterEveryFault) { run_fault_sweep<BackfillScenario>(1); }

}  // namespace
}  // namespace lemark
