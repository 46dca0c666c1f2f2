#include "storage/log_store.h"

#include <thread>

#include "storage/log_file.h"
#include "testing/error_matchers.h"
#include "testing/fault_sweep.h"

namespace lemark {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr LogStoreOptions small_files{.segment_bytes = 2500};  // Three frames each.

// Every frame has two entries, so frames start at odd indexes. All have the same size.
SharedFrame make_frame(Term term, LogIndex first_index) {
  const ControlEntry entry{EntryKind::nonce, Bytes(300, static_cast<uint8_t>(term.get_number()))};
  return encode_frame({.header = {term, term, first_index, 2, 1}, .control_entries = {entry, entry}});
}

CommitCertificate make_certificate(LogIndex index) { return {.checkpoint = {.id = {1, index}}}; }

struct LogContent {
  std::vector<EntryId> frames;  // The first entry of each.
  LogIndex commit_index = 0;

  bool operator==(const LogContent&) const = default;
};

LogContent replay_content(LogStore& log, LogIndex first_index = 1) {
  LogContent content;
  log.replay_records(first_index, [&](const LogRecord& record) {
    if (const auto* frame = std::get_if<SharedFrame>(&record)) {
      content.frames.push_back({(*frame)->header.term, (*frame)->header.first_index});
    } else {
      content.commit_index = std::get<CommitCertificate>(record).checkpoint.id.index;
    }
    return true;
  });
  return content;
}

class LogStoreTest : public testing::Test {
 protected:
  LogStoreTest() {
    spdlog::set_level(spdlog::level::off);
    reopen_log();
  }

  LogContent reopen_log(LogIndex first_index = 1) {
    log_.emplace(file_system_, "/log", small_files);
    return replay_content(*log_, first_index);
  }
  void append_frames(Term term, LogIndex first_index, LogIndex last_index) {
    for (LogIndex index = first_index; index < last_index; index += 2) {
      log_->append_record(make_frame(term, index));
    }
    log_->sync_records();
  }
  LogIndex read_first_index(LogIndex index) { return log_->read_frames(index, 1).at(0)->header.first_index; }
  static std::string get_file_path(LogIndex log_file) { return "/log/" + format_log_file_name(log_file); }

