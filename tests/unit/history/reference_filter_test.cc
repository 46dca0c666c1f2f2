#include <gmock/gmock.h>

#include <random>

#include "testing/fault_sweep.h"
#include "unit/history/history_fixture.h"

namespace lemark {
namespace {

const TestChain& get_filter_chain() {
  static const TestChain chain(150, 60);
  return chain;
}

// Returns how many of the references "<prefix>0" and so on match, for as many as the chain has transfers.
size_t count_matches(const TestReplica& replica, std::string_view prefix, TimeRange created_at = all_times) {
  std::vector<std::string> references(replica.chain.transfer_indexes.size());
  std::vector<ReferenceName> names;
  for (size_t number = 0; number < references.size(); ++number) {
    references[number] = fmt::format("{}{}", prefix, number);
    names.push_back({"bank01", references[number]});
  }
  return std::ranges::count(
      replica.history->match_references(names, created_at, replica.chain.get_last_index()), true);
}

void expect_exact_matches(const TestReplica& replica) {
  EXPECT_EQ(count_matches(replica, "r"), replica.chain.transfer_indexes.size());
  EXPECT_EQ(count_matches(replica, "absent"), 0);
}

struct CountingArchive final : ForwardingArchive {
  using ForwardingArchive::ForwardingArchive;

  Bytes read_range(const std::string& name, uint64_t offset, size_t max_bytes) override {
    ++read_count;
    return ForwardingArchive::read_range(name, offset, max_bytes);
  }

  size_t read_count = 0;
};

class ReferenceFilterTest : public testing::Test {
 protected:
  ReferenceFilterTest() {
    replica_.options.archives[0] = archive_;
    restart_replica();
    replica_.seal_segments();
    replica_.archive_segments(0);
    restart_replica();
  }

  void restart_replica() {
    replica_.restart();
    replica_.commit_from(1);
    archive_->read_count = 0;
  }
  std::vector<std::filesystem::path> list_runs() const {
    return replica_.list_files("/data/history/filter", "");
  }

