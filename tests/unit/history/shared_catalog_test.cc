#include "history/shared_catalog.h"

#include "testing/error_matchers.h"
#include "testing/test_batch.h"
#include "testing/test_genesis.h"
#include "unit/history/history_fixture.h"

namespace lemark {
namespace {

using testing::IsEmpty;

// With segments of 32 entries, its catalog has two levels of pages, and there are two reference tables.
const TestChain& get_catalog_chain() {
  static const TestChain chain(270, 16);
  return chain;
}

SharedCatalog open_replica_catalog(TestReplica& replica) {
  return {*replica.history, replica.bind_verifier()};
}

class SharedCatalogTest : public testing::Test {
 protected:
  SharedCatalogTest() {
    proposer_.commit_from(1);
    proposer_.seal_segments();
  }

  // A restart has cut one segment of `replica`, and those before it have a later closing certificate.
  static void build_cut_history(TestReplica& replica, const History& source) {
    const LogIndex cut_index = get_catalog_chain().frames[23].frame->header.first_index;
    ASSERT_LT(source.open_segment(cut_index)->get_range().first_index, cut_index);
    replica.commit_from(cut_index);
    replica.seal_segments();
    replica.rebuild_range(*make_history_source(source), {1, cut_index - 1});
  }
  // Both replicas must compute the same root after each extension.
  CatalogRoot certify_history(TestReplica& proposer, TestReplica& signer) {
    proposer.archive_segments(0);
    signer.archive_segments(0);
    return certify_archived_history(proposer, signer);
  }
  CatalogRoot certify_archived_history(TestReplica& proposer, TestReplica& signer) {
    CatalogRoot root;
    while (const auto extension = open_replica_catalog(proposer).build_extension(root, 0)) {
      const CatalogRoot signed_root =
          open_replica_catalog(signer).apply_extension(root, *extension, configurations_);
      root = open_replica_catalog(proposer).apply_extension(root, *extension, configurations_);
      EXPECT_EQ(signed_root.compute_version(), root.compute_version());
    }
    EXPECT_EQ(count_segments(root.segments), proposer.get_totals().segment_count);
    return root;
  }
  CatalogRoot certify_history() {
    signer_.commit_from(1);
    signer_.seal_segments();
    return certify_history(proposer_, signer_);
  }
  // Starts the new replica as from a snapshot after the root's checkpoint, and backfills the entries after
  // `root`.
  void start_new_replica(const CatalogRoot& root) {
    const LogIndex first_index = get_catalog_chain().get_last_index() + 1;
    new_replica_.restart();
    new_replica_.commit_from(first_index);
    new_replica_.rebuild_range(*make_history_source(*proposer_.history),
                               {root.get_last_index() + 1, first_index - 1});
    open_replica_catalog(new_replica_).verify_checkpoint(root.checkpoint);
  }
  std::vector<std::filesystem::path> list_pages(const std::string& root) {
    std::vector<std::filesystem::path> paths;
    for (const auto& [path, image] : file_system_.copy_directory(root).files) {
      if (path.string().starts_with("catalog-")) paths.push_back(root / path);
    }
    return paths;
  }

