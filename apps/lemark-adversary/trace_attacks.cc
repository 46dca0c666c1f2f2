// Edits of a trace directory. The host can repair checksums, but cannot seal with the replica's key.

#include "common/codec.h"
#include "positions.h"
#include "trace/trace_file_encoder.h"
#include "trace/trace_reader.h"

namespace lemark::adversary {
namespace {

using Json = nlohmann::json;

struct TraceFile final : TraceConsumer {
  void consume_header(const TraceFileHeader& file_header) override { header = file_header; }
  void consume_record(const TraceRecord& record) override { records.push_back(record); }

  std::filesystem::path path;
  Bytes content;
  TraceFileHeader header;
  std::vector<TraceRecord> records;
};

TraceFile read_last_file(const ServerConfig& config) {
  const std::filesystem::path& directory = config.trace_directory;
  std::vector<uint64_t> numbers = list_trace_files(directory);
  std::erase_if(numbers, [&](uint64_t number) { return !is_trace_file_started(directory, number); });
  if (numbers.empty()) throw_error(ErrorCode::not_found, "{} has no trace", directory.string());
  TraceFile trace_file;
  trace_file.path = get_trace_file_path(directory, numbers.back());
  trace_file.content = read_file(get_posix_file_system(), trace_file.path);
  trace_file.content.resize(measure_whole_records(trace_file.content));
  TraceDecoder().decode_chunk({{numbers.back(), 0}, trace_file.content}, trace_file);
  return trace_file;
}

// Encodes the edited file anew, and seals it with the host's own key.
DiskAttack make_rewrite_attack(void (*edit_file)(TraceFile&, ptrdiff_t position, const SigningKey&)) {
  return [edit_file](const ServerConfig& config, RandomSource& random) -> Json {
    const SigningKey host_key(KeySeed{});
    TraceFile trace_file = read_last_file(config);
    const size_t position = random.draw_in_range(0, trace_file.records.size() - 1);
    edit_file(trace_file, static_cast<ptrdiff_t>(position), host_key);
    Bytes content;
    ByteWriter writer(content);
    TraceFileEncoder encoder;
    writer.write_raw(encoder.encode_header(trace_file.header));
    writer.write_raw(encoder.encode_seal(TraceFileEnd::none, host_key));
    for (const auto& [event, wall_time] : trace_file.records) {
      writer.write_raw(encoder.encode_event(event, wall_time));
      if (encoder.get_context().unsealed_event_count < max_unsealed_event_count) continue;
      writer.write_raw(encoder.encode_seal(TraceFileEnd::none, host_key));
    }
    writer.write_raw(encoder.encode_seal(TraceFileEnd::stopped, host_key));
    replace_file(get_posix_file_system(), trace_file.path, content);
    return {{"path", trace_file.path}, {"event_position", position}};
  };
}

void edit_event(TraceFile& trace_file, ptrdiff_t position, const SigningKey& /*host_key*/) {
  ++trace_file.records[position].event.state.commit_index;
}

void drop_event(TraceFile& trace_file, ptrdiff_t position, const SigningKey& /*host_key*/) {
  trace_file.records.erase(trace_file.records.begin() + position);
}

void duplicate_event(TraceFile& trace_file, ptrdiff_t position, const SigningKey& /*host_key*/) {
  const TraceRecord duplicate = trace_file.records[position];
  trace_file.records.insert(trace_file.records.begin() + position, duplicate);
}

void reorder_events(TraceFile& trace_file, ptrdiff_t position, const SigningKey& /*host_key*/) {
  std::swap(trace_file.records[position], trace_file.records[(position + 1) % trace_file.records.size()]);
}

// The events stay legal, so only the pinned key can expose this.
void replace_key(TraceFile& trace_file, ptrdiff_t /*position*/, const SigningKey& host_key) {
  trace_file.header.public_key = host_key.get_public_key();
}

// Leaves the file as a killed process would have left it halfway.
Json truncate_trace(const ServerConfig& config, RandomSource& /*random*/) {
  TraceFile trace_file = read_last_file(config);
  trace_file.content.resize(
      measure_whole_records(ByteView(trace_file.content).first(trace_file.content.size() / 2)));
  trace_file.content.resize(trace_file.header.capacity_bytes);
  replace_file(get_posix_file_system(), trace_file.path, trace_file.content);
  return {{"path", trace_file.path}};
}

// Edits the wall time of the last event, which no seal covers, in place, so the replica may be running or
// killed. The edit keeps every step legal, and no other replica's trace contradicts it.
Json edit_trace_tail(const ServerConfig& config, RandomSource& /*random*/) {
  TraceFile trace_file = read_last_file(config);
  Bytes& content = trace_file.content;
  size_t last_offset = 0;
  TraceFileContext context;
  for (; last_offset + content[last_offset] < content.size(); last_offset += content[last_offset]) {
    context.advance_checksum(ByteView(content).subspan(last_offset, content[last_offset] - sizeof(uint32_t)));
  }
  if (content[last_offset + 1] == seal_record_type) {
    throw_error(ErrorCode::not_found, "{} has no unsealed event", trace_file.path.string());
  }
  TraceFileEncoder encoder;
  for (const auto& [event, wall_time] : std::span(trace_file.records).first(trace_file.records.size() - 1)) {
    encoder.encode_event(event, wall_time);
  }
  // An earlier time could shorten the record, which would make this attack a removal of the trace's end.
  Bytes record = to_bytes(
      encoder.encode_event(trace_file.records.back().event, trace_file.records.back().wall_time + 1));
  record.resize(record.size() - sizeof(uint32_t));
  ByteWriter(record).write_fields(context.advance_checksum(record));
  get_posix_file_system().open_file(trace_file.path, OpenMode::read_write)->write_at(last_offset, record);
  return {{"path", trace_file.path}};
}

// Removes the events after the last seal, as a power loss can.
Json drop_trace_tail(const ServerConfig& config, RandomSource& /*random*/) {
  const TraceFile trace_file = read_last_file(config);
  const Bytes& content = trace_file.content;
  size_t sealed_size = 0;
  for (size_t offset = 0; offset < content.size(); offset += content[offset]) {
    if (content[offset + 1] == seal_record_type) sealed_size = offset + content[offset];
  }
  if (sealed_size == content.size()) {
    throw_error(ErrorCode::not_found, "{} has no unsealed event", trace_file.path.string());
  }
  get_posix_file_system()
      .open_file(trace_file.path, OpenMode::read_write)
      ->write_at(sealed_size, Bytes(content.size() - sealed_size));
  return {{"path", trace_file.path}, {"dropped_bytes", content.size() - sealed_size}};
}

Json drop_trace_file(const ServerConfig& config, RandomSource& /*random*/) {
  const std::filesystem::path path = read_last_file(config).path;
  std::filesystem::remove(path);
  return {{"path", path}};
}

Json replay_trace_file(const ServerConfig& config, RandomSource& /*random*/) {
  const TraceFile trace_file = read_last_file(config);
  const std::filesystem::path path =
      get_trace_file_path(config.trace_directory, trace_file.header.file_number + 1);
  replace_file(get_posix_file_system(), path, trace_file.content);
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
          {"drop_trace_segment", drop_trace_file},
          {"replay_trace_segment", replay_trace_file},
          {"edit_trace_tail", edit_trace_tail},
          {"drop_trace_tail", drop_trace_tail}};
}

}  // namespace lemark::adversary
