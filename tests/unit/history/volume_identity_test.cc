#include "archive/volume_identity.h"

#include <gtest/gtest.h>

#include <sstream>

namespace lemark {
namespace {

TEST(VolumeIdentityTest, NamesTheServerOfANetworkMount) {
  const auto find_server = [](uint64_t mount_id) {
    std::istringstream mount_table(
        "4 1 0:40 / /mnt/a rw shared:7 - nfs4 filer-a:/export/ledger rw\n"
        "41 1 0:41 / /mnt/b rw - nfs [fd00::1]:/export rw\n"
        "42 1 0:42 / /mnt/c rw - cifs //filer-c/share/ledger rw\n"
        "43 1 0:43 / /mnt/d rw - tmpfs scratch rw\n");
    return find_mount_server(mount_table, mount_id);
  };
  EXPECT_EQ(find_server(4), "filer-a");
  EXPECT_EQ(find_server(41), "[fd00::1]");
  EXPECT_EQ(find_server(42), "//filer-c");
  EXPECT_EQ(find_server(43), "");
  EXPECT_EQ(find_server(44), "");
}

}  // namespace
}  // namespace lemark
