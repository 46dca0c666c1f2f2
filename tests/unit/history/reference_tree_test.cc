#include "testing/error_matchers.h"
#include "testing/fault_sweep.h"
#include "unit/history/history_fixture.h"

namespace lemark {
namespace {

// With spans of 64 entries at level 0, this fills two spans of level 2.
const TestChain& get_tree_chain() {
  static const TestChain chain(720, 100);
  return chain;
}

class ReferenceTreeTest : public testing::Test {
 protected:
  ReferenceTreeTest() {
    replica_.commit_from(1);
    replica_.seal_segments();
  }

  std::vector<IndexRange> find_ranges(std::string_view reference) {
    std::vector<IndexRange> ranges;
    replica_.history->get_reference_tree().visit_candidates(compute_reference_key("bank01", reference),
                                                            {1, 32'767}, true, [&](const auto& candidate) {
                                                              ranges.push_back(candidate.range);
                                                              return false;
                                                            });
    return ranges;
  }
  void expect_exact_ranges() {
    for (size_t number = 0; get_tree_chain().transfer_indexes[number] < 32'768; number += 37) {
      const auto ranges = find_ranges(make_search(number).reference);
      ASSERT_EQ(ranges.size(), 1) << number;
      ASSERT_LE(ranges[0].get_entry_count(), 64) << number;
      ASSERT_TRUE(ranges[0].contains_index(get_tree_chain().transfer_indexes[number])) << number;
    }
    EXPECT_THAT(find_ranges("absent"), testing::IsEmpty());
  }

  SimulatedFileSystem file_system_{1};
  TestReplica replica_{file_system_, get_tree_chain(), 64, 2};
};

TEST_F(ReferenceTreeTest, NarrowsASearchToOneBlockAlsoFromArchives) {
  EXPECT_EQ(find_ranges("absent").size(), 32);
  replica_.archive_segments(0);
  EXPECT_THAT(file_system_.list_directory("/data/history/references"),
              testing::ElementsAre("catalog", "catalog-pages", "layouts"));
  replica_.restart();
  replica_.commit_from(1);
  expect_exact_ranges();
  replica_.expect_complete_history(331);
}

TEST_F(ReferenceTreeTest, SpanWithTooManyKeysIsSearchedWithoutTablesAndDelaysNoOther) {
  replica_.options.max_table_entry_count = 2000;
  replica_.restart();
  replica_.commit_from(1);
  replica_.add_key_entries(0, 4000);
  EXPECT_EQ(replica_.archive_segments(0), "");
  // The first span of level 1 has no table, nor has its parent.
  EXPECT_THAT(find_ranges("absent"), testing::ElementsAre(IndexRange{1, 1023}));
  replica_.expect_complete_history(331);
}

TEST_F(ReferenceTreeTest, SearchByDateReadsAtMostTwoTablesAndOneSegment) {
  const auto counts = count_archive_reads(replica_);
  replica_.restart();
  replica_.commit_from(1);
  replica_.archive_segments(0);
  for (size_t number = 0; get_tree_chain().transfer_indexes[number] < 32'768; number += 211) {
    ReferenceSearch search = make_search(number);
    search.created_at = {1, UINT64_MAX};
    ASSERT_TRUE(replica_.history->find_reference(search));  // It loads the manifests.
    counts->read_count = 0;
    ASSERT_EQ(replica_.history->find_reference(search)->first_index,
              get_tree_chain().transfer_indexes[number]);
    // Two buckets, and a page and a block. The proof can need two more blocks, and then the first again.
    ASSERT_LE(counts->read_count, 7) << number;
  }
}

TEST_F(ReferenceTreeTest, EditedTablesHideNoReferenceAndAreRebuilt) {
  ReferenceTree& tree = replica_.history->get_reference_tree();
  while (tree.build_next_table()) {
  }
  for (const auto& path : replica_.list_files("/data/history/references", ".index")) {
    replace_file(file_system_, path, Bytes(read_file(file_system_, path).size()));
  }
  replica_.expect_complete_history(331);
  replica_.archive_segments(UINT64_MAX);
  expect_exact_ranges();
}

TEST_F(ReferenceTreeTest, TablesOfAnotherSpanSizeAreNotUsed) {
  while (replica_.history->get_reference_tree().build_next_table()) {
  }
  replica_.options.segment_entry_count = 128;
  replica_.restart();
  replica_.commit_from(1);
  replica_.expect_complete_history(1999);
  while (replica_.history->get_reference_tree().build_next_table()) {
  }
  expect_exact_ranges();
}

}  // namespace
}  // namespace lemark