  SimulatedFileSystem file_system_{1};
  const ConfigurationHistory configurations_{get_catalog_chain().genesis};
  TestReplica proposer_{file_system_, get_catalog_chain(), 32, 2, "/proposer"};
  TestReplica signer_{file_system_, get_catalog_chain(), 32, 2, "/signer"};
  TestReplica new_replica_{file_system_, get_catalog_chain(), 32, 2, "/new"};
};

TEST_F(SharedCatalogTest, NewReplicaAdoptsSegmentsAndTablesWithoutReadingThem) {
  const CatalogRoot root = certify_history();
  ASSERT_EQ(root.segments.front().level, 2);
  const auto counts = count_archive_reads(new_replica_);
  start_new_replica(root);
  EXPECT_EQ(open_replica_catalog(new_replica_).adopt_root(root), proposer_.get_totals().segment_count);
  EXPECT_THAT(new_replica_.history->get_missing_ranges(), IsEmpty());
  EXPECT_EQ(count_segments(root.tables), 2);
  EXPECT_FALSE(new_replica_.history->get_reference_tree().build_next_table());
  EXPECT_EQ(counts->content_bytes, 0);
  new_replica_.expect_complete_history(7);
}

TEST_F(SharedCatalogTest, EstimateOfOldEntriesReadsNoAdoptedPage) {
  const CatalogRoot root = certify_history();
  const auto counts = count_archive_reads(new_replica_);
  start_new_replica(root);
  open_replica_catalog(new_replica_).adopt_root(root);
  counts->read_count = 0;
  const TestChain& chain = get_catalog_chain();
  EXPECT_GE(new_replica_.history->estimate_last_index_created_by(test_time + 5, chain.get_last_index()),
            chain.transfer_indexes[5]);
  EXPECT_EQ(counts->read_count, 0);
}

TEST_F(SharedCatalogTest, NewReplicaLearnsTheSpellingsOfAdoptedReferences) {
  LeafList leaves;
  leaves.append(
      {.kind = EntryKind::transfer, .body = TransferBody{{.member = "bank01", .reference = "old "}}});
  proposer_.history->get_spellings().add_leaves(leaves);
  EXPECT_ERROR(certify_history(), unavailable, "unknown to this replica");
  signer_.history->get_spellings().add_leaves(leaves);
  const CatalogRoot root = certify_history(proposer_, signer_);
  start_new_replica(root);
  open_replica_catalog(new_replica_).adopt_root(root);
  new_replica_.restart();
  EXPECT_THAT(new_replica_.history->get_spellings().list_spellings("bank01", "old"),
              testing::ElementsAre("old "));
}

TEST_F(SharedCatalogTest, AdoptionFillsAGapThatEndsWithinAPage) {
  const CatalogRoot root = certify_history();
  new_replica_.commit_from(get_catalog_chain().frames[101].frame->header.first_index);
  open_replica_catalog(new_replica_).adopt_root(root);
  for (const IndexRange range : new_replica_.history->get_missing_ranges()) {
    EXPECT_LT(range.get_entry_count(), 48);
    new_replica_.rebuild_range(*make_history_source(*proposer_.history), range);
  }
  new_replica_.seal_segments();
  new_replica_.archive_segments(0);
  new_replica_.restart();
  new_replica_.commit_from(1);
  new_replica_.expect_complete_history(7);
}

TEST_F(SharedCatalogTest, OtherBoundariesCertificatesAndFormatsAreVerified) {
  build_cut_history(signer_, *proposer_.history);
  signer_.remove_member_index();
  certify_history(proposer_, signer_);
  const CatalogRoot root = certify_history(signer_, proposer_);
  start_new_replica(root);
  open_replica_catalog(new_replica_).adopt_root(root);
  new_replica_.expect_complete_history(7);
}

TEST_F(SharedCatalogTest, ExtensionReachesABoundaryThatARestartHasNotMoved) {
  TestReplica replica(file_system_, get_catalog_chain(), 2048, 2, "/restarted");
  replica.options.segment_bytes = 1;
  replica.restart();
  replica.commit_from(1);
  replica.seal_segments();
  // Its segments end only at multiples of segment_entry_count.
  TestReplica signer(file_system_, get_catalog_chain(), 2048, 2, "/aligned");
  signer.commit_from(1);
  signer.seal_segments();
  for (TestReplica* archiving_replica : {&replica, &signer}) archiving_replica->archive_segments(UINT64_MAX);
  const CatalogExtension extension = open_replica_catalog(replica).build_extension({}, 0).value();
  EXPECT_GT(extension.segments.size(), max_extension_record_count);
  EXPECT_GE(open_replica_catalog(signer).apply_extension({}, extension, configurations_).get_last_index(),
            2047);
}

TEST_F(SharedCatalogTest, SegmentThatHidesAReferenceIsNotSigned) {
  proposer_.remove_key_entries(
      [](uint64_t entry) { return (entry & ~key_value_mask) == compute_reference_key("bank01", "r100"); });
  EXPECT_ERROR(certify_history(), bad_signature, "differs from this replica's entries");
}

TEST_F(SharedCatalogTest, EditedExtensionIsNotSigned) {
  const CatalogRoot root = certify_history();
  const auto apply_edited = [&](const std::function<void(CatalogExtension&)>& edit_extension) {
    CatalogExtension extension = open_replica_catalog(proposer_).build_extension({}, 0).value();
    edit_extension(extension);
    open_replica_catalog(signer_).apply_extension({}, extension, configurations_);
  };
  const auto apply_manifest = [&](const std::function<void(SegmentManifest&)>& edit_manifest) {
    apply_edited([&](CatalogExtension& extension) {
      SegmentRecord& record = extension.segments[1];
      SegmentManifest manifest = proposer_.history->get_store().read_manifest(record);
      edit_manifest(manifest);
      const Bytes encoded = encode_segment_manifest(manifest);
      record = make_segment_record(manifest, encoded);
      record.state = SegmentState::evicted;
      proposer_.options.archives[0]->write_object(
          format_object_name(record.range, ObjectKind::manifest, record.manifest.digest), encoded);
    });
  };
  EXPECT_ERROR(apply_edited([](auto& extension) { extension.segments[3].created_at = {}; }), bad_signature,
               "differs");
  EXPECT_ERROR(
      apply_edited([](auto& extension) { extension.segments.erase(extension.segments.begin() + 3); }),
      bad_signature, "does not continue");
  EXPECT_ERROR(apply_edited([&](auto& extension) {
                 extension.tables.emplace_back(root.tables[0].record).manifest =
                     root.tables[1].record.manifest;
               }),
               bad_signature, "table");
  EXPECT_ERROR(apply_manifest([](auto& manifest) { manifest.certificate.signatures.pop_back(); }),
               bad_signature, "");
  EXPECT_ERROR(apply_manifest([](auto& manifest) {
                 manifest.certificate = *get_catalog_chain().certificates.rbegin()->second;
               }),
               bad_signature, "closing certificate");
  EXPECT_ERROR(apply_manifest([](auto& manifest) {
                 manifest.certificate = *get_catalog_chain().certificates.begin()->second;
               }),
               bad_signature, "closing certificate");
  EXPECT_ERROR(apply_manifest([](auto& manifest) { manifest.chunks[0].extent.digest[0] ^= 1; }),
               bad_signature, "differs");
}

TEST_F(SharedCatalogTest, CatalogNeedsAMajorityAndThisTree) {
  CertifiedCatalog catalog{certify_history()};
  const auto verify_catalog = [&] {
    verify_certified_catalog(configurations_, parse_certified_catalog(encode_certified_catalog(catalog)));
  };
  for (const ReplicaId replica : {0, 2}) {
    EXPECT_ERROR(verify_catalog(), bad_signature, "fewer than a majority");
    catalog.signatures.push_back({replica, make_replica_key(replica).sign_message(encode_catalog_statement(
                                               test_origin, catalog.root.compute_version()))});
  }
  verify_catalog();
  catalog.root.segments[0].record.created_at = {};
  EXPECT_ERROR(verify_catalog(), bad_signature, "");
  catalog.root.checkpoint.root[0] ^= 1;
  EXPECT_ERROR(open_replica_catalog(signer_).verify_checkpoint(catalog.root.checkpoint), bad_signature,
               "not in this replica's tree");
}

TEST_F(SharedCatalogTest, NothingIsAdoptedUnlessTwoArchivesHoldIt) {
  const CatalogRoot root = certify_history();
  start_new_replica(root);
  file_system_.restore_directory("/archive1", {});
  EXPECT_ERROR(open_replica_catalog(new_replica_).adopt_root(root), unavailable, "/archive1");
}

TEST_F(SharedCatalogTest, AdoptionDoesNotWaitForTheRefillOfAReplacedArchive) {
  const CatalogRoot root = certify_history();
  start_new_replica(root);
  file_system_.restore_directory("/archive1", {});
  for (const auto& archive : new_replica_.options.archives) new_replica_.registry->adopt_archive(*archive);
  const auto is_being_filled = [&](Archive& archive) {
    return is_refill_pending(file_system_, new_replica_.registry->get_signer_directory(),
                             archive.get_location());
  };
  EXPECT_EQ(open_replica_catalog(new_replica_).adopt_root(root, is_being_filled),
            proposer_.get_totals().segment_count);
  new_replica_.archive_segments(0);
  EXPECT_GE(new_replica_.list_files("/archive1", ".frames").size(), count_segments(root.segments));
}

TEST_F(SharedCatalogTest, CertificationFillsAnArchiveThatWasAddedLater) {
  signer_.commit_from(1);
  signer_.seal_segments();
  for (TestReplica* replica : {&proposer_, &signer_}) {
    const auto archives = replica->options.archives;
    replica->options.archives.pop_back();
    replica->restart();
    replica->commit_from(1);
    replica->archive_segments(UINT64_MAX);
    replica->options.archives = archives;
    replica->restart();
    replica->commit_from(1);
  }
  const CatalogRoot root = certify_archived_history(proposer_, signer_);
  EXPECT_EQ(proposer_.list_files("/archive1", "").size(), proposer_.list_files("/archive0", "").size());
  start_new_replica(root);
  open_replica_catalog(new_replica_).adopt_root(root);
  file_system_.remove_directory("/archive0");
  new_replica_.expect_complete_history(7);
}

TEST_F(SharedCatalogTest, CertificationFillsAnArchiveThatWasJustReplaced) {
  proposer_.archive_segments(UINT64_MAX);
  file_system_.restore_directory("/archive1", {});
  proposer_.registry->adopt_archive(*proposer_.options.archives[1]);
  certify_archived_history(proposer_, proposer_);
  EXPECT_EQ(proposer_.list_files("/archive1", "").size(), proposer_.list_files("/archive0", "").size());
}

TEST_F(SharedCatalogTest, RefillCopiesThePagesAndManifestsOfTheCatalog) {
  const CatalogRoot root = certify_history();
  file_system_.restore_directory("/archive1", {});
  signer_.registry->adopt_archive(*signer_.options.archives[1]);
  HistoryMaintenance maintenance(*signer_.history, *signer_.registry, 0, 0);
  maintenance.set_certified_root(std::make_shared<const CatalogRoot>(root));
  while (maintenance.run_step(false).has_progressed) continue;
  EXPECT_EQ(maintenance.get_refill_count(), 0);
  start_new_replica(root);
  file_system_.remove_directory("/archive0");
  open_replica_catalog(new_replica_).adopt_root(root);
  new_replica_.expect_complete_history(7);
}

TEST_F(SharedCatalogTest, TablesBeyondTheSegmentsAreNeitherCertifiedNorAdopted) {
  const CatalogRoot full_root = certify_history();
  const SharedCatalog catalog = open_replica_catalog(proposer_);
  const ReferenceTree& tree = proposer_.history->get_reference_tree();
  CatalogRoot root = catalog.apply_extension({}, catalog.build_extension({}, 0).value(), configurations_);
  const SegmentRecord late_table = full_root.tables.back().record;
  ASSERT_GT(tree.get_last_covered_index(late_table), root.get_last_index());
  CatalogExtension extension{.table_format_id = root.table_format_id, .tables = {late_table}};
  EXPECT_ERROR(catalog.apply_extension(root, extension, configurations_), unavailable,
               "after the catalog's last index");

  // As an earlier release has certified it.
  root.tables = {{late_table}};
  start_new_replica(root);
  open_replica_catalog(new_replica_).adopt_root(root);
  EXPECT_EQ(new_replica_.history->get_reference_tree().get_store().get_catalog().get_totals().segment_count,
            0);
  extension = catalog.build_extension(root, 0).value();
  extension.tables.clear();
  EXPECT_THAT(catalog.apply_extension(root, extension, configurations_).tables, IsEmpty());
}

TEST_F(SharedCatalogTest, LogKeepsAdoptedFramesUntilTwoArchivesAreVerified) {
  const CatalogRoot root = certify_history();
  new_replica_.commit_from(1);
  start_new_replica(root);
  ASSERT_GT(open_replica_catalog(new_replica_).adopt_root(root), 0);
  for (const char* archive : {"/archive0", "/archive1"})
    file_system_.corrupt_byte(proposer_.list_files(archive, ".frames").at(20), 100);
  new_replica_.archive_segments(0);
  const std::vector<IndexRange> damaged_ranges = new_replica_.history->get_store().get_damaged_ranges();
  ASSERT_THAT(damaged_ranges, testing::SizeIs(1));
  EXPECT_ERROR(new_replica_.log->read_frames(1, 1), not_found, "");
  new_replica_.rebuild_range(*make_log_source(*new_replica_.history, *new_replica_.log, new_replica_.options),
                             damaged_ranges.front(), true);
  new_replica_.archive_segments(0);
  EXPECT_ERROR(new_replica_.log->read_frames(root.get_last_index() / 2, 1), not_found, "");
  new_replica_.expect_complete_history();
}

TEST_F(SharedCatalogTest, ScrubbingRepairsTheManifestsOfAnotherProposer) {
  const CatalogRoot root = certify_history();
  const auto paths = proposer_.list_files("/archive1", ".manifest");
  for (const auto& path : paths) {
    if (path.parent_path().filename() == format_archive_directory(0)) file_system_.remove_file(path);
  }
  ScrubCursor cursor;
  for (uint64_t step = 0; step < count_segments(root.segments); ++step)
    open_replica_catalog(new_replica_).scrub_manifest(root, cursor);
  EXPECT_EQ(proposer_.list_files("/archive1", ".manifest"), paths);
}

TEST_F(SharedCatalogTest, AdoptionToleratesOneUnreachableArchive) {
  const CatalogRoot root = certify_history();
  start_new_replica(root);
  const DirectoryImage archive_image = file_system_.copy_directory("/archive1");
  for (const char* archive : {"/archive0", "/archive1"}) file_system_.remove_directory(archive);
  EXPECT_ERROR(open_replica_catalog(new_replica_).adopt_root(root), unavailable, "0 archives have a copy");
  file_system_.restore_directory("/archive1", archive_image);
  EXPECT_EQ(open_replica_catalog(new_replica_).adopt_root(root), proposer_.get_totals().segment_count);
  new_replica_.expect_complete_history(7);
}

TEST_F(SharedCatalogTest, EditedPagesCauseErrorsUntilOneArchiveIsIntact) {
  const CatalogRoot root = certify_history();
  start_new_replica(root);
  const SharedCatalog catalog = open_replica_catalog(new_replica_);
  catalog.adopt_root(root);
  std::map<std::filesystem::path, Bytes> intact_pages;
  for (const auto& path : list_pages("/archive1")) intact_pages[path] = read_file(file_system_, path);
  for (const char* archive : {"/archive0", "/archive1"}) {
    for (const auto& path : list_pages(archive)) file_system_.corrupt_byte(path, 20);
  }
  EXPECT_ERROR(new_replica_.history->find_reference(make_search(5)), unavailable, "cannot read a page");
  new_replica_.history->get_store().discard_lost_records();
  EXPECT_EQ(catalog.adopt_root(root), 0);
  EXPECT_ERROR(new_replica_.history->find_reference(make_search(5)), unavailable, "");

  for (const auto& [path, content] : intact_pages) replace_file(file_system_, path, content);
  ScrubCursor cursor;
  for (uint64_t step = 0; step < count_segments(root.segments) / 8; ++step) catalog.scrub_pages(root, cursor);
  for (const auto& path : list_pages("/archive1")) {
    EXPECT_EQ(read_file(file_system_, "/archive0" / path.lexically_relative("/archive1")),
              read_file(file_system_, path));
  }
  EXPECT_GT(catalog.adopt_root(root), 0);
  new_replica_.expect_complete_history(7);
}

}  // namespace
}  // namespace lemark
