#include "tools/common/history_cache.h"

#include <gtest/gtest.h>

#include "common/codec.h"
#include "common/file.h"
#include "common/temporary_directory.h"
#include "receipt/recovery.h"
#include "testing/test_genesis.h"
#include "testing/test_history.h"

namespace lemark {
namespace {

class HistoryCacheTest : public testing::Test {
 protected:
  // Each change adds a member, whose name shifts the rest of the configuration by another number of bytes.
  static void add_members(ConfigurationHistory& history, size_t member_count,
                          std::string_view prefix = "new") {
    for (size_t index = 0; index < member_count; ++index) {
      Proposal proposal = start_proposal(history.get_latest());
      Configuration& next = proposal.configuration;
      const std::string name = fmt::format("{}{}{}", prefix, next.number, std::string(index % 7, 'x'));
      next.members.insert(next.members.begin() + std::ssize(next.members) / 2,
                          {.name = name, .public_key = make_test_key(name).get_public_key()});
      next.duplicate_window_seconds = 1000 + (next.number - 3) * (next.number - 3);
      history.append_link(make_test_link(history.get_latest(), sign_test_proposal(proposal)));
    }
  }
  HistoryCache open_cache() const { return {path_, genesis_, key_}; }

  TemporaryDirectory directory_;
  const std::filesystem::path path_ = directory_.get_path() / "cache";
  const Configuration genesis_ = make_test_genesis(3, 99);
  const SigningKey key_ = make_test_key("bank01");
  ConfigurationHistory history_{genesis_};
};

TEST_F(HistoryCacheTest, RestoresEveryLinkInAnyOrderFromItsDifference) {
  add_members(history_, 20);
  open_cache().save_history(history_, {FileStamp{1, 2, 3, 4}, std::nullopt});
  EXPECT_LT(std::filesystem::file_size(path_), format_configuration_history(history_).size() / 4);
  const HistoryCache cache = open_cache();
  EXPECT_EQ(cache.get_sources().history_file, (FileStamp{1, 2, 3, 4}));
  EXPECT_EQ(cache.get_history().find_min_duplicate_window(), 1000);
  for (const uint64_t number : {7, 20, 19, 1, 2, 12, 11})
    EXPECT_EQ(*cache.get_history().find_configuration(number), *history_.find_configuration(number));
  EXPECT_EQ(encode_fields(open_cache().get_history()), encode_fields(history_));
}

TEST_F(HistoryCacheTest, SavesAnExtensionAndAnotherBranch) {
  add_members(history_, 6);
  open_cache().save_history(history_, {});
  for (const auto& [kept_count, prefix] : {std::pair(6, "extension"), {4, "branch"}, {0, "other"}}) {
    const HistoryCache cache = open_cache();
    ConfigurationHistory history = cache.get_history().copy_prefix(kept_count);
    add_members(history, 3, prefix);
    cache.save_history(history, {});
    EXPECT_EQ(encode_fields(open_cache().get_history()), encode_fields(history));
  }
}

TEST_F(HistoryCacheTest, IgnoresAnEditedFileAndThatOfAnotherKeyOrGenesis) {
  add_members(history_, 3);
  open_cache().save_history(history_, {FileStamp{}, FileStamp{}});
  const auto expect_empty = [](const HistoryCache& cache) {
    EXPECT_EQ(cache.get_history().get_latest().number, 0);
    EXPECT_EQ(cache.get_sources().history_file, std::nullopt);
  };
  expect_empty({path_, genesis_, make_test_key("bank02")});
  expect_empty({path_, make_test_genesis(3, 98), key_});
  const std::string content = read_text_file(path_, SIZE_MAX);
  for (size_t offset = 0; offset < content.size(); offset += content.size() / 20) {
    std::string edited_content = content;
    edited_content[offset] ^= 1;
    for (const std::string& text : {edited_content, content.substr(0, offset)}) {
      std::ofstream(path_) << text;
      expect_empty(open_cache());
    }
  }
}

TEST_F(HistoryCacheTest, FileJustWrittenHasNoStamp) {
  EXPECT_EQ(read_file_stamp(path_), FileStamp{});
  EXPECT_EQ(read_file_stamp("/dev/null"), std::nullopt);
  std::optional<FileStamp> stamp;
  // On a loaded host, seconds can pass between the two steps.
  for (int attempt_count = 0; attempt_count < 10; ++attempt_count) {
    std::ofstream(path_) << "text";
    if (stamp = read_file_stamp(path_); !stamp) break;
  }
  EXPECT_EQ(stamp, std::nullopt);
}

TEST_F(HistoryCacheTest, LoadsOnlyTheLinksThatAreUsed) {
  add_members(history_, 5);
  ConfigurationHistory deferred(genesis_);
  std::vector<uint64_t> loaded_numbers;
  for (uint64_t number = 1; number <= 5; ++number) {
    deferred.append_verified_link(history_.get_link_summary(number), [&, number] {
      loaded_numbers.push_back(number);
      return to_bytes(to_byte_view(history_.get_link(number)));
    });
  }
  add_members(deferred, 1);
  EXPECT_TRUE(list_recoveries(deferred).empty());
  EXPECT_EQ(deferred.find_min_duplicate_window(), 1000);
  EXPECT_EQ(deferred.get_certifying_configuration({.configuration_number = 2}),
            *history_.find_configuration(2));
  EXPECT_EQ(loaded_numbers, (std::vector<uint64_t>{5, 2}));
}

}  // namespace
}  // namespace lemark