  SimulatedFileSystem file_system_{1};
  std::optional<LogStore> log_;
};

TEST_F(LogStoreTest, EvictsThePreviousFileInStepsNearTheEndOfTheActiveFile) {
  constexpr uint64_t segment_bytes = 256 << 10;
  log_.emplace(file_system_, "/log", LogStoreOptions{segment_bytes});
  replay_content(*log_);
  LogIndex next_index = 1;
  uint64_t evicted_bytes = 0;
  bool is_evicted = false;
  file_system_.set_eviction_observer([&](const std::filesystem::path& path, uint64_t size) {
    EXPECT_EQ(path, get_file_path(1));
    EXPECT_GT(next_index / 2 * make_frame(1, 1)->encoded.size(), segment_bytes * 3 / 2);
    is_evicted = size == 0;
    const uint64_t end_offset = is_evicted ? segment_bytes : size;
    EXPECT_LE(end_offset - std::exchange(evicted_bytes, end_offset), segment_bytes / 32);
  });
  for (; !is_evicted && next_index < 4000; next_index += 2) append_frames(1, next_index, next_index + 1);
  EXPECT_TRUE(is_evicted);
}

TEST_F(LogStoreTest, KeepsTheRecordsOfAnInterruptedQuarantine) {
  append_frames(1, 1, 10);
  const LogContent expected_content = reopen_log();
  file_system_.rename_file(get_file_path(7), get_file_path(7) + ".tmp");
  file_system_.open_file(get_file_path(1) + ".tmp", OpenMode::create_or_truncate);
  EXPECT_EQ(reopen_log(), expected_content);
  EXPECT_FALSE(file_system_.has_path(get_file_path(1) + ".tmp"));
}

TEST_F(LogStoreTest, RestartQuarantinesDamageInTheFileThatItTruncates) {
  append_frames(1, 1, 4);
  log_->append_record(make_certificate(4));
  append_frames(1, 5, 10);
  const auto file = file_system_.open_file(get_file_path(1), OpenMode::read_write);
  file->write_at(file->get_size() / 2, Bytes(file->get_size() / 4, 0xFF));
  log_.emplace(file_system_, "/log", small_files);
  log_->restart_at(15);
  append_frames(2, 15, 16);
  EXPECT_THAT(reopen_log(15).frames, ElementsAre(EntryId{2, 15}));
  EXPECT_EQ(read_first_index(1), 1);
  EXPECT_ERROR(read_first_index(5), not_found, "5");
  EXPECT_EQ(file_system_.list_directory("/log/damaged").size(), 1);
}

TEST_F(LogStoreTest, ReadsEveryIndexBeforeAndAfterRestart) {
  append_frames(1, 1, 40);
  ASSERT_GT(list_log_files(file_system_, "/log").size(), 5);
  for (int start = 0; start < 2; ++start) {
    for (LogIndex index = 1; index <= 40; ++index) EXPECT_EQ(read_first_index(index), (index - 1) | 1);
    EXPECT_EQ(log_->read_frames(2, 1 << 20).size(), 3);
    EXPECT_ERROR(read_first_index(41), not_found, "41");
    EXPECT_ERROR(read_first_index(0), not_found, "0");
    EXPECT_EQ(reopen_log().frames.size(), 20);
  }
  EXPECT_FALSE(file_system_.has_path("/log/damaged"));
}

TEST_F(LogStoreTest, TruncationKeepsTheHighestCertificate) {
  append_frames(1, 1, 20);
  log_->append_record(make_certificate(4));
  log_->truncate_after(4);
  append_frames(2, 5, 6);
  EXPECT_EQ(log_->read_frames(5, 1 << 20).at(0)->header.term, 2);
  file_system_.lose_power();
  EXPECT_EQ(reopen_log(), (LogContent{{{1, 1}, {1, 3}, {2, 5}}, 4}));
}

TEST_F(LogStoreTest, RecordAfterATornRecordNeverReappears) {
  append_frames(1, 1, 6);
  file_system_.corrupt_byte(get_file_path(1), 1000);
  EXPECT_EQ(reopen_log().frames.size(), 1);
  append_frames(1, 3, 4);
  EXPECT_EQ(reopen_log().frames.size(), 2);
}

TEST_F(LogStoreTest, AnyCorruptByteLeavesAPrefixAndSetsTheRestAside) {
  append_frames(1, 1, 14);
  const DirectoryImage image = file_system_.copy_directory("/log");
  const Bytes second_file = read_file(file_system_, get_file_path(7));
  for (uint64_t offset = 0; offset < image.files.at(format_log_file_name(1)).size; ++offset) {
    file_system_.restore_directory("/log", image);
    file_system_.corrupt_byte(get_file_path(1), offset);
    ASSERT_EQ(scan_log_directory(file_system_, "/log", [](const LogRecord&) {}).size(), 1) << offset;
    ASSERT_LT(reopen_log().frames.size(), 3) << offset;
    ASSERT_EQ(file_system_.list_directory("/log/damaged").size(), 3) << offset;
    ASSERT_EQ(read_file(file_system_, "/log/damaged/" + format_log_file_name(7) + ".from-0.1"), second_file);
  }
}

TEST_F(LogStoreTest, DamagedOldFrameFailsOnlyItsOwnRead) {
  append_frames(1, 1, 14);
  file_system_.corrupt_byte(get_file_path(1), 1000);
  EXPECT_THAT(reopen_log(13).frames, ElementsAre(EntryId{1, 13}));
  EXPECT_ERROR(read_first_index(3), corrupt_data, "index 3");
  EXPECT_EQ(read_first_index(5), 5);
}

TEST_F(LogStoreTest, RejectedRecordEndsTheLog) {
  append_frames(1, 1, 14);
  log_.emplace(file_system_, "/log", small_files);
  log_->replay_records(
      1, [](const LogRecord& record) { return std::get<SharedFrame>(record)->header.first_index != 3; });
  EXPECT_THAT(reopen_log().frames, ElementsAre(EntryId{1, 1}));
}

TEST_F(LogStoreTest, ReadsFramesAfterAnAbortedReplay) {
  append_frames(1, 1, 4);
  log_.emplace(file_system_, "/log", small_files);
  const auto abort_replay = [](const LogRecord& /*record*/) -> bool {
    throw_error(ErrorCode::corrupt_data, "a run is damaged");
  };
  EXPECT_ERROR(log_->replay_records(1, abort_replay), corrupt_data, "a run is damaged");
  EXPECT_EQ(read_first_index(3), 3);
}

TEST_F(LogStoreTest, ContinuesAtAnIndexOutsideTheLog) {
  append_frames(1, 1, 4);
  EXPECT_THAT(reopen_log(101).frames, IsEmpty());
  append_frames(1, 101, 114);
  EXPECT_EQ(read_first_index(3), 3);
  EXPECT_ERROR(read_first_index(50), not_found, "50");
  EXPECT_EQ(reopen_log(103).frames.size(), 6);
  log_->remove_files_below(108);
  EXPECT_THAT(list_log_files(file_system_, "/log"), ElementsAre(107, 113));
  EXPECT_THAT(reopen_log(1).frames, IsEmpty());
  EXPECT_EQ(file_system_.list_directory("/log/damaged").size(), 2);
}

TEST_F(LogStoreTest, FailedSyncFailsEveryLaterMutation) {
  log_->append_record(make_frame(1, 1));
  file_system_.schedule_failures(1, 1);
  EXPECT_ERROR(log_->sync_records(), io_failure, "cannot sync");
  EXPECT_ERROR(log_->sync_records(), io_failure, "earlier write");
  EXPECT_ERROR(log_->append_record(make_frame(1, 3)), io_failure, "earlier write");
}

TEST_F(LogStoreTest, ConcurrentReadNeverMixesTruncatedFramesWithReplacements) {
  append_frames(1, 1, 12);
  const std::jthread reader([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const auto frames = log_->read_frames(1, 1 << 20);
      ASSERT_TRUE(frames.size() < 3 || frames[1]->header.term == frames[2]->header.term);
    }
  });
  for (Term term = 2; term < 500; ++term) {
    log_->truncate_after(2);
    append_frames(term, 3, 12);
  }
}

