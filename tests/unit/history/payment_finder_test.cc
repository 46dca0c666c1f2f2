#include "history/payment_finder.h"

#include <gmock/gmock.h>

#include <random>

#include "ledger/key_import.h"
#include "ledger/message_marker.h"
#include "testing/test_batch.h"
#include "testing/test_genesis.h"
#include "unit/history/history_fixture.h"

namespace lemark {
namespace {

// Its few distinct values make collisions common.
TransactionKeys draw_transaction_keys(std::mt19937_64& random) {
  const auto draw_key = [&](int64_t first_key, uint64_t count) {
    return first_key + static_cast<int64_t>(random() % count);
  };
  return {.value_key = draw_key(10'000, 4000),
          .transaction_id_key = random() % 2 == 0 ? draw_key(20'000, 4000) : 0,
          .instruction_key = draw_key(30'000, 4000),
          .message_key = draw_key(0, 8)};
}

PaymentIdentity draw_identity(std::mt19937_64& random) {
  const TransactionKeys keys = draw_transaction_keys(random);
  const bool is_flagged = random() % 8 == 0;
  return {static_cast<ShortDigest>(keys.message_key), random(), is_flagged, false,
          list_fingerprints(keys, is_flagged)};
}

// Frames with stated results, since no history executes them. The frames of version 3 have the reference "old
// " and markers, and end before index 1000.
struct PaymentChain : TestChain {
  PaymentChain() : TestChain(0, 1) {
    append_frame(guarded_format_version, "bank01", {{.reference = "old "}});
    KeyImportContent content;
    for (size_t number = 0; number < 300; ++number) {
      append_frame(guarded_format_version, "bank01", {create_marker("bank01")});
    }
    content.payments = payments;
    append_frame(format_version_4, "bank01", {{}},
                 {{EntryKind::key_import, encode_fields(KeyImport{content})}});
    for (size_t number = 0; number < 900; ++number) {
      const std::string member = number % 3 == 0 ? "bank02" : "bank01";
      std::vector transfers{create_marker(member)};
      for (size_t offset = 1; offset <= number % 40; ++offset) {
        const LogIndex index = leaves.size() + offset;
        payments.push_back({member, index, draw_identity(random)});
        transfers.push_back(
            {.reference = fmt::format(" r{}", index), .condition = {true, payments.back().identity}});
      }
      if (number % 300 == 100) transfers.push_back({.reference = " old"});
      append_frame(format_version_4, member, transfers);
    }
  }

  // For the next entry.
  TestTransfer create_marker(const std::string& member) {
    Bytes payload{1};
    for (const bool is_unflagged : {false, true}) {
      const MarkerRecord record{
          .keys = draw_transaction_keys(random), .is_unflagged = is_unflagged, .is_origin = true};
      ByteWriter(payload).write_fields(record);
      payments.push_back({member, leaves.size(), record.get_identity(), true});
    }
    return {.operation = Operation::open_account,
            .reference = format_first_marker_reference(leaves.size()),
            .creditor_account = "",
            .amount_minor = 0,
            .payload = std::string(to_string_view(payload))};
  }

  void append_frame(FormatVersion version, std::string_view member,
                    const std::vector<TestTransfer>& transfers,
                    const std::vector<ControlEntry>& control_entries = {}) {
    const std::vector batches{make_test_batch(member, transfers)};
    const auto entry_count = static_cast<uint32_t>(control_entries.size() + transfers.size() + 1);
    FrameContent content{
        .header = {1, 1, leaves.size(), entry_count, test_time},
        .control_entries = control_entries,
        .results = SharedBytes(encode_results(std::vector<TransferResult>(transfers.size()))),
        .batches = compress_batches(batches),
        .salt_key = SaltKey{},
        .version = version};
    Checkpoint checkpoint{content.header.get_last_id()};
    content.proposal = {checkpoint};
    frames.push_back(append_frame_to_tree(encode_frame(content), tree));
    leaves.resize(tree.get_size());
    checkpoint.root = compute_root(tree.get_node_reader(), tree.get_size());
    certificates[checkpoint.id.index] =
        std::make_shared<const CommitCertificate>(CommitCertificate{checkpoint});
  }

  // The definition that the index is compared with.
  std::vector<PaymentCandidate> list_candidates(const PaymentQuery& query, LogIndex last_index) const {
    std::vector<PaymentCandidate> candidates;
    for (const auto& [member, index, stored, is_marker] : payments) {
      if (member != query.member || index < query.first_index || index > last_index) continue;
      bool has_collision = false;
      for (const auto& [identity, is_filtered] : query.payments) {
        if (is_filtered && !stored.is_flagged &&
            (stored.message_key == 0 || stored.message_key != identity.message_key))
          continue;
        for (const Fingerprint& left : identity.fingerprints) {
          for (const Fingerprint& right : stored.fingerprints) has_collision |= left.collides_with(right);
        }
      }
      if (has_collision) candidates.push_back({index, stored, is_marker});
    }
    return candidates;
  }

  std::mt19937_64 random{1};
  MerkleTree tree{get_frontier(1)};
  std::vector<EntryPayment> payments;
};

const PaymentChain& get_payment_chain() {
  static const PaymentChain chain;
  return chain;
}

TEST(PaymentSegmentTest, SegmentEndsAtItsKeyCountAlsoInARebuildFromTheLog) {
  SimulatedFileSystem file_system(1);
  TestReplica replica(file_system, get_payment_chain(), max_segment_entry_count);
  replica.options.segment_payment_key_count = 4000;
  replica.restart();
  replica.commit_from(1);
  replica.seal_segments();
  const uint64_t segment_count = replica.get_totals().segment_count;
  ASSERT_GT(segment_count, 10);
  const auto last_record = replica.history->get_store().get_catalog().find_record_at(segment_count - 1);

  const auto source = make_log_source(*replica.history, *replica.log, replica.options);
  EXPECT_EQ(source->find_segment_start({1, last_record->range.last_index}).tree_size,
            last_record->range.first_index);
}

// The parameter is segment_entry_count: 64 gives two levels of tables, and 4096 gives many buckets.
class PaymentFinderTest : public testing::TestWithParam<uint64_t> {
 protected:
  void archive_history() {
    replica_.commit_from(1);
    replica_.seal_segments();
    replica_.archive_segments(0);
  }

  PaymentQuery draw_query(size_t payment_count) {
    PaymentQuery query{"bank01"};
    while (query.payments.size() < payment_count)
      query.payments.push_back({draw_identity(random_), random_() % 2 == 0});
    return query;
  }

  void expect_exact_answers() {
    for (size_t round = 0; round < 6; ++round) {
      PaymentQuery query = draw_query(10 + round * 20);
      query.first_index = round < 2 ? 0 : 1000 + random_() % 5000;
      const LogIndex last_index = last_index_ - round * 701;
      const std::vector<PaymentCandidate> expected = chain_.list_candidates(query, last_index);
      ASSERT_FALSE(expected.empty());
      const PaymentPage page = find_payment_page(*replica_.history, query, last_index);
      EXPECT_EQ(page.candidates, expected);
      EXPECT_EQ(page.last_index, last_index);
    }
  }

  // Zeroes the archived indexes of the reference tables, or else of the segments.
  void damage_indexes(const std::string& archive, bool is_table) {
    for (const auto& path : replica_.list_files(archive, ".index")) {
      if (path.filename().string().starts_with("00000") != is_table)
        replace_file(file_system_, path, Bytes(read_file(file_system_, path).size()));
    }
  }

  const PaymentChain& chain_ = get_payment_chain();
  const LogIndex last_index_ = chain_.get_last_index();
  std::mt19937_64 random_{2};
  SimulatedFileSystem file_system_{1};
  TestReplica replica_{file_system_, chain_, GetParam(), 2};
};

TEST_P(PaymentFinderTest, AgreesWithAScanInMemoryOnDiskAndInArchives) {
  replica_.commit_from(1);
  expect_exact_answers();
  replica_.seal_segments();
  expect_exact_answers();
  replica_.archive_segments(0);
  expect_exact_answers();
}

TEST_P(PaymentFinderTest, PagesHaveNoGapOrRepeat) {
  archive_history();
  PaymentQuery query = draw_query(100);
  ASSERT_FALSE(chain_.list_candidates(query, 600).empty());
  const std::vector<PaymentCandidate> expected = chain_.list_candidates(query, last_index_);
  std::vector<PaymentCandidate> candidates;
  size_t page_count = 0;
  for (; query.first_index <= last_index_; ++page_count) {
    const PaymentPage page =
        find_payment_page(*replica_.history, query, last_index_, {.candidate_count = 20});
    std::ranges::copy(page.candidates, std::back_inserter(candidates));
    query.first_index = page.last_index + 1;
  }
  EXPECT_EQ(candidates, expected);
  EXPECT_GT(page_count, 5);
}

TEST_P(PaymentFinderTest, DamageHidesNoCandidate) {
  archive_history();
  damage_indexes("/archive0", false);
  for (const char* archive : {"/archive0", "/archive1"}) damage_indexes(archive, true);
  expect_exact_answers();
  damage_indexes("/archive1", false);
  EXPECT_THROW(find_payment_page(*replica_.history, draw_query(1), last_index_), Error);
}

TEST_P(PaymentFinderTest, MissingEntriesFailOnlyASearchThatCoversThem) {
  PaymentQuery query = draw_query(50);
  const LogIndex first_index = chain_.frames[400].frame->header.first_index;
  replica_.commit_from(first_index);
  EXPECT_THROW(find_payment_page(*replica_.history, query, last_index_), Error);
  query.first_index = first_index;
  EXPECT_EQ(find_payment_page(*replica_.history, query, last_index_).candidates,
            chain_.list_candidates(query, last_index_));
}

TEST_P(PaymentFinderTest, ReferenceIsFoundInAnySpellingOfEitherVersion) {
  archive_history();
  const History& history = *replica_.history;
  const EntryPayment& payment = chain_.payments.back();
  EXPECT_EQ(history.find_reference({payment.member, fmt::format("r{}  ", payment.index)}).value().first_index,
            payment.index);
  ReferenceSearch search{.member = "bank01", .reference = "old", .any_spelling = true};
  EXPECT_GT(history.find_reference(search).value().first_index, last_index_ / 2);
  search.is_first_use = true;
  EXPECT_EQ(history.find_reference(search).value().first_index, 1);
}

TEST_P(PaymentFinderTest, SpellingIndexOmitsFramesOfVersion4AlsoAfterAScan) {
  archive_history();
  EXPECT_THAT(replica_.history->get_spellings().list_spellings("bank01", "a"), testing::ElementsAre("a "));
  file_system_.remove_file("/data/history/spellings");
  replica_.restart();
  replica_.archive_segments(0);
  EXPECT_THAT(replica_.history->get_spellings().list_spellings("bank01", "a"), testing::ElementsAre("a "));
  EXPECT_FALSE(replica_.history->get_spellings().has_patterns("bank02"));
}

INSTANTIATE_TEST_SUITE_P(SegmentSizes, PaymentFinderTest, testing::Values(64, 4096));

}  // namespace
}  // namespace lemark
