#pragma once

#include "archive/forwarding_archive.h"
#include "history/maintenance.h"
#include "history/rebuild.h"
#include "ledger/ledger.h"
#include "testing/simulated_file_system.h"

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
  // Rewrites every local segment without the key table entries for which `is_removed` is true.
  void remove_key_entries(const std::function<bool(uint64_t)>& is_removed);
  // Rewrites the local segment at `position` with `count` further entries in its key table, and with empty
  // buckets up to `min_bucket_count`.
  void add_key_entries(uint64_t position, size_t count, size_t min_bucket_count = 0);
  // Gives every local segment the format of release 1.0.0.
  void remove_member_index();
  // Runs archiver steps until one makes no progress, removes log segments, and returns the last error.
  std::string archive_segments(uint64_t local_retention_bytes, bool is_disk_low = false);
  // Returns the number of repaired copies.
  uint64_t scrub_all_segments();
  void rebuild_range(HistorySource& source, IndexRange range, bool is_in_log = false);
  // Expects the receipt, the reference lookup and the frame of every `stride`th transfer.
  void expect_complete_history(size_t stride = 1) const;
  ArchiveVerifier bind_verifier();
  CatalogTotals get_totals() const { return history->get_store().get_catalog().get_totals(); }
  // Returns the paths under `directory` that end with `suffix`, in order, without markers, claims and notes.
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

struct ReadCounts {
  uint64_t read_count = 0;
  uint64_t content_bytes = 0;  // Of indexes and frames.
};

// Counts the reads of the replica's archives from its next restart on.
std::shared_ptr<ReadCounts> count_archive_reads(TestReplica& replica);

ReferenceSearch make_search(size_t transfer_number);

}  // namespace lemark
