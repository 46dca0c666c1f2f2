#include "io/file_system.h"

#include "common/temporary_directory.h"
#include "testing/error_matchers.h"
#include "testing/fault_sweep.h"

namespace lemark {
namespace {

// The contract that the POSIX and the simulated file system share. The parameter selects the former.
class FileSystemTest : public testing::TestWithParam<bool> {
 protected:
  FileSystemTest() { file_system_.create_directories(directory_); }

  std::string read_text(const std::string& name) {
    return std::string(to_string_view(read_file(file_system_, directory_ / name)));
  }
  void write_text(const std::string& name, std::string_view text) {
    replace_file(file_system_, directory_ / name, to_byte_view(text));
  }
  Bytes get_identity(const std::string& name) {
    return file_system_.open_file(directory_ / name, OpenMode::read_only)->get_identity();
  }

  TemporaryDirectory temporary_directory_;
  SimulatedFileSystem simulated_file_system_{1};
  FileSystem& file_system_ = GetParam() ? get_posix_file_system() : simulated_file_system_;
  std::filesystem::path directory_ = temporary_directory_.get_path() / "parent" / "child";
};

INSTANTIATE_TEST_SUITE_P(PosixAndSimulated, FileSystemTest, testing::Bool());

TEST_P(FileSystemTest, ReadsWritesAllocatesAndTruncates) {
  const auto file = file_system_.open_file(directory_ / "a", OpenMode::create_or_truncate);
  file->write_at(2, to_byte_view("abc"));
  file->allocate_space(7);
  file->allocate_space(1);
  EXPECT_EQ(read_text("a"), std::string("\0\0abc\0\0", 7));
  file->truncate_to(3);
  file->allocate_space(5);
  EXPECT_EQ(read_text("a"), std::string("\0\0a\0\0", 5));
  EXPECT_ERROR(read_file_range(*file, 3, 4), corrupt_data, "found 2");
}

// The POSIX file system writes the whole 512 KiB blocks of such a file with O_DIRECT.
TEST_P(FileSystemTest, WritesLargeFiles) {
  for (const size_t size : {size_t{512} << 10, (size_t{1} << 20) + 12'345}) {
    Bytes content(size);
    for (size_t offset = 0; offset < size; ++offset) content[offset] = offset % 251;
    const auto file = file_system_.open_file(directory_ / "a", OpenMode::create_or_truncate);
    file->write_at(0, content);
    EXPECT_TRUE(read_file_range(*file, 1, size - 1) == Bytes(content.begin() + 1, content.end()));
    EXPECT_TRUE(read_file(file_system_, directory_ / "a") == content);
  }
}

TEST_P(FileSystemTest, ListsRenamesAndRemoves) {
  write_text("b", "1");
  write_text("a", "2");
  file_system_.create_directories(directory_ / "c");
  EXPECT_THAT(file_system_.list_directory(directory_), testing::ElementsAre("a", "b", "c"));
  file_system_.rename_file(directory_ / "a", directory_ / "b");
  EXPECT_EQ(read_text("b"), "2");
  file_system_.remove_file(directory_ / "b");
  EXPECT_THAT(file_system_.list_directory(directory_), testing::ElementsAre("c"));
  EXPECT_GT(file_system_.get_available_bytes(directory_), 0);
}

TEST_P(FileSystemTest, NamesMissingPaths) {
  EXPECT_FALSE(file_system_.has_path(directory_ / "absent"));
  EXPECT_ERROR(read_text("absent"), not_found, "absent");
  EXPECT_ERROR(write_text("absent/a", ""), not_found, "absent");
  EXPECT_ERROR(file_system_.remove_file(directory_ / "absent"), not_found, "absent");
  EXPECT_ERROR(file_system_.list_directory(directory_ / "absent"), not_found, "absent");
}

TEST_P(FileSystemTest, IdentitySurvivesRenameButNotCopy) {
  write_text("a", "1");
  write_text("copy", "1");
  const Bytes identity = get_identity("a");
  file_system_.rename_file(directory_ / "a", directory_ / "b");
  EXPECT_EQ(get_identity("b"), identity);
  EXPECT_NE(get_identity("copy"), identity);
}

TEST(PosixFileSystemTest, LockIsExclusiveUntilClose) {
  const TemporaryDirectory directory;
  const auto open_lock_file = [&] {
    return get_posix_file_system().open_file(directory.get_path() / "lock", OpenMode::create_or_truncate);
  };
  auto holder = open_lock_file();
  holder->acquire_lock();
  EXPECT_ERROR(open_lock_file()->acquire_lock(), io_failure, "another process");
  holder.reset();
  EXPECT_NO_THROW(open_lock_file()->acquire_lock());
}

struct ReplaceFileScenario {
  explicit ReplaceFileScenario(SimulatedFileSystem& disk) : file_system(disk) {
    replace_file(file_system, "/a", old_content);
  }
  void run() {
    replace_file(file_system, "/a", new_content);
    has_returned = true;
  }
  void check() {
    EXPECT_THAT(read_file(file_system, "/a"),
                testing::AnyOf(new_content, has_returned ? new_content : old_content));
  }

  SimulatedFileSystem& file_system;
  Bytes old_content = Bytes(2000, 1);
  Bytes new_content = Bytes(3000, 2);
  bool has_returned = false;
};

TEST(ReplaceFileTest, IsAtomicAndDurableUnderEveryFault) { run_fault_sweep<ReplaceFileScenario>(50); }

}  // namespace
}  // namespace lemark
