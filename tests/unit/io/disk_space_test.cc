#include "io/disk_space.h"

#include <gtest/gtest.h>
#include <sys/mount.h>

#include "common/temporary_directory.h"

namespace lemark {
namespace {

constexpr uint64_t mebibyte = uint64_t{1} << 20;

// The signer directory is a tmpfs of 16 MiB, so its reserve file has 4 MiB.
class DiskSpaceTest : public testing::Test {
 protected:
  void SetUp() override {
    file_system_.create_directories(signer_directory_);
    if (mount("tmpfs", signer_directory_.c_str(), "tmpfs", 0, "size=16m") != 0)
      GTEST_SKIP() << "mounting a tmpfs requires root";
    disk_space_.emplace(DiskSpaceOptions{directory_.get_path(), directory_.get_path(), signer_directory_,
                                         8 * mebibyte, [] { std::this_thread::yield(); }});
  }
  void TearDown() override {
    disk_space_.reset();
    umount2(signer_directory_.c_str(), MNT_DETACH);
  }

  std::shared_ptr<File> create_file(const std::string& name) {
    return file_system_.open_file(signer_directory_ / name, OpenMode::create_or_truncate);
  }
  static bool wait_until_true(const std::function<bool()>& is_true) {
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(30);
    while (std::chrono::steady_clock::now() < deadline) {
      if (is_true()) return true;
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
    return false;
  }

  FileSystem& file_system_ = get_posix_file_system();
  TemporaryDirectory directory_;
  const std::filesystem::path signer_directory_ = directory_.get_path() / "signer";
  std::optional<DiskSpace> disk_space_;
};

TEST_F(DiskSpaceTest, SparseReserveFileIsAllocated) {
  create_file("space-reserve")->truncate_to(4 * mebibyte);
  ASSERT_EQ(file_system_.get_available_bytes(signer_directory_), 16 * mebibyte);
  disk_space_->start_monitoring();
  EXPECT_TRUE(
      wait_until_true([&] { return file_system_.get_available_bytes(signer_directory_) == 12 * mebibyte; }));
}

TEST_F(DiskSpaceTest, SignerVolumeIsExhaustedOnlyWhileItIsLow) {
  const auto filler = create_file("filler");
  filler->allocate_space(16 * mebibyte - mebibyte / 2);
  disk_space_->start_monitoring();
  ASSERT_TRUE(wait_until_true([&] { return disk_space_->get_status().directory_name == "signer"; }));
  EXPECT_TRUE(disk_space_->has_exhausted_volume());

  filler->truncate_to(16 * mebibyte - 3 * mebibyte / 2);
  ASSERT_TRUE(wait_until_true([&] { return disk_space_->get_status().directory_name.empty(); }));
  EXPECT_FALSE(disk_space_->has_exhausted_volume());
}

}  // namespace
}  // namespace lemark
