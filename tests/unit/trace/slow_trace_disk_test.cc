#include <csignal>
#include <latch>

#include "signer/state_file.h"
#include "unit/trace/trace_files.h"

namespace lemark {
namespace {

// Its opens block until the latch is released, as writes do on a stalled disk.
class StalledFileSystem final : public FileSystem {
 public:
  using Path = std::filesystem::path;

  std::shared_ptr<File> open_file(const Path& path, OpenMode mode) override {
    stall_end.wait();
    return base_.open_file(path, mode);
  }
  bool has_path(const Path& path) const override { return base_.has_path(path); }
  std::vector<std::string> list_directory(const Path& path) const override {
    return base_.list_directory(path);
  }
  void create_directories(const Path& path) override { base_.create_directories(path); }
  void rename_file(const Path& source, const Path& target) override { base_.rename_file(source, target); }
  void remove_file(const Path& path) override { base_.remove_file(path); }
  void sync_directory(const Path& path) override { base_.sync_directory(path); }
  uint64_t get_available_bytes(const Path& path) const override { return base_.get_available_bytes(path); }

  std::latch stall_end{1};

 private:
  FileSystem& base_ = get_posix_file_system();
};

class SlowTraceDiskTest : public TraceFileTest {
 protected:
  TraceWriterOptions make_options() {
    return {.directory = directory_,
            .anchor_path = anchor_path_,
            .replica = 3,
            .segment_bytes = 64 << 10,
            .sync_interval = std::chrono::hours(1),
            .backups =
                StateFile::load_attachments(get_posix_file_system(), root_.get_path(), key_.get_public_key()),
            .file_system = &file_system_};
  }

  const SigningKey key_ = make_replica_key(3);
  StalledFileSystem file_system_;
};

// The events fill more than one segment.
TEST_F(SlowTraceDiskTest, EventsDoNotWaitForAStalledDiskAndReachItInOrder) {
  TraceWriter writer(make_options(), key_);
  record_events(writer, 0, 1);
  writer.record_slow_disk();
  record_events(writer, 1, 1000);
  EXPECT_EQ(read_trace().events.size(), 1);
  file_system_.stall_end.count_down();
  writer.wait_for_writes();
  EXPECT_EQ(read_trace().events.size(), 1000);
  verify_anchored_file(directory_, load_trace_anchor(anchor_path_).value());
  for (uint64_t number = 1000; number < 1020; ++number) {
    record_events(writer, number, number + 1);
    writer.sync_events();
  }
  writer.close_trace();
  const DecodedTrace trace = read_trace();
  EXPECT_GT(trace.headers.size(), 1);
  expect_first_events(trace, 1020);
}

TEST_F(SlowTraceDiskTest, KillDuringAStallLeavesABoundedTail) {
  const auto run_process = [&] {
    TraceWriter writer(make_options(), key_);
    StateFile state_file(get_posix_file_system(), root_.get_path(), key_.get_public_key(), SignerState{});
    record_events(writer, 0, 1);
    writer.record_slow_disk();
    record_events(writer, 1, 100);
    const PendingBackup backup = writer.prepare_backup();
    state_file.write_state(SignerState{}, {backup.content, backup.ring_bytes});
    record_events(writer, 100, 110);
    raise(SIGKILL);
  };
  EXPECT_EXIT(run_process(), ::testing::KilledBySignal(SIGKILL), "");
  file_system_.stall_end.count_down();
  TraceWriter(make_options(), key_).close_trace();
  const DecodedTrace trace = read_trace();
  EXPECT_EQ(trace.headers.back().previous_end, TraceFileEnd::bounded);
  EXPECT_EQ(trace.events.size(), 100);
  expect_first_events(trace, 100);
}

// The segment has the record, but the anchor's write has stalled. The step has had its effects.
TEST_F(SlowTraceDiskTest, PendingRecordIsNoInterruptedAppend) {
  const auto run_process = [&] {
    TraceWriter writer(make_options(), key_);
    record_events(writer, 0, 1);
    const Bytes anchor = read_file(get_posix_file_system(), anchor_path_);
    writer.record_slow_disk();
    record_events(writer, 1, 2);
    file_system_.stall_end.count_down();
    writer.wait_for_writes();
    get_posix_file_system().open_file(anchor_path_, OpenMode::read_write)->write_at(0, anchor);
    raise(SIGKILL);
  };
  EXPECT_EXIT(run_process(), ::testing::KilledBySignal(SIGKILL), "");
  file_system_.stall_end.count_down();
  TraceWriter(make_options(), key_).close_trace();
  EXPECT_EQ(read_trace().headers.back().previous_end, TraceFileEnd::lost);
}

}  // namespace
}  // namespace lemark
