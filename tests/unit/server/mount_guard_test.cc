#include "startup/mount_guard.h"

#include "archive/forwarding_archive.h"
#include "history/archive_registry.h"
#include "testing/error_matchers.h"

namespace lemark {
namespace {

// Has only a location, and discards writes.
struct BucketStub final : ForwardingArchive {
  explicit BucketStub(std::string location) : ForwardingArchive(nullptr), url(std::move(location)) {}

  std::string get_location() const override { return url; }
  void write_object(const std::string& /*name*/, ByteView /*content*/) override {}

  std::string url;
};

void write_claim(const std::string& url, bool allow_local_archives) {
  make_bucket_guard(std::make_shared<BucketStub>(url), allow_local_archives)
      ->write_object(fmt::format("{}/r0", archive_claim_directory), {});
}

TEST(BucketGuardTest, ExemptsOnlyLoopbackUrlsAndOnlyWithAllowLocalArchives) {
  for (const char* url :
       {"http://127.0.0.1:9000/bucket", "https://localhost/bucket", "http://[::1]/bucket"}) {
    EXPECT_NO_THROW(write_claim(url, true));
    EXPECT_ERROR(write_claim(url, false), unavailable, "adopt-archive");
  }
  for (const char* url : {"https://s3.example/bucket", "http://127.0.0.1.example/bucket"})
    EXPECT_ERROR(write_claim(url, true), unavailable, "adopt-archive");
}

}  // namespace
}  // namespace lemark
