#include "storage/log_file.h"
#include "testing/error_matchers.h"
#include "testing/fault_sweep.h"
#include "unit/history/history_fixture.h"

namespace lemark {
namespace {

const TestChain& get_archiver_chain() {
  static const TestChain chain(15, 16);
  return chain;
}

// Acknowledges writes, but stores other bytes.
struct CorruptingArchive final : ForwardingArchive {
  using ForwardingArchive::ForwardingArchive;

  std::string get_location() const override { return "corrupting"; }
  void write_object(const std::string& name, ByteView content) override {
    Bytes edited = to_bytes(content);
    if (name.ends_with(".frames")) edited.back() ^= 1;
    ForwardingArchive::write_object(name, edited);
  }
};

class ArchiverTest : public testing::Test {
 protected:
  ArchiverTest() {
    replica_.commit_from(1);
    replica_.seal_segments();
  }

  void restart_replica() {
    replica_.restart();
    replica_.commit_from(1);
  }
  bool has_first_log_segment() const { return file_system_.has_path(first_log_path_); }

  SimulatedFileSystem file_system_{1};
  TestReplica replica_{file_system_, get_archiver_chain(), 32, 2};
  const std::string first_log_path_ = "/data/log/" + format_log_file_name(1);
};

TEST_F(ArchiverTest, KeepsLocalCopiesUpToTheRetentionLimitUnlessTheDiskIsLow) {
  EXPECT_EQ(replica_.archive_segments(replica_.get_totals().resident_bytes), "");
  EXPECT_EQ(replica_.get_totals().evicted_count, 1);
  EXPECT_EQ(replica_.get_totals().unarchived_count, 0);
  replica_.archive_segments(UINT64_MAX, true);
  EXPECT_EQ(replica_.get_totals().resident_bytes, 0);
  EXPECT_THAT(file_system_.list_directory("/data/history"),
              testing::ElementsAre("catalog", "layouts", "spellings"));
  EXPECT_FALSE(has_first_log_segment());
  restart_replica();
  replica_.expect_complete_history();
}

TEST_F(ArchiverTest, DeletesNothingWithOneArchive) {
  replica_.options.archives.pop_back();
  restart_replica();
  EXPECT_EQ(replica_.archive_segments(0, true), "");
  EXPECT_EQ(replica_.get_totals().unarchived_count, 0);
  EXPECT_EQ(replica_.get_totals().evicted_count, 0);
  EXPECT_TRUE(has_first_log_segment());
}

TEST_F(ArchiverTest, DeletesNothingWhileAnArchiveIsDownAndThenResumes) {
  file_system_.remove_directory("/archive1");
  EXPECT_THAT(replica_.archive_segments(0, true), testing::HasSubstr("/archive1 does not exist"));
  EXPECT_EQ(replica_.get_totals().evicted_count, 0);
  EXPECT_TRUE(has_first_log_segment());
  file_system_.create_directories("/archive1");
  EXPECT_EQ(replica_.archive_segments(0), "");
  EXPECT_EQ(replica_.get_totals().resident_bytes, 0);
}

TEST_F(ArchiverTest, DeletesNothingIfAnArchiveStoresWrongBytes) {
  replica_.options.archives[1] = std::make_shared<CorruptingArchive>(replica_.options.archives[1]);
  restart_replica();
  EXPECT_THAT(replica_.archive_segments(0), testing::HasSubstr("archive corrupting"));
  EXPECT_EQ(replica_.get_totals().evicted_count, 0);
}

TEST_F(ArchiverTest, VerifiesAgainBeforeItEvicts) {
  replica_.archive_segments(UINT64_MAX);
  for (const char* root : {"/archive0", "/archive1"}) {
    for (const auto& path : replica_.list_files(root, "")) file_system_.remove_file(path);
  }
  replica_.archive_segments(0);
  file_system_.remove_directory("/archive0");
  replica_.expect_complete_history();
}

TEST_F(ArchiverTest, ReadsAroundBadArchiveCopiesAndRepairsThem) {
  replica_.archive_segments(0);
  const auto paths = replica_.list_files("/archive0", "");
  for (const auto& path : paths) file_system_.corrupt_byte(path, 20);
  restart_replica();
  replica_.expect_complete_history();
  EXPECT_EQ(replica_.scrub_all_segments(), paths.size());
  file_system_.remove_directory("/archive1");
  restart_replica();
  replica_.expect_complete_history();
}

TEST_F(ArchiverTest, RepairsLocalCopiesFromAnArchive) {
  replica_.archive_segments(UINT64_MAX);
  file_system_.corrupt_byte(first_log_path_, 200);
  file_system_.remove_file(replica_.list_files("/data/history", ".index").back());
  replica_.expect_complete_history();
  replica_.archive_segments(UINT64_MAX);  // The failed reads have marked both segments as suspect.
  for (const char* root : {"/archive0", "/archive1"}) file_system_.remove_directory(root);
  replica_.expect_complete_history();
}

TEST_F(ArchiverTest, UnreachableArchivesMakeHistoryUnavailableButNotDamaged) {
  replica_.archive_segments(0);
  for (const char* root : {"/archive0", "/archive1"}) file_system_.remove_directory(root);
  EXPECT_ERROR(replica_.history->find_reference({"bank01", "r1"}), unavailable, "/archive1");
  replica_.scrub_all_segments();
  EXPECT_THAT(replica_.history->get_store().get_damaged_ranges(), testing::IsEmpty());
}

TEST_F(ArchiverTest, ReplicasShareArchivedFramesAndIndexes) {
  replica_.archive_segments(0);
  const size_t object_count = replica_.list_files("/archive0", "").size();
  TestReplica other(file_system_, get_archiver_chain(), 32, 2, "/other");
  other.commit_from(1);
  other.seal_segments();
  other.archive_segments(0);
  EXPECT_EQ(replica_.list_files("/archive0", "").size(), object_count);
}

TEST_F(ArchiverTest, HealthyArchiveGetsEverySegmentWhileEvictionFails) {
  TestReplica replica(file_system_, get_archiver_chain(), 32, 2, "/other");
  replica.commit_from(1);
  replica.history->seal_segment();
  replica.archive_segments(UINT64_MAX);
  replica.seal_segments();
  file_system_.remove_directory("/archive1");
  EXPECT_THAT(replica.archive_segments(0), testing::HasSubstr("/archive1 does not exist"));
  EXPECT_THAT(replica.list_files("/archive0", ".frames"),
              testing::SizeIs(replica.get_totals().segment_count));
  EXPECT_EQ(replica.get_totals().evicted_count, 0);
}

TEST_F(ArchiverTest, UploadsResumeAtTheOldestSegmentAfterAnOutage) {
  Archiver archiver(replica_.history->get_store(), replica_.bind_verifier(), UINT64_MAX, 0);
  file_system_.remove_directory("/archive1");
  for (int step = 0; step < 2; ++step) archiver.run_step(false);
  file_system_.create_directories("/archive1");
  for (int step = 0; step < 2; ++step) archiver.run_step(false);
  EXPECT_THAT(replica_.list_files("/archive0", ".frames"), testing::SizeIs(2));
  EXPECT_EQ(replica_.get_totals().segment_count - replica_.get_totals().unarchived_count, 2);
}

TEST_F(ArchiverTest, ScrubUploadsNoSegmentAheadOfAnOlderOne) {
  Archiver(replica_.history->get_store(), replica_.bind_verifier(), UINT64_MAX, 2).scrub_segment();
  EXPECT_EQ(replica_.history->get_store().get_catalog().find_record_from(1)->state, SegmentState::archived);
  EXPECT_THAT(replica_.list_files("/archive0", ".frames"), testing::SizeIs(1));
}

TEST_F(ArchiverTest, ReadsEachObjectOnceAfterItsUploadAndOnceBeforeItsEviction) {
  struct MeasuringArchive final : ForwardingArchive {
    using ForwardingArchive::ForwardingArchive;

    Bytes read_range(const std::string& name, uint64_t offset, size_t max_bytes) override {
      return record_read(name, ForwardingArchive::read_range(name, offset, max_bytes));
    }
    Bytes read_back_object(const std::string& name, size_t max_bytes) override {
      return record_read(name, ForwardingArchive::read_back_object(name, max_bytes));
    }
    Bytes record_read(const std::string& name, Bytes content) {
      read_bytes["/archive1/" + name] += content.size();
      return content;
    }

    std::map<std::string, size_t> read_bytes;  // By path.
  };
  const auto archive = std::make_shared<MeasuringArchive>(replica_.options.archives[1]);
  replica_.options.archives[1] = archive;
  restart_replica();
  size_t expected_read_count = 0;
  for (const uint64_t local_retention_bytes : {UINT64_MAX, uint64_t{0}}) {
    EXPECT_EQ(replica_.archive_segments(local_retention_bytes), "");
    ++expected_read_count;
    const auto paths = replica_.list_files("/archive1", "");
    ASSERT_EQ(paths.size(), 3 * replica_.get_totals().segment_count);
    for (const auto& path : paths)
      EXPECT_EQ(archive->read_bytes[path], expected_read_count * read_file(file_system_, path).size())
          << path;
  }
}

TEST_F(ArchiverTest, SegmentThatAnArchiveRefusesBlocksNoOtherEviction) {
  struct RefusingArchive final : ForwardingArchive {
    using ForwardingArchive::ForwardingArchive;

    Bytes read_back_object(const std::string& name, size_t max_bytes) override {
      if (name.find(fmt::format("/{:020}-", 1)) != std::string::npos)
        throw_error(ErrorCode::unavailable, "refused");
      return ForwardingArchive::read_back_object(name, max_bytes);
    }
  };
  replica_.archive_segments(UINT64_MAX);
  replica_.options.archives[1] = std::make_shared<RefusingArchive>(replica_.options.archives[1]);
  restart_replica();
  Archiver archiver(replica_.history->get_store(), replica_.bind_verifier(), 0, 0);
  const uint64_t segment_count = replica_.get_totals().segment_count;
  for (uint64_t step = 0; step < 2 * segment_count; ++step) archiver.run_step(false);
  EXPECT_EQ(replica_.get_totals().evicted_count, segment_count - 1);
}

TEST_F(ArchiverTest, RewritesAnObjectWhoseReadsFailInAResponsiveArchive) {
  struct ChecksummingArchive final : ForwardingArchive {
    using ForwardingArchive::ForwardingArchive;

    void write_object(const std::string& name, ByteView content) override {
      written_names.insert(name);
      ForwardingArchive::write_object(name, content);
    }
    Bytes read_back_object(const std::string& name, size_t max_bytes) override {
      if (name.ends_with(".index") && !written_names.contains(name))
        throw_error(ErrorCode::unavailable, "the transfer was closed");
      return ForwardingArchive::read_back_object(name, max_bytes);
    }

    std::set<std::string> written_names;
  };
  replica_.archive_segments(UINT64_MAX);
  replica_.options.archives[1] = std::make_shared<ChecksummingArchive>(replica_.options.archives[1]);
  restart_replica();
  EXPECT_EQ(replica_.archive_segments(0), "");
  EXPECT_EQ(replica_.get_totals().resident_bytes, 0);
}

TEST_F(ArchiverTest, RewritesACatalogFileThatWasRemoved) {
  file_system_.remove_file("/data/history/catalog");
  EXPECT_EQ(replica_.archive_segments(0), "");
  restart_replica();
  replica_.expect_complete_history();
}

TEST(ScrubTest, ReturnsToOldSegmentsWhileSealingIsFaster) {
  const TestChain chain(200, 16);
  SimulatedFileSystem file_system(1);
  TestReplica replica(file_system, chain, 32, 2);
  replica.commit_from(1);
  Archiver archiver(replica.history->get_store(), replica.bind_verifier(), UINT64_MAX, 0);
  std::filesystem::path removed_path;
  for (int step = 0; step < 20; ++step) {
    for (int count = 0; count < 2; ++count) replica.history->seal_segment();
    archiver.scrub_segment();
    if (step > 0) continue;
    removed_path = replica.list_files("/archive1", ".frames").at(0);
    file_system.remove_file(removed_path);
  }
  EXPECT_TRUE(file_system.has_path(removed_path));
}

TEST(RefillTest, FillsAReplacedArchiveAcrossARestartAndCountsWhatRemains) {
  const TestChain chain(400, 16);
  SimulatedFileSystem file_system(1);
  TestReplica replica(file_system, chain, 32, 2);
  replica.commit_from(1);
  replica.seal_segments();
  replica.archive_segments(0);
  file_system.restore_directory("/archive1", {});
  replica.registry->adopt_archive(*replica.options.archives[1]);
  const auto run_steps = [&](int step_count) {
    replica.restart();
    replica.commit_from(1);
    HistoryMaintenance maintenance(*replica.history, *replica.registry, 0, 0);
    for (int step = 0; step < step_count; ++step) maintenance.run_step(false);
    return maintenance.get_refill_count();
  };
  const uint64_t initial_count = run_steps(1);
  EXPECT_GT(initial_count, 64);
  EXPECT_GT(run_steps(17), 0);
  EXPECT_LT(run_steps(1), initial_count);
  EXPECT_EQ(run_steps(20), 0);
  EXPECT_EQ(replica.list_files("/archive1", "").size(), replica.list_files("/archive0", "").size());
  file_system.remove_directory("/archive0");
  replica.expect_complete_history(7);
}

struct ReadOnlyArchive final : ForwardingArchive {
  using ForwardingArchive::ForwardingArchive;

