#include "history/spelling_index.h"

#include <gmock/gmock.h>

#include "common/error.h"
#include "testing/simulated_file_system.h"

namespace lemark {
namespace {

TEST(SpellingIndex, KeepsEachMembersPatternsAcrossARestart) {
  LeafList leaves;
  Leaf leaf{.kind = EntryKind::transfer, .body = TransferBody{{.member = "bank01"}}};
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
