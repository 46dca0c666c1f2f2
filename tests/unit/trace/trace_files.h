#pragma once

#include <gtest/gtest.h>

#include <random>

#include "common/temporary_directory.h"
#include "testing/test_genesis.h"
#include "trace/trace_reader.h"
#include "trace/trace_writer.h"

namespace lemark {

// Every field varies, from single bits to all 64.
inline TraceEvent make_random_event(uint64_t seed) {
  std::mt19937_64 random(seed);
  const auto draw_value = [&] {
    const uint64_t shift = random() % 64;
    return random() >> shift;
  };
  TraceEvent event{.step = static_cast<Step>(random() % step_type_count),
                   .argument_count = static_cast<uint8_t>(random() % (max_event_argument_count + 1)),
                   .state = {Term(draw_value()), static_cast<Role>(random() % 3),
                             static_cast<ReplicaId>(random()), draw_value(), draw_value(), draw_value()},
                   .stamp = {draw_value(), seed, draw_value()}};
  for (size_t index = 0; index < event.argument_count; ++index) event.arguments[index] = draw_value();
  if (random() % 2 == 0) {
    event.cause = {static_cast<ReplicaId>(random() % max_replica_count),
                   {draw_value(), draw_value(), draw_value()}};
  }
  return event;
}

struct DecodedTrace : TraceConsumer {
  void consume_header(const TraceFileHeader& header) override { headers.push_back(header); }
  void consume_record(const TraceRecord& record) override { events.push_back(record.event); }

  std::vector<TraceFileHeader> headers;
  std::vector<TraceEvent> events;
};

class TraceFileTest : public ::testing::Test {
 protected:
  std::unique_ptr<TraceWriter> open_writer(size_t segment_bytes = 64 << 10) const {
    return std::make_unique<TraceWriter>(
        TraceWriterOptions{directory_, anchor_path_, 3, segment_bytes, std::chrono::hours(1)},
        make_replica_key(3));
  }

  // Event N of a test is make_random_event(N).
  static void record_events(TraceSink& sink, uint64_t first_number, uint64_t end_number) {
    for (uint64_t number = first_number; number < end_number; ++number)
      sink.record_event(make_random_event(number));
  }

  DecodedTrace read_trace() const {
    DecodedTrace trace;
    TraceReader reader(directory_, {});
    TraceDecoder decoder;
    for (TraceChunk chunk; !(chunk = reader.read_chunk(1000)).records.empty();)
      decoder.decode_chunk(chunk, trace);
    reader.check_end(decoder);
    return trace;
  }

  static void expect_first_events(const DecodedTrace& trace, size_t count) {
    ASSERT_GE(trace.events.size(), count);
    for (size_t number = 0; number < count; ++number) {
      ASSERT_EQ(encode_fields(trace.events[number]), encode_fields(make_random_event(number))) << number;
    }
  }

  std::filesystem::path get_path(size_t file_index) const {
    return get_trace_file_path(directory_, list_trace_files(directory_).at(file_index));
  }
  void overwrite_bytes(size_t file_index, uint64_t offset, const Bytes& bytes) const {
    get_posix_file_system().open_file(get_path(file_index), OpenMode::read_write)->write_at(offset, bytes);
  }

  // Changes the first value of a record of the first file, and repairs the checksums.
  void edit_record(size_t record_index) const {
    Bytes content = read_file(get_posix_file_system(), get_path(0));
    content.resize(measure_whole_records(content));
    TraceFileContext context;
    for (size_t offset = 0, index = 0; offset < content.size(); offset += content[offset], ++index) {
      const size_t checksum_offset = offset + content[offset] - sizeof(uint32_t);
      if (index == record_index) content[offset + 6] ^= 2;
      const uint32_t checksum =
          context.advance_checksum(ByteView(content).subspan(offset, checksum_offset - offset));
      std::memcpy(&content[checksum_offset], &checksum, sizeof checksum);
    }
    overwrite_bytes(0, 0, content);
  }

  TemporaryDirectory root_;
  std::filesystem::path directory_ = root_.get_path() / "r3";
  std::filesystem::path anchor_path_ = get_anchor_path(root_.get_path());
};

}  // namespace lemark
