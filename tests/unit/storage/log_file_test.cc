#include "storage/log_file.h"

#include <gtest/gtest.h>

#include "testing/fault_sweep.h"

namespace lemark {
namespace {

constexpr LogIndex frame_count = 4;

class LogFileReaderTest : public testing::Test {
 protected:
  LogFileReaderTest() {
    encode_log_file_header(1, content_);
    for (LogIndex index = 1; index <= frame_count; ++index) {
      offsets_.push_back(content_.size());
      FrameContent frame{.header = {1, 1, index, 1, 1},
                         .control_entries = {{EntryKind::nonce, Bytes(1500, 7)}},
                         .salt_key = SaltKey{},
                         .version = salted_format_version};
      frame.salt_key->fill(9);
      encode_log_record(encode_frame(frame), 1, 0, content_);
    }
  }

  // Returns the number of valid records, and sets damaged_ranges_.
  size_t scan_content(Bytes content, uint64_t base_offset = 0) {
    content.resize(content.size() + 4096);
    replace_file(file_system_, "/log", ByteView(content).subspan(base_offset));
    LogFileReader reader(file_system_.open_file("/log", OpenMode::read_only), 1, base_offset, UINT64_MAX,
                         base_offset);
    damaged_ranges_.clear();
    for (size_t record_count = 0;;) {
      while (reader.read_record()) ++record_count;
      const auto range = reader.skip_damage();
      if (!range) return record_count;
      damaged_ranges_.push_back(*range);
    }
  }

  SimulatedFileSystem file_system_{1};
  Bytes content_;
  std::vector<uint64_t> offsets_;
  std::vector<DamagedRange> damaged_ranges_;
};

TEST_F(LogFileReaderTest, ContinuesAfterAnyCorruptByte) {
  for (uint64_t offset = 0; offset < offsets_.back(); offset += offset < 100 ? 1 : 37) {
    Bytes content = content_;
    content[offset] ^= 1;
    ASSERT_EQ(scan_content(content), offset < offsets_[0] ? frame_count : frame_count - 1) << offset;
    ASSERT_EQ(damaged_ranges_.size(), 1) << offset;
    ASSERT_FALSE(damaged_ranges_[0].is_torn) << offset;
  }
}

TEST_F(LogFileReaderTest, DistinguishesATornLastRecordFromACorruptOne) {
  ASSERT_EQ(scan_content(to_bytes(ByteView(content_).first(content_.size() - 100))), frame_count - 1);
  EXPECT_TRUE(damaged_ranges_.at(0).is_torn);

  Bytes content = content_;
  std::fill_n(&content[(offsets_.back() / 512 + 1) * 512], 512, 0);
  ASSERT_EQ(scan_content(content), frame_count - 1);
  EXPECT_TRUE(damaged_ranges_.at(0).is_torn);

  content = content_;
  content[offsets_.back() + 700] ^= 1;
  ASSERT_EQ(scan_content(content), frame_count - 1);
  EXPECT_FALSE(damaged_ranges_.at(0).is_torn);
}

TEST_F(LogFileReaderTest, ReadsTheTailOfAFile) {
  EXPECT_EQ(scan_content(content_, offsets_[1]), frame_count - 1);
  EXPECT_TRUE(damaged_ranges_.empty());
}

}  // namespace
}  // namespace lemark
