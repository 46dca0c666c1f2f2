#include "testing/error_matchers.h"
#include "testing/test_genesis.h"
#include "unit/history/history_fixture.h"

namespace lemark {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

const TestChain& get_chain() {
  static const TestChain chain(15, 16);
  return chain;
}

// Calls `handle_write` before each write of frames.
struct ObservedArchive final : ForwardingArchive {
  using ForwardingArchive::ForwardingArchive;

  void write_object(const std::string& name, ByteView content) override {
    if (name.ends_with(".frames")) handle_write();
    ForwardingArchive::write_object(name, content);
  }

  std::function<void()> handle_write;
};

// One segment is evicted, and the others are sealed but not uploaded.
class ArchiveRegistryTest : public testing::Test {
 protected:
  ArchiveRegistryTest() {
    replica_.commit_from(1);
    replica_.history->seal_segment();
    replica_.archive_segments(0);
    replica_.seal_segments();
  }

  void restart_replica() {
    replica_.restart();
    replica_.commit_from(1);
  }
  // Returns the previous content of `root`.
  DirectoryImage mount_volume(const std::string& root, const DirectoryImage& volume) {
    DirectoryImage previous = file_system_.copy_directory(root);
    file_system_.restore_directory(root, volume);
    return previous;
  }
  void remove_markers() {
    file_system_.remove_directory("/archive0/identity");
    file_system_.remove_directory("/archive1/identity");
    file_system_.remove_file("/data-signer/archives");
  }
  void expect_refusal(const std::string& cause) {
    EXPECT_THAT(replica_.archive_segments(0), HasSubstr(cause));
    replica_.scrub_all_segments();
    EXPECT_EQ(replica_.get_totals().unarchived_count, replica_.get_totals().segment_count - 1);
    EXPECT_THAT(replica_.history->get_store().get_damaged_ranges(), IsEmpty());
  }
  void expect_eviction() {
    EXPECT_EQ(replica_.archive_segments(0), "");
    EXPECT_EQ(replica_.get_totals().resident_bytes, 0);
    replica_.expect_complete_history();
  }
  ArchiveRegistry make_registry_of_other_ledger() {
    file_system_.create_directories("/other-signer");
    return {file_system_,
            "/other-signer",
            std::make_shared<const ConfigurationHistory>(make_test_genesis(3, 4)),
            0,
            replica_.options.archives,
            1,
            1};
  }