// After a fault, the log extends `durable` and is a prefix of `written`.
struct WriteScenario {
  explicit WriteScenario(SimulatedFileSystem& disk) : file_system(disk) {}

  void run() {
    LogStore log(file_system, "/log", small_files);
    replay_content(log);
    for (const auto& [term, kept_count] : {std::pair<Term, size_t>{1, 0}, {2, 2}, {3, 6}, {4, 10}}) {
      durable.resize(kept_count);
      log.truncate_after(2 * kept_count);
      written.resize(kept_count);
      for (int count = 1; count <= 6; ++count) {
        written.push_back({term, 2 * written.size() + 1});
        log.append_record(make_frame(term, written.back().index));
        if (count % 2 != 0) continue;
        log.append_record(make_certificate(2));
        log.sync_records();
        durable = written;
      }
    }
  }

  void check() {
    LogStore log(file_system, "/log", small_files);
    auto frames = replay_content(log).frames;
    ASSERT_GE(frames.size(), durable.size());
    ASSERT_LE(frames.size(), written.size());
    EXPECT_TRUE(std::equal(frames.begin(), frames.end(), written.begin()));
    frames.push_back({9, 2 * frames.size() + 1});
    log.append_record(make_frame(9, frames.back().index));
    log.sync_records();
    file_system.lose_power();
    LogStore reopened_log(file_system, "/log", small_files);
    EXPECT_EQ(replay_content(reopened_log).frames, frames);
  }

  SimulatedFileSystem& file_system;
  std::vector<EntryId> durable;
  std::vector<EntryId> written;
};

TEST(LogStoreFaultTest, AppendsAndTruncationsSurviveEveryFault) { run_fault_sweep<WriteScenario>(15); }

// Entries 1 to 20, of which 1 to 10 are committed.
void write_initial_log(FileSystem& file_system) {
  LogStore log(file_system, "/log", small_files);
  replay_content(log);
  for (LogIndex index = 1; index < 20; index += 2) {
    log.append_record(make_frame(1, index));
    if (index == 11) log.append_record(make_certificate(10));
  }
  log.sync_records();
}

struct RecoveryScenario {
  explicit RecoveryScenario(SimulatedFileSystem& disk) : file_system(disk) {
    write_initial_log(file_system);
    file_system.corrupt_byte("/log/" + format_log_file_name(7), 1000);
  }
  size_t count_frames() {
    LogStore log(file_system, "/log", small_files);
    return replay_content(log).frames.size();
  }
  void run() { count_frames(); }
  void check() {
    EXPECT_EQ(count_frames(), 4);
    EXPECT_GE(file_system.list_directory("/log/damaged").size(), 3);
  }

  SimulatedFileSystem& file_system;
};

TEST(LogStoreFaultTest, RecoveryFromDamageSurvivesEveryFault) { run_fault_sweep<RecoveryScenario>(15); }

struct RestartScenario {
  explicit RestartScenario(SimulatedFileSystem& disk) : file_system(disk) { write_initial_log(file_system); }
  void run() { LogStore(file_system, "/log", small_files).restart_at(15); }
  void check() {
    LogStore log(file_system, "/log", small_files);
    log.restart_at(15);
    EXPECT_THAT(replay_content(log, 15).frames, IsEmpty());
    log.append_record(make_frame(2, 15));
    EXPECT_EQ(log.read_frames(6, 1).size(), 1);
    EXPECT_ERROR(log.read_frames(11, 1), not_found, "11");
  }

  SimulatedFileSystem& file_system;
};

TEST(LogStoreFaultTest, RestartDropsUncommittedFramesUnderEveryFault) {
  run_fault_sweep<RestartScenario>(15);
}

}  // namespace
}  // namespace lemark
