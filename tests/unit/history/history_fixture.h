#pragma once

#include "history/maintenance.h"
#include "history/rebuild.h"
#include "io/simulated_file_system.h"
#include "ledger/ledger.h"

namespace lemark {

// A committed ledger with its whole tree in memory: the reference that a History is compared with.
// Transfer N has the reference "rN", created_at test_time + N, and the payload "payload N". It goes from
// bank01 to bank02, or to bank03 if N is a multiple of 10.
struct TestChain {
  // Every third frame, and the last, ends with a checkpoint.
  TestChain(size_t frame_count, size_t max_frame_transfer_count);

  LogIndex get_last_index() const { return leaves.size() - 1; }
  MerkleFrontier get_frontier(uint64_t tree_size) const;

  Configuration genesis;
  Ledger ledger;
  std::vector<CommittedFrame> frames;
  std::map<LogIndex, std::shared_ptr<const CommitCertificate>> certificates;
  std::vector<Bytes> leaves{{}};
  std::vector<LogIndex> transfer_indexes;
};

// One replica's log and history in /data, with `archive_count` directory archives /archive0 and so on.
struct TestReplica {
  TestReplica(SimulatedFileSystem& disk, const TestChain& source_chain, uint64_t segment_entry_count,
              size_t archive_count = 0, std::string data_directory = "/data");

  // Opens the log and the history again, as a restart does.
  void restart();
  // Writes the frames from `first_index` on to the log, and adds those that are not sealed to the history.
  void commit_from(LogIndex first_index);
  void seal_segments();
  // Runs archiver steps until one makes no progress, removes log segments, and returns the last error.
  std::string archive_segments(uint64_t local_retention_bytes, bool is_disk_low = false);
  // Returns the number of repaired copies.
  uint64_t scrub_all_segments();
  void rebuild_range(HistorySource& source, IndexRange range, bool is_in_log = false);
  // Expects the receipt, the reference lookup and the frame of every `stride`th transfer.
  void expect_complete_history(size_t stride = 1) const;
  CatalogTotals get_totals() const { return history->get_store().get_catalog().get_totals(); }
  // Returns the paths under `directory` that end with `suffix`, in order, without identity markers.
  std::vector<std::filesystem::path> list_files(const std::string& directory, std::string_view suffix) const;

  SimulatedFileSystem& file_system;
  const TestChain& chain;
  std::filesystem::path directory;
  HistoryOptions options;
  std::optional<LogStore> log;
  std::optional<History> history;
  std::optional<ArchiveRegistry> registry;
  uint64_t start_count = 0;
  LogIndex last_logged_index = 0;
};

// The base of archives that change or observe some calls.
class ForwardingArchive : public Archive {
 public:
  explicit ForwardingArchive(std::shared_ptr<Archive> archive) : archive_(std::move(archive)) {}

  std::string get_location() const override { return archive_->get_location(); }
  void write_object(const std::string& name, ByteView content) override {
    archive_->write_object(name, content);
  }
  Bytes read_range(const std::string& name, uint64_t offset, size_t max_bytes) override {
    return archive_->read_range(name, offset, max_bytes);
  }
  Bytes read_back_object(const std::string& name, size_t max_bytes) override {
    return archive_->read_back_object(name, max_bytes);
  }
  std::vector<std::string> list_objects(const std::string& directory) override {
    return archive_->list_objects(directory);
  }

 private:
  std::shared_ptr<Archive> archive_;
};

ReferenceSearch make_search(size_t transfer_number);

}  // namespace lemark
