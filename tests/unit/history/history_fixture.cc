#include "unit/history/history_fixture.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "common/codec.h"
#include "testing/test_batch.h"
#include "testing/test_genesis.h"

namespace lemark {

TestChain::TestChain(size_t frame_count, size_t max_frame_transfer_count)
    : genesis(make_test_genesis(3, 3)), ledger(genesis, 1) {
  for (size_t frame_number = 1; frame_number <= frame_count; ++frame_number) {
    std::vector<TestTransfer> transfers(1 + frame_number * 7919 % max_frame_transfer_count);
    for (size_t offset = 0; offset < transfers.size(); ++offset) {
      const size_t number = transfer_indexes.size();
      transfers[offset] = {.reference = fmt::format("r{}", number),
                           .created_at = test_time + number,
                           .creditor_account = number % 10 == 0 ? "bank03" : "bank02",
                           .payload = fmt::format("payload {}", number)};
      transfer_indexes.push_back(leaves.size() + offset);
    }
    const std::vector batches{make_test_batch("bank01", transfers)};
    const bool has_checkpoint = frame_number % 3 == 0 || frame_number == frame_count;
    FrameOutput output = ledger.execute_frame({1, test_time, {}, batches, has_checkpoint});
    FrameContent content{
        .header = {1, 1, output.first_index, static_cast<uint32_t>(output.leaves.size()), test_time},
        .results = SharedBytes(encode_results(output.results)),
        .batches = compress_batches(batches)};
    for (size_t offset = 0; offset < output.leaves.size(); ++offset) {
      leaves.push_back(to_bytes(output.leaves.get_leaf(offset)));
    }
    if (has_checkpoint) {
      const Checkpoint checkpoint{content.header.get_last_id(),
                                  compute_root(ledger.get_tree().get_node_reader(), leaves.size())};
      content.proposal = {checkpoint};
      certificates[checkpoint.id.index] =
          std::make_shared<const CommitCertificate>(make_test_certificate(checkpoint, 0b011));
    }
    frames.push_back(make_committed_frame(encode_frame(content),
                                          std::make_shared<const LeafList>(std::move(output.leaves)),
                                          ledger.get_tree()));
  }
}

MerkleFrontier TestChain::get_frontier(uint64_t tree_size) const {
  for (const CommittedFrame& committed : frames) {
    if (committed.end_frontier.tree_size == tree_size) return committed.end_frontier;
  }
  return build_frontier(ledger.get_tree().get_node_reader(), tree_size);
}

ReferenceSearch make_search(size_t transfer_number) {
  return {"bank01", fmt::format("r{}", transfer_number)};
}

std::shared_ptr<ReadCounts> count_archive_reads(TestReplica& replica) {
  struct CountingArchive final : ForwardingArchive {
    using ForwardingArchive::ForwardingArchive;

    Bytes read_range(const std::string& name, uint64_t offset, size_t max_bytes) override {
      return count_read(name, ForwardingArchive::read_range(name, offset, max_bytes));
    }
    Bytes read_back_object(const std::string& name, size_t max_bytes) override {
      return count_read(name, ForwardingArchive::read_back_object(name, max_bytes));
    }
    Bytes count_read(const std::string& name, Bytes content) const {
      ++counts->read_count;
      if (name.ends_with(".index") || name.ends_with(".frames")) counts->content_bytes += content.size();
      return content;
    }

    std::shared_ptr<ReadCounts> counts;
  };
  auto counts = std::make_shared<ReadCounts>();
  for (std::shared_ptr<Archive>& archive : replica.options.archives) {
    const auto counting_archive = std::make_shared<CountingArchive>(archive);
    counting_archive->counts = counts;
    archive = counting_archive;
  }
  return counts;
}

TestReplica::TestReplica(SimulatedFileSystem& disk, const TestChain& source_chain,
                         uint64_t segment_entry_count, size_t archive_count, std::string data_directory)
    : file_system(disk),
      chain(source_chain),
      directory(std::move(data_directory)),
      options{.segment_entry_count = segment_entry_count, .catalog_page_entry_count = 8} {
  spdlog::set_level(spdlog::level::off);
  for (size_t number = 0; number < archive_count; ++number) {
    const std::string root = fmt::format("/archive{}", number);
    file_system.create_directories(root);
    options.archives.push_back(make_directory_archive(file_system, root, directory.filename()));
  }
  restart();
}

void TestReplica::restart() {
  static const SigningKey key = make_replica_key(0);
  history.reset();
  log.emplace(file_system, directory / "log", LogStoreOptions{.segment_bytes = 4096});
  log->replay_records(last_logged_index + 1, [](const LogRecord&) { return true; });
  history.emplace(file_system, directory / "history", options, chain.genesis, key, *log);
  const std::string signer_directory = directory.string() + "-signer";
  file_system.create_directories(signer_directory);
  registry.emplace(file_system, signer_directory, std::make_shared<const ConfigurationHistory>(chain.genesis),
                   0, options.archives, 1,
                   std::hash<std::string>()(signer_directory) + (++start_count << 32));
}

void TestReplica::commit_from(LogIndex first_index) {
  if (first_index > last_logged_index + 1) log->restart_at(first_index);
  const LogIndex first_unsealed_index = std::max(first_index, history->get_last_index() + 1);
  std::optional start = chain.get_frontier(first_unsealed_index);
  std::vector<CommittedFrame> frames;
  for (const CommittedFrame& committed : chain.frames) {
    const FrameHeader& header = committed.frame->header;
    if (header.first_index >= std::max(first_index, last_logged_index + 1))
      log->append_record(committed.frame);
    if (header.first_index >= first_unsealed_index) frames.push_back(committed);
    if (!committed.frame->proposal || header.get_last_id().index + 1 < first_unsealed_index) continue;
    history->append_commit(std::exchange(start, {}), std::exchange(frames, {}),
                           chain.certificates.at(header.get_last_id().index));
  }
  log->sync_records();
  last_logged_index = chain.get_last_index();
}

void TestReplica::seal_segments() {
  while (history->get_closed_segment_count() > 0) history->seal_segment();
}

void TestReplica::remove_key_entries(const std::function<bool(uint64_t)>& is_removed) {
  SegmentStore& store = history->get_store();
  for (uint64_t position = 0; const auto record = store.get_catalog().find_record_at(position); ++position) {
    EncodedSegment segment{store.read_manifest(*record),
                           store.read_local_object(*record, nullptr, ObjectKind::index).content};
    std::vector<uint64_t> entries = store.read_key_entries(*record, segment.manifest, 0, UINT64_MAX);
    std::erase_if(entries, is_removed);
    segment.index_object.resize(segment.manifest.buckets.front().offset);
    append_key_table(entries, segment);
    store.add_segment(segment,
                      store.read_local_object(*record, &segment.manifest, ObjectKind::frames).content);
  }
}

void TestReplica::add_key_entries(uint64_t position, size_t count, size_t min_bucket_count) {
  SegmentStore& store = history->get_store();
  const SegmentRecord record = store.get_catalog().find_record_at(position).value();
  EncodedSegment segment{store.read_manifest(record),
                         store.read_local_object(record, nullptr, ObjectKind::index).content};
  std::vector<uint64_t> entries = store.read_key_entries(record, segment.manifest, 0, UINT64_MAX);
  for (size_t number = 0; number < count; ++number)
    entries.push_back(compute_reference_key("bank03", std::to_string(number)));
  const size_t bucket_count = std::bit_ceil(std::max(min_bucket_count, entries.size() / 1024 + 1));
  std::ranges::sort(entries);
  Bytes& object = segment.index_object;
  object.resize(segment.manifest.buckets.front().offset);
  std::vector<size_t> offsets;
  for (const uint64_t entry : entries) {
    offsets.resize(get_bucket_index(entry, bucket_count) + 1, object.size());
    ByteWriter(object).write_fields(entry);
  }
  offsets.resize(bucket_count + 1, object.size());
  segment.manifest.buckets = make_extents(object, offsets);
  segment.manifest.index_object = make_extent(object, 0, object.size());
  store.add_segment(segment, store.read_local_object(record, &segment.manifest, ObjectKind::frames).content);
}

void TestReplica::remove_member_index() {
  const std::set keys{compute_member_key("bank01"), compute_member_key("bank02"),
                      compute_member_key("bank03")};
  remove_key_entries([&](uint64_t entry) {
    return (entry & key_value_mask) == key_value_mask || keys.contains(entry & ~key_value_mask);
  });
}

std::string TestReplica::archive_segments(uint64_t local_retention_bytes, bool is_disk_low) {
  HistoryMaintenance archiver(*history, *registry, local_retention_bytes, 0);
  ArchiverStep step{.has_progressed = true};
  while (step.has_progressed) step = archiver.run_step(is_disk_low);
  log->remove_files_below(archiver.get_first_resident_index());
  return step.error;
}

ArchiveVerifier TestReplica::bind_verifier() { return bind_archive_verifier(*history, *registry); }

uint64_t TestReplica::scrub_all_segments() {
  Archiver archiver(history->get_store(), bind_verifier(), UINT64_MAX, 0);
  uint64_t repaired_count = 0;
  for (uint64_t count = get_totals().segment_count; count > 0; --count) {
    repaired_count += archiver.scrub_segment().repaired_copy_count;
  }
  return repaired_count;
}

void TestReplica::rebuild_range(HistorySource& source, IndexRange range, bool is_in_log) {
  while (range.get_entry_count() > 0) {
    const MerkleFrontier start = source.find_segment_start(range);
    SegmentRebuild rebuild(start, range.last_index, is_in_log);
    while (!rebuild.is_complete()) rebuild.add_frames(source.read_frames(rebuild.get_next_index()));
    rebuild.install_segment(*history);
    range.last_index = start.tree_size - 1;
  }
}

void TestReplica::expect_complete_history(size_t stride) const {
  for (size_t number = 0; number < chain.transfer_indexes.size(); number += stride) {
    const LogIndex index = chain.transfer_indexes[number];
    const auto receipt = history->find_reference(make_search(number));
    ASSERT_TRUE(receipt) << number;
    ASSERT_EQ(receipt->first_index, index);
    ASSERT_EQ(to_bytes(receipt->leaves.get_leaf(0)), chain.leaves[index]);
    verify_receipt_range(*receipt);
    const Checkpoint& checkpoint = receipt->certificate->checkpoint;
    ASSERT_EQ(checkpoint, chain.certificates.at(checkpoint.id.index)->checkpoint);
    // read_transfer can answer from its cache.
    ASSERT_LE(history->read_frames(index).front()->header.first_index, index);
    const StoredTransfer transfer = history->read_transfer(index);
    ASSERT_EQ(to_string_view(transfer.batch->items[transfer.offset].payload),
              fmt::format("payload {}", number));
  }
  EXPECT_FALSE(history->find_reference({"bank02", "r1"}));
}

std::vector<std::filesystem::path> TestReplica::list_files(const std::string& root,
                                                           std::string_view suffix) const {
  std::vector<std::filesystem::path> paths;
  for (const auto& [path, image] : file_system.copy_directory(root).files) {
    if (path.string().ends_with(suffix) && (path.has_extension() || !root.starts_with("/archive")))
      paths.push_back(root / path);
  }
  return paths;
}

}  // namespace lemark
