// The structures that keep the audit's memory and its directory listings independent of the ledger's age.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>
#include <random>

#include "audit/file_backed_vector.h"
#include "audit/segment_files.h"
#include "execution_model/model_partitions.h"

namespace lemark {
namespace {

TEST(FileBackedVectorTest, AgreesWithAVector) {
  std::mt19937_64 random(1);
  FileBackedVector<uint64_t> actual;
  std::vector<uint64_t> expected;
  for (size_t step = 1; step <= 100'000; ++step) {
    actual.push_back(expected.emplace_back(10 * expected.size()));
    const size_t position = random() % expected.size();
    ASSERT_EQ(actual.get_element(position), expected[position]);
    if (step % 50 != 0) continue;
    actual.set_element(position, expected[position] ^= 1);
    ASSERT_EQ(actual.find_lower_bound(expected[position], std::identity()), position);
    if (step % 30'000 != 0) continue;
    expected.resize(expected.size() / 3);
    actual.truncate_to(expected.size());
  }
  const FileBackedVector<uint64_t> copy = actual;
  ASSERT_EQ(copy.size(), expected.size());
  for (size_t position = 0; position < expected.size(); ++position)
    ASSERT_EQ(copy.get_element(position), expected[position]);
}

// All keys are in one partition, which is summarized several times. Entry N has time N.
void check_reuse(LogIndex reused_index) {
  constexpr LogIndex last_index = 400'000;
  constexpr Timestamp window = 250'000;
  ModelPartitions<ReferenceModel> partitions;
  for (LogIndex index = 1; index <= last_index; ++index) {
    partitions.add_use({{0, index == last_index ? reused_index : index},
                        index,
                        index,
                        index,
                        index - std::min(index, window)});
  }
  partitions.check_partition(0);
}

TEST(ReferencePartitionsTest, RetainsAReferenceForExactlyTheWindow) {
  EXPECT_NO_THROW(check_reuse(149'999));
  EXPECT_THAT([] { check_reuse(150'000); },
              testing::ThrowsMessage<ModelViolation>(testing::HasSubstr("reference of entry 150000 again")));
}

TEST(SegmentFilesTest, ListsOnlyTheSubdirectoriesAroundAnIndex) {
  const TemporaryDirectory root;
  const auto create_object = [&](const std::string& name) {
    create_directories((root.get_path() / "bucket" / name).parent_path());
    const std::ofstream file(root.get_path() / "bucket" / name);
  };
  constexpr LogIndex boundary = 700'000 * archive_directory_entry_count;
  const std::vector<IndexRange> ranges{{boundary - 5, boundary + 4}, {boundary + 5, boundary + 9}};
  for (const IndexRange range : ranges) create_object(format_object_name(range, ObjectKind::frames, {}));
  create_object(format_archive_directory(1) + "/malformed.frames");

  SegmentFiles files(root.get_path(), ObjectKind::frames);
  EXPECT_THAT(files.find_files(boundary + 4),
              testing::ElementsAre(testing::Field(&SegmentFile::range, ranges[0])));
  EXPECT_THAT(files.find_files(boundary + 10), testing::IsEmpty());
  std::vector<IndexRange> visited_ranges;
  files.visit_files({boundary - 1, UINT64_MAX},
                    [&](const SegmentFile& file) { visited_ranges.push_back(file.range); });
  EXPECT_EQ(visited_ranges, ranges);
  EXPECT_THROW(files.find_files(1), Error);
}

}  // namespace
}  // namespace lemark
