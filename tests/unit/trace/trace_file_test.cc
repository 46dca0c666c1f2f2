#include <csignal>
#include <thread>

#include "testing/error_matchers.h"
#include "unit/trace/trace_files.h"

namespace lemark {
namespace {

class KilledTraceTest : public TraceFileTest {
 protected:
  // Records events 0 to event_count - 1 in a child process, which is then killed.
  void record_and_kill(uint64_t event_count) const {
    EXPECT_EXIT(
        {
          const auto writer = open_writer();
          record_events(*writer, 0, event_count);
          raise(SIGKILL);
        },
        ::testing::KilledBySignal(SIGKILL), "");
  }

  // Returns the trace after another process has opened and closed it.
  DecodedTrace restart_and_read() const {
    open_writer();
    return read_trace();
  }

  void drop_volatile_position() const {
    VolatilePosition(directory_, make_replica_key(3).get_public_key()).remove_file();
  }
  TraceAnchor load_anchor() const { return load_trace_anchor(anchor_path_).value(); }
};

TEST_F(TraceFileTest, ReadsBackEveryFieldAcrossRotationsAndRestarts) {
  record_events(*open_writer(), 0, 3000);
  record_events(*open_writer(), 3000, 3010);
  const DecodedTrace trace = read_trace();
  EXPECT_EQ(trace.events.size(), 3010);
  expect_first_events(trace, 3010);
  EXPECT_EQ(trace.headers.front().previous_end, TraceFileEnd::none);
  EXPECT_EQ(trace.headers[1].previous_end, TraceFileEnd::rotated);
  EXPECT_EQ(trace.headers.back().previous_end, TraceFileEnd::stopped);
}

TEST_F(TraceFileTest, ReadsOnlyWholeRecordsWhileTheWriterRuns) {
  constexpr uint64_t event_count = 20'000;
  const auto writer = open_writer(1 << 20);
  std::jthread thread([&] { record_events(*writer, 0, event_count); });
  TraceReader reader(directory_, {});
  TraceDecoder decoder;
  DecodedTrace trace;
  while (trace.events.size() < event_count) decoder.decode_chunk(reader.read_chunk(4096), trace);
  expect_first_events(trace, event_count);
}

TEST_F(KilledTraceTest, LosesNoEvent) {
  record_and_kill(2000);
  EXPECT_EQ(read_trace().events.size(), 2000);
  const DecodedTrace trace = restart_and_read();
  expect_first_events(trace, 2000);
  EXPECT_EQ(trace.headers.back().previous_end, TraceFileEnd::killed);
}

TEST_F(KilledTraceTest, ReportsAPossibleLossAfterAReboot) {
  record_and_kill(100);
  drop_volatile_position();
  const DecodedTrace trace = restart_and_read();
  expect_first_events(trace, 100);
  EXPECT_EQ(trace.headers.back().previous_end, TraceFileEnd::lost);
}

TEST_F(KilledTraceTest, CutsTheTraceAtALostPage) {
  record_and_kill(200);
  overwrite_bytes(0, 4096, Bytes(4096));
  const DecodedTrace trace = restart_and_read();
  // A seal follows the first event.
  EXPECT_EQ(trace.events.size(), 1);
  expect_first_events(trace, 1);
  EXPECT_EQ(trace.headers.back().previous_end, TraceFileEnd::lost);
}

TEST_F(KilledTraceTest, DropsAFileThatOutlivedTheEndOfItsPredecessor) {
  record_and_kill(900);
  ASSERT_EQ(read_trace().headers.size(), 2);
  overwrite_bytes(0, 60 << 10, Bytes(4096));
  const DecodedTrace trace = restart_and_read();
  ASSERT_EQ(trace.headers.size(), 2);
  EXPECT_EQ(trace.headers.back().previous_end, TraceFileEnd::lost);
  EXPECT_EQ(trace.headers.back().previous_position.file_number, trace.headers.front().file_number);
}

TEST_F(KilledTraceTest, DoesNotTakeATruncatedFileForAPowerLoss) {
  record_and_kill(100);
  std::filesystem::resize_file(get_path(0), TraceReader(directory_, {}).read_chunk(2000).records.size());
  EXPECT_ERROR(read_trace(), corrupt_data, "is truncated or extended");
  EXPECT_EQ(restart_and_read().headers.back().previous_end, TraceFileEnd::damaged);
}

TEST_F(KilledTraceTest, RejectsDataAfterTheEnd) {
  record_and_kill(100);
  overwrite_bytes(0, TraceReader(directory_, {}).read_chunk(2000).records.size(), {0});
  EXPECT_ERROR(read_trace(), corrupt_data, "has data after its last record");
  open_writer();
}

TEST_F(TraceFileTest, RejectsEveryFlippedByteAndEveryTruncation) {
  record_events(*open_writer(), 0, 5);
  const Bytes content = read_file(get_posix_file_system(), get_path(0));
  for (size_t offset = 1; offset < content.size(); ++offset) {
    overwrite_bytes(0, offset, {static_cast<uint8_t>(content[offset] ^ 0x10)});
    EXPECT_THROW(read_trace(), Error) << "flipped byte " << offset;
    std::filesystem::resize_file(get_path(0), offset);
    EXPECT_THROW(read_trace(), Error) << "truncated to " << offset;
    overwrite_bytes(0, 0, content);
  }
}

TEST_F(TraceFileTest, RejectsGarbage) {
  record_events(*open_writer(), 0, 5);
  overwrite_bytes(0, 0, to_bytes(to_byte_view("This is not a trace.")));
  EXPECT_ERROR(read_trace(), corrupt_data, "not a Lemark trace segment");
}

TEST_F(TraceFileTest, RejectsAnEditWhoseChecksumsAreRepaired) {
  record_events(*open_writer(), 0, 5);
  edit_record(2);
  EXPECT_ERROR(read_trace(), corrupt_data, "signature of the last seal does not verify");
}

TEST_F(KilledTraceTest, DetectsAnEditOfAnUnsealedEventWithOrWithoutAFeignedPowerLoss) {
  for (const bool is_power_loss_feigned : {false, true}) {
    std::filesystem::remove_all(directory_);
    std::filesystem::remove(anchor_path_);
    record_and_kill(100);
    verify_anchored_file(directory_, load_anchor());
    edit_record(50);
    ASSERT_EQ(read_trace().events.size(), 100);
    EXPECT_ERROR(verify_anchored_file(directory_, load_anchor()), corrupt_data, "it was edited");
    if (is_power_loss_feigned) drop_volatile_position();
    EXPECT_EQ(restart_and_read().headers.back().previous_end, TraceFileEnd::damaged);
  }
}

TEST_F(KilledTraceTest, DiscardsAnEditedTailThatTheAnchorCannotCheck) {
  record_and_kill(100);
  edit_record(10);
  overwrite_bytes(0, 4096, Bytes(8192));
  const DecodedTrace trace = restart_and_read();
  EXPECT_EQ(trace.events.size(), 1);
  EXPECT_EQ(trace.headers.back().previous_end, TraceFileEnd::lost);
}

TEST_F(KilledTraceTest, DoesNotTakeARewoundVolatilePositionForAKill) {
  record_and_kill(100);
  const TracePosition end{list_trace_files(directory_)[0],
                          TraceReader(directory_, {}).read_chunk(2000).records.size()};
  overwrite_bytes(0, end.offset, Bytes(16384));
  VolatilePosition(directory_, make_replica_key(3).get_public_key()).store_position(end);
  EXPECT_ERROR(verify_anchored_file(directory_, load_anchor()), corrupt_data, "do not reach it");
  EXPECT_EQ(restart_and_read().headers.back().previous_end, TraceFileEnd::lost);
}

TEST_F(KilledTraceTest, TakesTheRemovalOfSyncedRecordsForAnUnboundedLoss) {
  record_events(*open_writer(), 0, 5);
  record_and_kill(100);
  std::filesystem::remove(get_path(1));
  drop_volatile_position();
  EXPECT_EQ(restart_and_read().headers.back().previous_end, TraceFileEnd::lost);
  std::filesystem::remove_all(directory_);
  EXPECT_ERROR(open_writer(), corrupt_data, "has no trace");
}

TEST_F(KilledTraceTest, KeepsEveryEventButConfirmsNothingWithoutACurrentAnchor) {
  record_and_kill(100);
  std::filesystem::remove(anchor_path_);
  EXPECT_EQ(restart_and_read().headers.back().previous_end, TraceFileEnd::unconfirmed);
  replace_file(get_posix_file_system(), anchor_path_, read_file(get_posix_file_system(), anchor_path_));
  const DecodedTrace trace = restart_and_read();
  expect_first_events(trace, 100);
  EXPECT_EQ(trace.headers.back().previous_end, TraceFileEnd::unconfirmed);
}

TEST_F(TraceFileTest, AnchoredReaderFollowsARunningWriterAndResumes) {
  constexpr uint64_t event_count = 20'000;
  const auto writer = open_writer();
  std::jthread thread([&] { record_events(*writer, 0, event_count); });
  TraceDecoder decoder;
  DecodedTrace trace;
  while (trace.events.size() < event_count) {
    AnchoredTraceReader reader(directory_, decoder.get_position());
    for (int poll = 0; poll < 10; ++poll) {
      decoder.decode_chunk(reader.read_chunk(4096, load_trace_anchor(anchor_path_).value()), trace);
    }
  }
  expect_first_events(trace, event_count);
}

TEST_F(TraceFileTest, RejectsADroppedFile) {
  record_events(*open_writer(), 0, 3000);
  std::filesystem::remove(get_path(1));
  EXPECT_ERROR(read_trace(), corrupt_data, "but the trace before it ends at");
}

TEST_F(TraceFileTest, RejectsAReplayedFile) {
  record_events(*open_writer(), 0, 5);
  std::filesystem::copy_file(get_path(0),
                             get_trace_file_path(directory_, list_trace_files(directory_).back() + 1));
  EXPECT_ERROR(read_trace(), corrupt_data, "the header describes segment");
}

TEST_F(TraceFileTest, RejectsAReplayedChunk) {
  record_events(*open_writer(), 0, 100);
  TraceReader reader(directory_, {});
  const std::array chunks{reader.read_chunk(1000), reader.read_chunk(1000)};
  TraceDecoder decoder;
  DecodedTrace trace;
  for (const TraceChunk& chunk : chunks) decoder.decode_chunk(chunk, trace);
  EXPECT_ERROR(decoder.decode_chunk(chunks[0], trace), corrupt_data, "the segment is replayed");
  EXPECT_ERROR(decoder.decode_chunk(chunks[1], trace), corrupt_data, "the next chunk starts at");
  EXPECT_ERROR(decoder.decode_chunk({decoder.get_position(), chunks[1].records}, trace), corrupt_data,
               "checksum");
}

TEST_F(KilledTraceTest, LeavesNoRecordBeyondACutIfTheStartIsInterrupted) {
  record_and_kill(200);
  overwrite_bytes(0, 4096, Bytes(4096));
  const TraceFileHeader header = recover_trace(directory_, load_anchor(), {}, std::nullopt);
  ASSERT_EQ(header.previous_end, TraceFileEnd::lost);
  Bytes content = read_file(get_posix_file_system(), get_path(0));
  while (content.back() == 0) content.pop_back();
  EXPECT_LE(content.size(), header.previous_position.offset);
}

TEST_F(KilledTraceTest, LetsALiveReaderResumeAfterEventsThatItSawAreLost) {
  record_and_kill(200);
  TraceDecoder decoder;
  DecodedTrace trace;
  decoder.decode_chunk(TraceReader(directory_, {}).read_chunk(1 << 20), trace);
  overwrite_bytes(0, 4096, Bytes(4096));
  record_events(*open_writer(), 200, 210);
  const TraceChunk chunk = TraceReader(directory_, decoder.get_position()).read_chunk(1 << 20);
  EXPECT_ERROR(TraceDecoder(decoder).decode_chunk(chunk, trace), corrupt_data,
               "but the trace before it ends at");
  decoder.mark_resumed();
  decoder.decode_chunk(chunk, trace);
  expect_first_events(trace, 210);
}

}  // namespace
}  // namespace lemark
