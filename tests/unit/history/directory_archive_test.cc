#include <fstream>

#include "testing/error_matchers.h"
#include "unit/history/history_fixture.h"

namespace lemark {
namespace {

// Calls `handle_rename` before the next rename, as if the write had stalled until then.
class StallingFileSystem final : public FileSystem {
 public:
  using Path = std::filesystem::path;

  std::shared_ptr<File> open_file(const Path& path, OpenMode mode) override {
    return disk.open_file(path, mode);
  }
  bool has_path(const Path& path) const override { return disk.has_path(path); }
  std::vector<std::string> list_directory(const Path& path) const override {
    return disk.list_directory(path);
  }
  void create_directories(const Path& path) override { disk.create_directories(path); }
  void rename_file(const Path& source, const Path& target) override {
    if (handle_rename)
      std::exchange(handle_rename, nullptr)(source, target);
    else
      disk.rename_file(source, target);
  }
  void remove_file(const Path& path) override { disk.remove_file(path); }
  void sync_directory(const Path& path) override { disk.sync_directory(path); }
  uint64_t get_available_bytes(const Path& path) const override { return disk.get_available_bytes(path); }

  SimulatedFileSystem disk{1};
  std::function<void(const Path&, const Path&)> handle_rename;
};

TEST(DirectoryArchiveTest, LateWriteCompletesWithItsOwnContent) {
  StallingFileSystem file_system;
  file_system.create_directories("/archive");
  const auto archive = make_directory_archive(file_system, "/archive", "r0");
  file_system.handle_rename = [&](const auto& first_source, const auto& first_target) {
    file_system.handle_rename = [&](const auto& second_source, const auto& second_target) {
      file_system.disk.rename_file(first_source, first_target);
      file_system.disk.rename_file(second_source, second_target);
    };
    describe_failure([&] { archive->write_object("0/second", to_byte_view("second")); });
  };
  archive->write_object("0/first", to_byte_view("first"));
  EXPECT_EQ(to_string_view(archive->read_back_object("0/first", 99)), "first");
  EXPECT_EQ(to_string_view(archive->read_back_object("0/second", 99)), "second");
}

// A symbolic link stands for the mount point.
class VolumeArchiveTest : public testing::Test {
 protected:
  VolumeArchiveTest() {
    for (const char* name : {"volume", "other"}) std::filesystem::create_directories(directory_ / name);
    mount_volume("volume");
  }
  ~VolumeArchiveTest() override { std::filesystem::remove_all(directory_); }

  void mount_volume(const std::string& name) const {
    std::filesystem::remove(directory_ / "archive");
    std::filesystem::create_directory_symlink(name, directory_ / "archive");
  }

  const std::filesystem::path directory_ =
      std::filesystem::path(testing::TempDir()) / fmt::format("lemark-volume-archive-{}", getpid());
  const std::shared_ptr<Archive> archive_ = make_volume_archive(directory_ / "archive", "r0");
};

TEST_F(VolumeArchiveTest, VolumeThatIsMountedBetweenTwoChecksIsNeitherWrittenNorReadBack) {
  archive_->write_object("identity/marker", to_byte_view("marker"));
  mount_volume("other");
  make_volume_archive(directory_ / "archive", "r1")->write_object("0/stray", to_byte_view("stray"));
  EXPECT_ERROR(archive_->read_back_object("0/stray", 9), unavailable, "mounted or unmounted");
  EXPECT_ERROR(archive_->write_object("0/object", to_byte_view("object")), unavailable,
               "mounted or unmounted");
  mount_volume("volume");
  archive_->reset_volume_binding();
  EXPECT_ERROR(archive_->read_back_object("0/object", 9), not_found,
               (directory_ / "archive/0/object").string());
}

TEST_F(VolumeArchiveTest, UploadRemovesOnlyOldTemporaryFiles) {
  const std::filesystem::path directory = directory_ / "volume/0";
  std::filesystem::create_directories(directory);
  for (const char* name : {"old.tmp", "old.index", "new.tmp"}) std::ofstream(directory / name) << name;
  for (const char* name : {"old.tmp", "old.index"})
    last_write_time(directory / name, std::filesystem::file_time_type::clock::now() - std::chrono::hours(48));
  archive_->write_object("0/new.frames", to_byte_view("frames"));
  EXPECT_THAT(get_posix_file_system().list_directory(directory),
              testing::ElementsAre("new.frames", "new.tmp", "old.index"));
}

}  // namespace
}  // namespace lemark
