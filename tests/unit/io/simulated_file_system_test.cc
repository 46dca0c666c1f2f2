#include "testing/simulated_file_system.h"

#include <set>

#include "testing/error_matchers.h"

namespace lemark {
namespace {

// Overwrites two synced sectors of 1s with 2s, and returns the first byte of each after a power loss.
std::pair<int, int> overwrite_and_lose_power(uint64_t seed) {
  SimulatedFileSystem file_system(seed);
  replace_file(file_system, "/a", Bytes(1024, 1));
  file_system.open_file("/a", OpenMode::read_write)->write_at(0, Bytes(1024, 2));
  file_system.lose_power();
  const Bytes content = read_file(file_system, "/a");
  return {content.at(0), content.at(512)};
}

TEST(SimulatedFileSystemTest, PowerLossKeepsAnySubsetOfUnsyncedSectorsReproducibly) {
  std::set<std::pair<int, int>> outcomes;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    outcomes.insert(overwrite_and_lose_power(seed));
    EXPECT_EQ(overwrite_and_lose_power(seed), overwrite_and_lose_power(seed));
  }
  EXPECT_EQ(outcomes, (std::set<std::pair<int, int>>{{1, 1}, {1, 2}, {2, 1}, {2, 2}}));
}

TEST(SimulatedFileSystemTest, PowerLossKeepsAnySubsetOfUnsyncedNamesAndTruncations) {
  std::set<std::vector<std::string>> listings;
  std::set<Bytes> contents;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SimulatedFileSystem file_system(seed);
    replace_file(file_system, "/other", Bytes{1, 2});
    file_system.open_file("/other", OpenMode::read_write)->truncate_to(1);
    file_system.create_directories("/d");
    replace_file(file_system, "/d/a", Bytes{1});
    file_system.rename_file("/d/a", "/d/b");
    file_system.open_file("/d/c", OpenMode::create_or_truncate)->sync_data();
    file_system.lose_power();
    listings.insert(file_system.list_directory("/d"));
    contents.insert(read_file(file_system, "/other"));
  }
  EXPECT_EQ(listings, (std::set<std::vector<std::string>>{{"a"}, {"b"}, {"a", "c"}, {"b", "c"}}));
  EXPECT_EQ(contents, (std::set<Bytes>{{1}, {1, 2}}));
}

TEST(SimulatedFileSystemTest, OpenFilesFailAfterPowerLoss) {
  SimulatedFileSystem file_system(1);
  const auto file = file_system.open_file("/a", OpenMode::create_or_truncate);
  file_system.lose_power();
  EXPECT_ERROR(file->write_at(0, Bytes{1}), io_failure, "before a power loss");
}

TEST(SimulatedFileSystemTest, InjectsFailures) {
  SimulatedFileSystem file_system(1);
  const auto file = file_system.open_file("/a", OpenMode::create_or_truncate);
  file_system.schedule_failures(1, 1);
  file->write_at(0, Bytes{1});
  EXPECT_ERROR(file->sync_data(), io_failure, "cannot sync /a");
  file->sync_data();
  file_system.set_failure_rates({.write = 1});
  EXPECT_ERROR(file->write_at(0, Bytes{1}), io_failure, "cannot write /a");
  EXPECT_EQ(file_system.get_injected_failure_count(), 2);
}

TEST(SimulatedFileSystemTest, EnforcesCapacity) {
  SimulatedFileSystem file_system(1);
  file_system.set_capacity(100);
  const auto file = file_system.open_file("/a", OpenMode::create_or_truncate);
  file->allocate_space(90);
  EXPECT_EQ(file_system.get_available_bytes("/"), 10);
  EXPECT_ERROR(file->write_at(95, Bytes(6)), io_failure, "no space left");
  file->write_at(0, Bytes(100));
  file_system.remove_file("/a");
  EXPECT_EQ(file_system.get_available_bytes("/"), 100);
}

TEST(SimulatedFileSystemTest, RestoredDirectoryIsDurableAndHasNewIdentities) {
  SimulatedFileSystem file_system(1);
  file_system.create_directories("/d/e");
  replace_file(file_system, "/d/e/a", Bytes{1});
  const Bytes identity = file_system.open_file("/d/e/a", OpenMode::read_only)->get_identity();
  const DirectoryImage image = file_system.copy_directory("/d");
  replace_file(file_system, "/d/b", Bytes{2});
  file_system.restore_directory("/d", image);
  file_system.lose_power();
  EXPECT_THAT(file_system.list_directory("/d"), testing::ElementsAre("e"));
  EXPECT_EQ(read_file(file_system, "/d/e/a"), Bytes{1});
  EXPECT_NE(file_system.open_file("/d/e/a", OpenMode::read_only)->get_identity(), identity);
}

}  // namespace
}  // namespace lemark
