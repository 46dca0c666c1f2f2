#include <csignal>
#include <thread>

#include "signer/state_file.h"
#include "unit/trace/trace_files.h"

namespace lemark {
namespace {

constexpr uint64_t unsaved_event_count = 10;

class TraceBackupTest : public TraceFileTest {
 protected:
  TraceWriterOptions make_options(size_t file_bytes, Duration sync_interval = std::chrono::hours(1)) const {
    return {directory_,
            anchor_path_,
            3,
            file_bytes,
            sync_interval,
            StateFile::load_attachments(get_posix_file_system(), root_.get_path(), key_.get_public_key())};
  }

  // A child process saves its signer state after every `events_per_save` events, records a few more, and is
  // killed.
  void save_and_kill(uint64_t save_count, uint64_t events_per_save, size_t file_bytes = 1 << 20) const {
    const auto run_process = [&] {
      TraceWriter writer(make_options(file_bytes), key_);
      StateFile state_file(get_posix_file_system(), root_.get_path(), key_.get_public_key(), SignerState{});
      uint64_t event_count = 0;
      for (uint64_t save = 0; save < save_count; ++save, event_count += events_per_save) {
        record_events(writer, event_count, event_count + events_per_save);
        const PendingBackup backup = writer.prepare_backup();
        if (backup.sync_trace) backup.sync_trace();
        state_file.write_state(SignerState{}, {backup.content, backup.ring_bytes});
      }
      record_events(writer, event_count, event_count + unsaved_event_count);
      raise(SIGKILL);
    };
    EXPECT_EXIT(run_process(), ::testing::KilledBySignal(SIGKILL), "");
  }

  TracePosition load_synced_position() const {
    return load_trace_anchor(anchor_path_).value().synced_position;
  }

  // Zeroes the unsynced part of each sector, except for `kept_percent` of the sectors.
  void drop_unsynced_records(uint64_t kept_percent = 0) const {
    constexpr size_t sector_bytes = 512;
    const TracePosition synced = load_synced_position();
    std::mt19937_64 random(kept_percent);
    const std::vector<uint64_t> numbers = list_trace_files(directory_);
    for (size_t index = 0; index < numbers.size(); ++index) {
      Bytes content = read_file(get_posix_file_system(), get_path(index));
      bool is_kept = false;
      for (size_t offset = 0; offset < content.size(); ++offset) {
        if (offset % sector_bytes == 0) is_kept = random() % 100 < kept_percent;
        if (!is_kept && TracePosition{numbers[index], offset} >= synced) content[offset] = 0;
      }
      overwrite_bytes(index, 0, content);
    }
  }

  void drop_volatile_position() const { VolatilePosition(directory_, key_.get_public_key()).remove_file(); }

  void remove_all_files() const {
    for (const auto& path : {directory_, anchor_path_, StateFile::get_path(root_.get_path())})
      std::filesystem::remove_all(path);
  }

  DecodedTrace restart_and_read() const {
    TraceWriter(make_options(64 << 10), key_).close_trace();
    return read_trace();
  }

  TraceFileEnd classify_end() const {
    return recover_trace(directory_, load_trace_anchor(anchor_path_), {}, make_options(0).backups)
        .previous_end;
  }