  SimulatedFileSystem file_system_{1};
  TestReplica replica_{file_system_, get_chain(), 32, 2};
};

TEST(ArchiveRegistry, EvictsNothingToOutdatedCopiesOfTheArchives) {
  const TestChain chain(60, 16);
  SimulatedFileSystem file_system(1);
  TestReplica replica(file_system, chain, 32, 2);
  replica.commit_from(1);
  const auto archive_new_segments = [&](int segment_count) {
    for (int count = 0; count < segment_count; ++count) replica.history->seal_segment();
    return replica.archive_segments(0);
  };
  std::map<std::string, DirectoryImage> volumes;
  const auto swap_volumes = [&] {
    for (auto& [root, volume] : volumes)
      file_system.restore_directory(root, std::exchange(volume, file_system.copy_directory(root)));
  };
  EXPECT_EQ(archive_new_segments(1), "");
  for (const char* root : {"/archive0", "/archive1"}) volumes[root] = file_system.copy_directory(root);
  EXPECT_EQ(archive_new_segments(5), "");

  swap_volumes();
  EXPECT_THAT(archive_new_segments(2), HasSubstr("identity marker"));
  EXPECT_EQ(replica.get_totals().unarchived_count, 2);
  swap_volumes();
  EXPECT_EQ(archive_new_segments(0), "");
  replica.expect_complete_history();
}

TEST_F(ArchiveRegistryTest, EmptyMountPointIsNeitherWrittenNorCounted) {
  const DirectoryImage volume = mount_volume("/archive1", {});
  expect_refusal("lacks this replica's identity marker");
  restart_replica();
  expect_refusal("adopt-archive /archive1");
  EXPECT_THAT(mount_volume("/archive1", volume).files, IsEmpty());
  expect_eviction();
}

TEST_F(ArchiveRegistryTest, VolumeThatIsUnmountedDuringAnUploadIsNotCounted) {
  const auto archive = std::make_shared<ObservedArchive>(replica_.options.archives[1]);
  archive->handle_write = [this] { mount_volume("/archive1", {}); };
  replica_.options.archives[1] = archive;
  restart_replica();
  expect_refusal("identity marker");
}

TEST_F(ArchiveRegistryTest, EmptyLocationThatReplacesAnArchiveIsRefused) {
  file_system_.create_directories("/mistyped");
  replica_.options.archives[1] = make_directory_archive(file_system_, "/mistyped", "r0");
  restart_replica();
  expect_refusal("adopt-archive /mistyped");
  EXPECT_THAT(file_system_.copy_directory("/mistyped").files, IsEmpty());
}

TEST_F(ArchiveRegistryTest, NewArchiveCountsOnlyOnceAMajorityHasReachedIt) {
  const Catalog catalog(file_system_, "/empty-catalog", {}, 8);
  const auto verify_location = [&](ReplicaId replica, const std::string& root) {
    const std::string signer_directory = "/signer-" + format_replica_name(replica);
    for (const std::string& path : {root, signer_directory}) file_system_.create_directories(path);
    const auto archive = make_directory_archive(file_system_, root, "writer");
    ArchiveRegistry(file_system_, signer_directory,
                    std::make_shared<const ConfigurationHistory>(get_chain().genesis), replica, {archive}, 2,
                    1)
        .verify_archive(*archive, catalog);
  };
  EXPECT_ERROR(verify_location(0, "/mistyped"), unavailable, "only 1 of the required 2");
  EXPECT_ERROR(verify_location(1, "/shared"), unavailable, "only 1 of the required 2");
  verify_location(2, "/shared");
  verify_location(1, "/shared");
  EXPECT_ERROR(verify_location(0, "/mistyped"), unavailable, "only 1 of the required 2");
  verify_location(0, "/shared");
}

TEST_F(ArchiveRegistryTest, SwappedVolumesAreReadButNotCounted) {
  mount_volume("/archive0", mount_volume("/archive1", file_system_.copy_directory("/archive0")));
  expect_refusal("identity marker");
  replica_.expect_complete_history();
}

TEST_F(ArchiveRegistryTest, OneArchiveAtTwoLocationsCountsOnce) {
  struct AliasedArchive final : ForwardingArchive {
    using ForwardingArchive::ForwardingArchive;
    std::string get_location() const override { return "/alias"; }
  };
  replica_.options.archives[1] = std::make_shared<AliasedArchive>(replica_.options.archives[0]);
  restart_replica();
  expect_refusal("same storage as the archive /archive0");
}

TEST_F(ArchiveRegistryTest, CopyOfAnArchiveAtANewLocationCounts) {
  file_system_.create_directories("/copy");
  mount_volume("/copy", file_system_.copy_directory("/archive0"));
  replica_.options.archives[1] = make_directory_archive(file_system_, "/copy", "r0");
  restart_replica();
  expect_eviction();
}

TEST_F(ArchiveRegistryTest, AdoptedReplacementIsFilledAndItsPredecessorIsRefused) {
  const DirectoryImage old_volume = mount_volume("/archive1", {});
  Archive& archive = *replica_.options.archives[1];
  replica_.registry->adopt_archive(archive);
  expect_eviction();
  replica_.scrub_all_segments();
  file_system_.remove_directory("/archive0");
  replica_.expect_complete_history();
  mount_volume("/archive1", old_volume);
  EXPECT_ERROR(replica_.registry->verify_archive(archive, replica_.history->get_store().get_catalog()),
               unavailable, "identity marker");
}

TEST_F(ArchiveRegistryTest, ArchiveWithoutMarkersIsRecognizedByItsSegments) {
  remove_markers();
  const DirectoryImage volume = mount_volume("/archive1", {});
  expect_refusal("holds nothing of this ledger");
  restart_replica();
  expect_refusal("holds nothing of this ledger");
  EXPECT_THAT(mount_volume("/archive1", volume).files, IsEmpty());
  expect_eviction();
}

TEST_F(ArchiveRegistryTest, ArchiveOfAnotherLedgerIsRefusedWithAndWithoutMarkers) {
  ArchiveRegistry registry = make_registry_of_other_ledger();
  const Catalog catalog(file_system_, "/other-catalog", {}, 8);
  Archive& archive = *replica_.options.archives[0];
  EXPECT_ERROR(registry.verify_archive(archive, catalog), unavailable, "another ledger");
  remove_markers();
  EXPECT_ERROR(registry.verify_archive(archive, catalog), unavailable, "another ledger");
  EXPECT_ERROR(registry.adopt_archive(archive), unavailable, "another ledger");
  EXPECT_FALSE(file_system_.has_path("/archive0/identity"));
}

}  // namespace
}  // namespace lemark