  SimulatedFileSystem file_system_{1};
  TestReplica replica_{file_system_, get_filter_chain(), 64, 2};
  std::shared_ptr<CountingArchive> archive_ = std::make_shared<CountingArchive>(replica_.options.archives[0]);
};

TEST(KeyRun, HasExactlyItsKeysAlsoWhereTheyOverflowPages) {
  std::mt19937_64 random(1);
  std::set<SearchKey> keys = {0, ~SearchKey{0} << 18};
  while (keys.size() < 20'000) keys.insert(random() << 18);
  for (SearchKey offset = 0; offset < 2000; ++offset) keys.insert({offset << 18, ~offset << 18});
  SimulatedFileSystem file_system(1);
  const auto file = file_system.open_file("/run", OpenMode::create_or_truncate);
  KeyRunWriter writer(file, {}, {.key_count = keys.size()});
  for (const SearchKey key : keys) writer.append_key(key);
  writer.finish_file();

  const KeyRun run(file, {});
  for (const SearchKey key : keys) ASSERT_TRUE(run.may_have_key(key) && !run.may_have_key(key + (1 << 17)));
  std::vector<SearchKey> stored_keys;
  run.read_keys(0, run.get_page_count(), stored_keys);
  EXPECT_TRUE(std::ranges::equal(stored_keys, keys));
  EXPECT_THROW(KeyRun(file, {1}), Error);
}

TEST_F(ReferenceFilterTest, DecidesWithoutAnArchiveFromFewRuns) {
  ASSERT_GT(replica_.get_totals().evicted_count, 50);
  EXPECT_LE(list_runs().size(), 10);
  expect_exact_matches(replica_);
  EXPECT_EQ(count_matches(replica_, "r", {0, 1}), 0);
  EXPECT_FALSE(replica_.history->find_reference({"bank01", "absent"}));
  EXPECT_EQ(archive_->read_count, 0);
}

TEST_F(ReferenceFilterTest, EditedRunsHideNoReferenceAndAreRebuilt) {
  const std::function<void(Bytes&)> edits[] = {
      [](Bytes& content) { std::fill_n(content.begin(), 256, 0); },
      [](Bytes& content) { std::copy_n(content.begin() + 256, 256, content.begin()); },
      [](Bytes& content) { content.erase(content.begin(), content.begin() + 256); },
      [](Bytes& content) { content.clear(); }};
  for (const auto& edit_content : edits) {
    for (const auto& path : list_runs()) {
      Bytes content = read_file(file_system_, path);
      edit_content(content);
      replace_file(file_system_, path, content);
    }
    restart_replica();
    EXPECT_EQ(count_matches(replica_, "r"), get_filter_chain().transfer_indexes.size());
    EXPECT_EQ(archive_->read_count, 0);
    replica_.expect_complete_history(331);
    replica_.archive_segments(0);
    // No page is read, and so found edited, while another run is missing.
    EXPECT_EQ(count_matches(replica_, "r"), get_filter_chain().transfer_indexes.size());
    replica_.archive_segments(0);
    expect_exact_matches(replica_);
  }
}

TEST_F(ReferenceFilterTest, RebuildUsesReferenceTablesOrElseSegments) {
  const auto rebuild_filter = [&] {
    file_system_.remove_directory("/data/history/filter");
    restart_replica();
    while (replica_.history->index_references(false)) {
    }
    expect_exact_matches(replica_);
    replica_.expect_complete_history(37);
    return list_runs().size();
  };
  EXPECT_LT(rebuild_filter(), replica_.get_totals().segment_count / 3);
  const Catalog& tables = replica_.history->get_reference_tree().get_store().get_catalog();
  const std::string table_directory = format_archive_directory(tables.find_record_at(0)->range.first_index);
  for (const std::string archive : {"/archive0/", "/archive1/"}) {
    for (const auto& path : replica_.list_files(archive + table_directory, ".index"))
      file_system_.corrupt_byte(path, 7);
  }
  EXPECT_EQ(rebuild_filter(), replica_.get_totals().segment_count);
}

struct FilterScenario {
  explicit FilterScenario(SimulatedFileSystem& file_system) : replica(file_system, get_short_chain(), 64) {
    replica.commit_from(1);
    replica.seal_segments();
  }
  static const TestChain& get_short_chain() {
    static const TestChain chain(24, 30);
    return chain;
  }
  void run() const {
    while (replica.history->index_references(true)) {
    }
  }
  void check() {
    replica.restart();
    replica.commit_from(1);
    expect_exact_matches(replica);
    run();
    expect_exact_matches(replica);
    EXPECT_LT(replica.list_files("/data/history/filter", "").size(), replica.get_totals().segment_count);
  }

  TestReplica replica;
};

TEST(ReferenceFilter, SurvivesAFaultAtEachWrite) { run_fault_sweep<FilterScenario>(1); }

TEST(SpellingIndex, KeepsEachMembersPatternsAcrossARestart) {
  LeafList leaves;
  Leaf leaf = parse_leaf(get_filter_chain().leaves[get_filter_chain().transfer_indexes[0]]);
  for (const char* spelling : {"plain", "RENT ", "padded    ", "C232AB00-9414-41EC-B3C8-9F6BDECED846", " "}) {
    std::get<TransferBody>(leaf.body).fields.reference = spelling;
    leaves.append(leaf);
  }
  SimulatedFileSystem file_system(1);
  SpellingIndex index(file_system, "/spellings", {});
  index.add_leaves(leaves);
  index.save_changes(/*includes_ranges=*/false);

  const SpellingIndex loaded(file_system, "/spellings", {});
  EXPECT_THAT(loaded.list_spellings("bank01", "fee"), testing::UnorderedElementsAre("fee ", "fee       "));
  EXPECT_THAT(loaded.list_spellings("bank01", "aaaaaaaa-0000-4000-8000-000000000000"),
              testing::Contains("AAAAAAAA-0000-4000-8000-000000000000"));
  EXPECT_FALSE(loaded.has_patterns("bank02"));
}

TEST(SpellingIndex, KnowsOnlyScannedEntriesAndThoseOfACompleteCatalog) {
  LeafList leaves;
  leaves.append({.kind = EntryKind::transfer, .body = TransferBody{{.member = "bank01", .reference = "a "}}});
  SimulatedFileSystem file_system(1);
  SpellingIndex proposer(file_system, "/proposer", {});
  proposer.add_leaves(leaves);
  const SpellingIndex::CatalogElements incomplete = proposer.list_new_elements({}, 50, 32);
  proposer.add_scanned_range({1, 50});
  const SpellingIndex::CatalogElements complete = proposer.list_new_elements({}, 50, 32);
  EXPECT_TRUE(proposer.confirms_elements(complete, 50));
  EXPECT_FALSE(proposer.confirms_elements(complete, 51));
  EXPECT_FALSE(proposer.confirms_elements({complete.back()}, 50));

  SpellingIndex index(file_system, "/spellings", {});
  index.add_scanned_range({51, 60});
  index.adopt_elements(incomplete, 50);
  EXPECT_EQ(index.get_known_index("bank02"), 0);
  index.adopt_elements(complete, 50);
  index.save_changes(/*includes_ranges=*/true);
  SpellingIndex loaded(file_system, "/spellings", {});
  EXPECT_EQ(loaded.get_known_index("bank02"), 60);
  EXPECT_EQ(loaded.get_known_index("bank01"), 0);
  EXPECT_THAT(loaded.list_unscanned_ranges(60, true), testing::ElementsAre(IndexRange{1, 50}));
  loaded.add_scanned_range({1, 50});
  EXPECT_EQ(loaded.get_known_index("bank01"), 60);
}

TEST(SpellingIndex, LimitsTheExceptionsOfEachMember) {
  const auto format_spelling = [](size_t number) {
    return fmt::format("Aaaaaaaa-0000-4000-8000-{:012}", number);
  };
  LeafList leaves;
  for (size_t number = 0; number < SpellingIndex::max_member_exception_count; ++number) {
    const std::string spelling = format_spelling(number);
    leaves.append(
        {.kind = EntryKind::transfer, .body = TransferBody{{.member = "bank01", .reference = spelling}}});
  }
  SimulatedFileSystem file_system(1);
  SpellingIndex index(file_system, "/spellings", {});
  index.add_leaves(leaves);
  EXPECT_TRUE(index.has_max_exceptions("bank01"));
  EXPECT_FALSE(index.has_max_exceptions("bank02"));
  EXPECT_FALSE(index.is_new_exception("bank01", format_spelling(7)));
  EXPECT_FALSE(index.is_new_exception("bank01", "normalised"));
  EXPECT_TRUE(index.is_new_exception("bank01", format_spelling(SpellingIndex::max_member_exception_count)));
}

}  // namespace
}  // namespace lemark
