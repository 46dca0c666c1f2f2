// Edits of a trace directory. The host can repair checksums, but cannot seal with the replica's key.

#include "common/codec.h"
#include "positions.h"
#include "trace/segment_encoder.h"
#include "trace/trace_reader.h"

namespace lemark::adversary {
namespace {

using Json = nlohmann::json;

struct TraceSegment final : TraceConsumer {
  void consume_header(const SegmentHeader& segment_header) override { header = segment_header; }
  void consume_record(const TraceRecord& record) override { records.push_back(record); }

  std::filesystem::path path;
  Bytes content;
  SegmentHeader header;
  std::vector<TraceRecord> records;
};

TraceSegment read_last_segment(const ServerConfig& config) {
  const std::filesystem::path& directory = config.trace_directory;
  std::vector<uint64_t> numbers = list_segments(directory);
  std::erase_if(numbers, [&](uint64_t number) { return !is_segment_started(directory, number); });
  if (numbers.empty()) throw_error(ErrorCode::not_found, "{} has no trace", directory.string());
  TraceSegment segment;
  segment.path = get_segment_path(directory, numbers.back());
  segment.content = read_file(get_posix_file_system(), segment.path);
  segment.content.resize(measure_whole_records(segment.content));
  TraceDecoder().decode_chunk({{numbers.back(), 0}, segment.content}, segment);
  return segment;
}

// Encodes the edited segment anew, and seals it with the host's own key.
DiskAttack make_rewrite_attack(void (*edit_segment)(TraceSegment&, ptrdiff_t position, const SigningKey&)) {
  return [edit_segment](const ServerConfig& config, RandomSource& random) -> Json {
    const SigningKey host_key(KeySeed{});
    TraceSegment segment = read_last_segment(config);
    const size_t position = random.draw_in_range(0, segment.records.size() - 1);
    edit_segment(segment, static_cast<ptrdiff_t>(position), host_key);
    Bytes content;
    ByteWriter writer(content);
    SegmentEncoder encoder;
    writer.write_raw(encoder.encode_header(segment.header));
    writer.write_raw(encoder.encode_seal(SegmentEnd::none, host_key));
    for (const auto& [event, wall_time] : segment.records) {
      writer.write_raw(encoder.encode_event(event, wall_time));
      if (encoder.get_context().unsealed_event_count < max_unsealed_event_count) continue;
      writer.write_raw(encoder.encode_seal(SegmentEnd::none, host_key));
    }
    writer.write_raw(encoder.encode_seal(SegmentEnd::stopped, host_key));
    replace_file(get_posix_file_system(), segment.path, content);
    return {{"path", segment.path}, {"event_position", position}};
  };
}

void edit_event(TraceSegment& segment, ptrdiff_t position, const SigningKey& /*host_key*/) {
  ++segment.records[position].event.state.commit_index;
}

void drop_event(TraceSegment& segment, ptrdiff_t position, const SigningKey& /*host_key*/) {
  segment.records.erase(segment.records.begin() + position);
}

void duplicate_event(TraceSegment& segment, ptrdiff_t position, const SigningKey& /*host_key*/) {
  const TraceRecord duplicate = segment.records[position];
  segment.records.insert(segment.records.begin() + position, duplicate);
}

void reorder_events(TraceSegment& segment, ptrdiff_t position, const SigningKey& /*host_key*/) {
  std::swap(segment.records[position], segment.records[(position + 1) % segment.records.size()]);
}

// The events stay legal, so only the pinned key can expose this.
void replace_key(TraceSegment& segment, ptrdiff_t /*position*/, const SigningKey& host_key) {
  segment.header.public_key = host_key.get_public_key();
}

// Leaves the file as a killed process would have left it halfway.
Json truncate_trace(const ServerConfig& config, RandomSource& /*random*/) {
  TraceSegment segment = read_last_segment(config);
  segment.content.resize(measure_whole_records(ByteView(segment.content).first(segment.content.size() / 2)));
  segment.content.resize(segment.header.capacity_bytes);
  replace_file(get_posix_file_system(), segment.path, segment.content);
  return {{"path", segment.path}};
}

// Edits the wall time of the last event, which no seal covers, in place, so the replica may be running or
// killed. The edit keeps every step legal, and no other replica's trace contradicts it.
Json edit_trace_tail(const ServerConfig& config, RandomSource& /*random*/) {
  TraceSegment segment = read_last_segment(config);
  Bytes& content = segment.content;
  size_t last_offset = 0;
  SegmentContext context;
  for (; last_offset + content[last_offset] < content.size(); last_offset += content[last_offset]) {
    context.advance_checksum(ByteView(content).subspan(last_offset, content[last_offset] - sizeof(uint32_t)));
  }
  if (content[last_offset + 1] == seal_record_type) {
    throw_error(ErrorCode::not_found, "{} has no unsealed event", segment.path.string());
  }
  SegmentEncoder encoder;
  for (const auto& [event, wall_time] : std::span(segment.records).first(segment.records.size() - 1)) {
    encoder.encode_event(event, wall_time);
  }
  Bytes record =
      to_bytes(encoder.encode_event(segment.records.back().event, segment.records.back().wall_time ^ 1));
  record.resize(record.size() - sizeof(uint32_t));
  ByteWriter(record).write_fields(context.advance_checksum(record));
  get_posix_file_system().open_file(segment.path, OpenMode::read_write)->write_at(last_offset, record);
  return {{"path", segment.path}};
}

// Removes the events after the last seal, as a power loss can.
Json drop_trace_tail(const ServerConfig& config, RandomSource& /*random*/) {
  const TraceSegment segment = read_last_segment(config);
  const Bytes& content = segment.content;
  size_t sealed_size = 0;
  for (size_t offset = 0; offset < content.size(); offset += content[offset]) {
    if (content[offset + 1] == seal_record_type) sealed_size = offset + content[offset];
  }
  if (sealed_size == content.size()) {
    throw_error(ErrorCode::not_found, "{} has no unsealed event", segment.path.string());
  }
  get_posix_file_system()
      .open_file(segment.path, OpenMode::read_write)
      ->write_at(sealed_size, Bytes(content.size() - sealed_size));
  return {{"path", segment.path}, {"dropped_bytes", content.size() - sealed_size}};
}

Json drop_trace_segment(const ServerConfig& config, RandomSource& /*random*/) {
  const std::filesystem::path path = read_last_segment(config).path;
  std::filesystem::remove(path);
  return {{"path", path}};
}

Json replay_trace_segment(const ServerConfig& config, RandomSource& /*random*/) {
  const TraceSegment segment = read_last_segment(config);
  const std::filesystem::path path =
      get_segment_path(config.trace_directory, segment.header.segment_number + 1);
  replace_file(get_posix_file_system(), path, segment.content);
  return {{"path", path}};
}

}  // namespace

DiskAttacks list_trace_attacks() {
  return {{"edit_trace_event", make_rewrite_attack(edit_event)},
          {"drop_trace_event", make_rewrite_attack(drop_event)},
          {"replace_trace_key", make_rewrite_attack(replace_key)},
          {"duplicate_trace_event", make_rewrite_attack(duplicate_event)},
          {"reorder_trace_events", make_rewrite_attack(reorder_events)},
          {"truncate_trace", truncate_trace},
          {"drop_trace_segment", drop_trace_segment},
          {"replay_trace_segment", replay_trace_segment},
          {"edit_trace_tail", edit_trace_tail},
          {"drop_trace_tail", drop_trace_tail}};
}

}  // namespace lemark::adversary