  void write_object(const std::string& /*name*/, ByteView /*content*/) override {
    throw_error(ErrorCode::unavailable, "the volume is read-only");
  }
};

class ArchiveChangeTest : public testing::Test {
 protected:
  ArchiveChangeTest() { archives_ = replica_.options.archives; }

  void configure_archives(const std::vector<size_t>& indexes) {
    replica_.options.archives.clear();
    for (const size_t index : indexes) replica_.options.archives.push_back(archives_.at(index));
    replica_.restart();
    replica_.commit_from(1);
  }
  // Returns the number of segments that the refill has not reached.
  uint64_t run_maintenance() {
    HistoryMaintenance maintenance(*replica_.history, *replica_.registry, 0, 0);
    for (int step = 0; step < 40; ++step) maintenance.run_step(false);
    replica_.log->remove_files_below(maintenance.get_first_resident_index());
    return maintenance.get_refill_count();
  }
  void expect_all_segments(const std::string& root) {
    EXPECT_THAT(replica_.list_files(root, ".frames"), testing::SizeIs(replica_.get_totals().segment_count))
        << root;
  }

  SimulatedFileSystem file_system_{1};
  TestReplica replica_{file_system_, get_archiver_chain(), 32, 4};
  std::vector<std::shared_ptr<Archive>> archives_;
};

TEST_F(ArchiveChangeTest, RefillWaitsForAThirdArchiveThatIsDown) {
  configure_archives({0, 1});
  replica_.seal_segments();
  run_maintenance();
  configure_archives({0, 1, 2});
  replica_.registry->adopt_archive(*archives_[2]);
  const DirectoryImage image = file_system_.copy_directory("/archive2");
  file_system_.remove_directory("/archive2");
  EXPECT_GE(run_maintenance(), replica_.get_totals().segment_count);
  file_system_.restore_directory("/archive2", image);
  EXPECT_EQ(run_maintenance(), 0);
  expect_all_segments("/archive2");
}

TEST_F(ArchiveChangeTest, UploadsPrecedeTheRefill) {
  configure_archives({0, 1});
  replica_.history->seal_segment();
  run_maintenance();
  replica_.registry->adopt_archive(*archives_[1]);
  replica_.seal_segments();
  HistoryMaintenance maintenance(*replica_.history, *replica_.registry, 0, 0);
  ASSERT_GT(replica_.get_totals().unarchived_count, 1);
  while (replica_.get_totals().unarchived_count > 0) {
    ASSERT_TRUE(maintenance.run_step(false).has_progressed);
    ASSERT_GE(maintenance.get_refill_count(), replica_.get_totals().segment_count);
  }
  while (maintenance.run_step(false).has_progressed) continue;
  EXPECT_EQ(maintenance.get_refill_count(), 0);
}

TEST_F(ArchiveChangeTest, StepThatIndexesSegmentsAlsoUploadsTheBacklog) {
  configure_archives({0, 1});
  replica_.history->seal_segment();
  run_maintenance();
  replica_.registry->adopt_archive(*archives_[1]);
  replica_.history->seal_segment();
  file_system_.remove_file("/data/history/spellings");
  replica_.restart();
  HistoryMaintenance maintenance(*replica_.history, *replica_.registry, 0, 0);
  maintenance.run_step(false);
  ASSERT_GT(maintenance.get_refill_count(), 0);
  // The spelling index has not scanned the segments that another replica has built.
  TestReplica peer(file_system_, get_archiver_chain(), 32, 0, "/peer");
  peer.commit_from(replica_.history->get_last_index() + 1);
  peer.seal_segments();
  SegmentStore& store = peer.history->get_store();
  for (uint64_t position = 0; const auto record = store.get_catalog().find_record_at(position); ++position) {
    replica_.history->get_store().add_segment(
        {store.read_manifest(*record), store.read_local_object(*record, nullptr, ObjectKind::index).content},
        {});
  }
  ASSERT_GT(replica_.get_totals().unarchived_count, 1);
  maintenance.run_step(false);
  EXPECT_EQ(replica_.get_totals().unarchived_count, 0);
}

TEST_F(ArchiveChangeTest, MarkerIsRenewedAfterTheSegmentCountHasFallen) {
  configure_archives({0, 1});
  replica_.seal_segments();
  run_maintenance();
  const DirectoryImage clone = file_system_.copy_directory("/archive1");
  // As after a wipe, this catalog has fewer archived segments than the marker's generation.
  Catalog catalog(file_system_, "/data/other-catalog", Digest{}, 4);
  catalog.put_record(*replica_.history->get_store().get_catalog().find_record_at(0));
  replica_.registry->verify_archive(*archives_[1], catalog);
  file_system_.restore_directory("/archive1", clone);
  EXPECT_ERROR(replica_.registry->verify_archive(*archives_[1], catalog), unavailable, "adopt-archive");
}

TEST_F(ArchiveChangeTest, OutageOfOneTargetDoesNotStopTheRefillOfAnother) {
  configure_archives({0, 1, 2});
  replica_.seal_segments();
  run_maintenance();
  configure_archives({0, 2, 3});
  replica_.registry->adopt_archive(*archives_[3]);
  file_system_.remove_directory("/archive2");
  EXPECT_GE(run_maintenance(), replica_.get_totals().segment_count);
  expect_all_segments("/archive3");
}

TEST_F(ArchiveChangeTest, UnreadableSegmentDoesNotBlockTheRefill) {
  configure_archives({0, 1});
  replica_.seal_segments();
  run_maintenance();
  configure_archives({0, 1, 2});
  replica_.registry->adopt_archive(*archives_[2]);
  file_system_.remove_file(replica_.list_files("/archive0", ".frames").at(1));
  const DirectoryImage image = file_system_.copy_directory("/archive1");
  file_system_.remove_directory("/archive1");
  EXPECT_EQ(run_maintenance(), 1);
  EXPECT_THAT(replica_.list_files("/archive2", ".frames"),
              testing::SizeIs(replica_.get_totals().segment_count - 1));
  file_system_.restore_directory("/archive1", image);
  EXPECT_EQ(run_maintenance(), 0);
  expect_all_segments("/archive2");
}

TEST_F(ArchiveChangeTest, CloneThatLacksTheLastEvictedSegmentIsNotCounted) {
  configure_archives({0, 1});
  Archiver archiver(replica_.history->get_store(), replica_.bind_verifier(), 0, 0);
  replica_.history->seal_segment();
  ASSERT_TRUE(archiver.run_step(false).has_progressed);
  const DirectoryImage clone = file_system_.copy_directory("/archive1");
  replica_.history->seal_segment();
  ASSERT_TRUE(archiver.run_step(false).has_progressed);
  ASSERT_EQ(replica_.get_totals().evicted_count, 2);
  file_system_.restore_directory("/archive1", clone);
  EXPECT_THAT(describe_failure([&] { replica_.bind_verifier()(*archives_[1]); }),
              testing::HasSubstr("adopt-archive"));
}

TEST_F(ArchiveChangeTest, ArchiveThatReturnsToTheConfigurationIsFilled) {
  configure_archives({0, 1});
  replica_.history->seal_segment();
  run_maintenance();
  configure_archives({0, 2});
  replica_.registry->adopt_archive(*archives_[2]);
  replica_.seal_segments();
  run_maintenance();
  configure_archives({0, 1});
  EXPECT_EQ(run_maintenance(), 0);
  expect_all_segments("/archive1");
}

TEST_F(ArchiveChangeTest, RemovalOfOneOfThreeArchivesFillsTheOthers) {
  configure_archives({0, 1, 2});
  replica_.history->seal_segment();
  run_maintenance();
  const DirectoryImage image = file_system_.copy_directory("/archive2");
  file_system_.remove_directory("/archive2");
  replica_.seal_segments();
  run_maintenance();
  file_system_.restore_directory("/archive2", image);
  configure_archives({1, 2});
  EXPECT_EQ(run_maintenance(), 0);
  expect_all_segments("/archive2");
}

TEST_F(ArchiveChangeTest, ReadOnlyArchivesSupplyTheRefill) {
  configure_archives({0, 1});
  replica_.history->seal_segment();
  run_maintenance();
  for (const size_t index : {0, 1}) archives_[index] = std::make_shared<ReadOnlyArchive>(archives_[index]);
  configure_archives({0, 1, 2, 3});
  for (const size_t index : {2, 3}) replica_.registry->adopt_archive(*archives_[index]);
  replica_.seal_segments();
  // After these uploads, the markers of the read-only archives are due for renewal.
  Archiver archiver(replica_.history->get_store(), replica_.bind_verifier(), 0, 0);
  while (archiver.run_step(false).has_progressed) continue;
  EXPECT_EQ(run_maintenance(), 0);
  for (const char* root : {"/archive2", "/archive3"}) expect_all_segments(root);
}

// `damage_archive` gets the root of each archive, after the first of two replicas has evicted its segments.
void expect_repair_before_eviction(const std::function<void(TestReplica&, const char*)>& damage_archive) {
  const TestChain chain(12, 1000);
  SimulatedFileSystem file_system(1);
  TestReplica first(file_system, chain, 4096, 2, "/first");
  TestReplica last(file_system, chain, 4096, 2, "/last");
  for (TestReplica* replica : {&first, &last}) {
    replica->commit_from(1);
    replica->seal_segments();
    replica->archive_segments(UINT64_MAX);
  }
  first.archive_segments(0);
  std::map<std::filesystem::path, Bytes> expected_objects;
  for (const char* root : {"/archive0", "/archive1"}) {
    for (const auto& path : last.list_files(root, "")) expected_objects[path] = read_file(file_system, path);
  }
  for (const char* root : {"/archive0", "/archive1"}) damage_archive(last, root);
  EXPECT_EQ(last.archive_segments(0), "");
  EXPECT_EQ(last.get_totals().resident_bytes, 0);
  for (const auto& [path, content] : expected_objects)
    EXPECT_EQ(read_file(file_system, path), content) << path;
  file_system.remove_directory("/archive0");
  first.expect_complete_history(97);
}

TEST(SharedArchiveTest, LastReplicaRepairsBothArchivesBeforeItEvicts) {
  expect_repair_before_eviction([](TestReplica& replica, const char* root) {
    for (const auto& path : replica.list_files(root, ".frames")) replica.file_system.corrupt_byte(path, 100);
  });
}

TEST(SharedArchiveTest, LastReplicaRepairsMissingIndexesAndTruncatedFramesBeforeItEvicts) {
  expect_repair_before_eviction([](TestReplica& replica, const char* root) {
    for (const auto& path : replica.list_files(root, ".index")) replica.file_system.remove_file(path);
    for (const auto& path : replica.list_files(root, ".frames"))
      replica.file_system.open_file(path, OpenMode::read_write)->truncate_to(9);
  });
}

// Seal, upload, read back, delete and repair, with a fault at any call.
struct LifecycleScenario {
  explicit LifecycleScenario(SimulatedFileSystem& disk) : replica(disk, get_archiver_chain(), 64, 2) {
    replica.commit_from(1);
  }
  void run() {
    replica.seal_segments();
    replica.archive_segments(0);
  }
  void check() {
    replica.restart();
    replica.commit_from(1);
    replica.expect_complete_history(17);
    run();
    ASSERT_EQ(replica.get_totals().evicted_count, 2);
    replica.file_system.lose_power();
    for (const char* root : {"/archive0", "/archive1"}) {
      const DirectoryImage image = replica.file_system.copy_directory(root);
      replica.file_system.remove_directory(root);
      replica.restart();
      replica.commit_from(1);
      replica.expect_complete_history(17);
      replica.file_system.restore_directory(root, image);
    }
  }

  TestReplica replica;
};

TEST(ArchiverFaultTest, LosesNothingUnderEveryFault) { run_fault_sweep<LifecycleScenario>(1); }

}  // namespace
}  // namespace lemark