  const SigningKey key_ = make_replica_key(3);
};

TEST_F(TraceBackupTest, APowerLossTakesNoEventBeforeTheLastSave) {
  struct Case {
    uint64_t save_count;
    uint64_t events_per_save;
    size_t file_bytes;
    uint64_t kept_percent;
  };
  // The ring wraps, the trace rotates, and a backup exceeds one block or the limit of the ring.
  for (const Case& test_case : {Case{3, 5, 1 << 20, 0}, Case{300, 3, 16 << 10, 0}, Case{40, 7, 8 << 10, 50},
                                Case{30, 400, 1 << 20, 90}, Case{2, 3000, 1 << 20, 0}}) {
    SCOPED_TRACE(test_case.save_count);
    remove_all_files();
    save_and_kill(test_case.save_count, test_case.events_per_save, test_case.file_bytes);
    drop_unsynced_records(test_case.kept_percent);
    drop_volatile_position();
    const DecodedTrace trace = restart_and_read();
    EXPECT_EQ(trace.headers.back().previous_end, TraceFileEnd::bounded);
    expect_first_events(trace, test_case.save_count * test_case.events_per_save);
  }
}

TEST_F(TraceBackupTest, ARemovedTailIsNotBoundedIfTheMachineKeptItsMemory) {
  save_and_kill(3, 5);
  drop_unsynced_records();
  const DecodedTrace trace = restart_and_read();
  EXPECT_EQ(trace.headers.back().previous_end, TraceFileEnd::lost);
  expect_first_events(trace, 15);
}

TEST_F(TraceBackupTest, AnEditBeforeTheLastSaveIsDamage) {
  save_and_kill(3, 5);
  drop_unsynced_records();
  drop_volatile_position();
  overwrite_bytes(0, load_synced_position().offset + 300, Bytes(16, 1));
  EXPECT_EQ(classify_end(), TraceFileEnd::damaged);
}

TEST_F(TraceBackupTest, ACopyOfTheStateFileBoundsNothing) {
  save_and_kill(3, 5);
  drop_unsynced_records();
  drop_volatile_position();
  const std::filesystem::path path = StateFile::get_path(root_.get_path());
  replace_file(get_posix_file_system(), path, read_file(get_posix_file_system(), path));
  EXPECT_EQ(classify_end(), TraceFileEnd::lost);
}

TEST_F(TraceBackupTest, AMissingBackupBoundsNothing) {
  save_and_kill(3, 5);
  drop_unsynced_records();
  drop_volatile_position();
  get_posix_file_system()
      .open_file(StateFile::get_path(root_.get_path()), OpenMode::read_write)
      ->write_at(8192, Bytes(8192));
  EXPECT_EQ(classify_end(), TraceFileEnd::lost);
}

TEST_F(TraceBackupTest, APowerLossWithoutAnAnchorIsLostAndKeepsTheSavedEvents) {
  save_and_kill(300, 3, 16 << 10);
  drop_unsynced_records();
  drop_volatile_position();
  std::filesystem::remove(anchor_path_);
  const DecodedTrace trace = restart_and_read();
  EXPECT_EQ(trace.headers.back().previous_end, TraceFileEnd::lost);
  expect_first_events(trace, 900);
  EXPECT_EQ(restart_and_read().headers.back().previous_end, TraceFileEnd::stopped);
}

TEST_F(TraceBackupTest, ARenewedStateFileStillRequiresTheTrace) {
  save_and_kill(3, 5);
  restart_and_read();
  const StateFile renewed_file(get_posix_file_system(), root_.get_path(), key_.get_public_key());
  std::filesystem::remove(anchor_path_);
  EXPECT_EQ(classify_end(), TraceFileEnd::unconfirmed);
  for (const uint64_t number : list_trace_files(directory_))
    std::filesystem::remove(get_trace_file_path(directory_, number));
  EXPECT_THROW(classify_end(), Error);
}

TEST_F(TraceBackupTest, HeartbeatsSyncTheLastEventsOfAnIdleReplica) {
  TraceWriter writer(make_options(64 << 10, std::chrono::milliseconds(50)), key_);
  record_events(writer, 0, 5);
  const auto is_synced = [&] {
    return load_synced_position() == load_trace_anchor(anchor_path_).value().written_position;
  };
  for (int attempt = 0; attempt < 6000 && !is_synced(); ++attempt) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
    writer.prepare_send();
  }
  EXPECT_TRUE(is_synced());
}

TEST(TraceBackupBufferTest, RefusesABackupThatWouldOverwriteAnUnsyncedOne) {
  TraceBackupBuffer buffer;
  TracePosition position{1, 0};
  size_t stored_bytes = 0;
  for (; buffer.can_take_backup(); position.offset += 100) {
    stored_bytes += RecordRing::get_stored_bytes(buffer.take_backup().size());
    ASSERT_LT(stored_bytes, TraceBackupBuffer::ring_bytes);
    buffer.add_records(position, Bytes(100));
  }
  EXPECT_TRUE(buffer.needs_sync());
  buffer.drop_synced_records(position);
  EXPECT_TRUE(buffer.can_take_backup());
  EXPECT_FALSE(buffer.needs_sync());
}

}  // namespace
}  // namespace lemark
