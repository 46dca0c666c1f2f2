#include "trace/trace_anchor.h"

namespace lemark {
namespace {

constexpr uint32_t anchor_format_version = 1;
// The file is a preamble, two slots that are written alternately, and the synced position. That has its own
// page, because a sync write-protects a page, and the next record would wait for the fault.
constexpr size_t page_bytes = 4096;
constexpr size_t slots_offset = 512;
constexpr size_t synced_position_offset = page_bytes;
constexpr size_t anchor_bytes = 2 * page_bytes;
constexpr size_t verification_chunk_bytes = size_t{256} << 10;

struct Preamble {
  uint32_t version = anchor_format_version;
  ShortHashKey tag_key{};
  Bytes file_identity;

  static auto tie_fields(auto& self) { return std::tie(self.version, self.tag_key, self.file_identity); }
};

struct Slot {
  // A reader or the disk can see a slot while it is being written.
  bool is_intact() const { return parity == (packed_position ^ tag); }

  uint64_t packed_position = 0;
  uint64_t tag = 0;
  uint64_t parity = 0;

  static auto tie_fields(auto& self) { return std::tie(self.packed_position, self.tag, self.parity); }
};

uint64_t extend_tag(uint64_t tag, ByteView records, const ShortHashKey& key) {
  for (; !records.empty(); records = records.subspan(records[0])) {
    FixedBuffer<sizeof tag + max_trace_record_bytes> message;
    BasicByteWriter(message).write_fields(tag);
    message.append_bytes(records.first(records[0]));
    tag = compute_short_hash(key, message.get_view());
  }
  return tag;
}

std::array<Slot, 2> decode_slots(ByteView content) {
  return ByteReader(content.subspan(slots_offset)).read_value<std::array<Slot, 2>>();
}

// While the writer runs, the intact one of two slots need not be the newest.
Bytes read_stable_content(const File& file) {
  Bytes content = read_file_range(file, 0, anchor_bytes);
  for (Bytes previous;
       content != previous && !std::ranges::all_of(decode_slots(content), &Slot::is_intact);) {
    previous = std::exchange(content, read_file_range(file, 0, anchor_bytes));
  }
  return content;
}

// Creates a new file, whose identity no earlier copy has. Returns its path.
std::filesystem::path create_anchor_file(const std::filesystem::path& path, ShortHashKey& tag_key) {
  FileSystem& file_system = get_posix_file_system();
  // FormatGuard occupies the name with ".tmp".
  std::filesystem::path temporary_path = path.string() + ".new";
  if (file_system.has_path(temporary_path)) file_system.remove_file(temporary_path);
  const auto file = file_system.open_file(temporary_path, OpenMode::create_or_truncate);
  fill_random_bytes(tag_key);
  Bytes content = encode_fields(Preamble{.tag_key = tag_key, .file_identity = file->get_identity()});
  content.resize(anchor_bytes);
  file->write_at(0, content);
  return temporary_path;
}

}  // namespace

std::optional<TraceAnchor> load_trace_anchor(const std::filesystem::path& path) {
  try {
    const auto file = get_posix_file_system().open_file(path, OpenMode::read_only);
    const Bytes content = read_stable_content(*file);
    const auto preamble = ByteReader(content).read_value<Preamble>();
    if (preamble.version != anchor_format_version) return std::nullopt;
    Slot newest;
    for (const Slot& slot : decode_slots(content)) {
      if (slot.is_intact() && slot.packed_position > newest.packed_position) newest = slot;
    }
    const auto synced = ByteReader(ByteView(content).subspan(synced_position_offset)).read_value<uint64_t>();
    return TraceAnchor{preamble.tag_key, unpack_position(newest.packed_position), newest.tag,
                       unpack_position(synced), preamble.file_identity != file->get_identity()};
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::io_failure) throw;
    return std::nullopt;
  }
}

void verify_anchored_file(const std::filesystem::path& directory, const TraceAnchor& anchor) {
  AnchoredTraceReader reader(directory, {anchor.written_position.file_number, 0});
  while (!reader.read_chunk(verification_chunk_bytes, anchor).records.empty()) {
  }
}

bool has_interrupted_append(const std::filesystem::path& directory, const TraceAnchor& anchor) {
  const Result<TraceChunk> result = capture_error(
      [&] { return TraceReader(directory, anchor.written_position).read_chunk(2 * max_trace_record_bytes); });
  const auto* chunk = std::get_if<TraceChunk>(&result);
  return !anchor.is_copy && chunk != nullptr && chunk->position == anchor.written_position &&
         !chunk->records.empty() && chunk->records.size() == chunk->records[0];
}

TraceAnchorWriter::TraceAnchorWriter(std::filesystem::path path)
    : path_(std::move(path)), file_(create_anchor_file(path_, tag_key_), anchor_bytes) {}

void TraceAnchorWriter::publish_anchor(TracePosition synced_position) {
  file_.store_word(synced_position_offset, pack_position(synced_position));
  file_.sync_data();
  publish_file(get_posix_file_system(), file_.get_path(), path_);
}

void TraceAnchorWriter::add_records(TracePosition position, ByteView records, File* file) {
  tag_ = extend_tag(position.offset == 0 ? 0 : tag_, records, tag_key_);
  const uint64_t packed_position = pack_position({position.file_number, position.offset + records.size()});
  slot_index_ ^= 1;
  const size_t offset = slots_offset + slot_index_ * sizeof(Slot);
  if (file != nullptr)
    return file->write_at(offset, encode_fields(Slot{packed_position, tag_, packed_position ^ tag_}));
  file_.store_word(offset + offsetof(Slot, packed_position), packed_position);
  file_.store_word(offset + offsetof(Slot, tag), tag_);
  file_.store_word(offset + offsetof(Slot, parity), packed_position ^ tag_);
}

void TraceAnchorWriter::save_synced_position(TracePosition position, File* file) {
  if (file != nullptr) {
    file->write_at(synced_position_offset, encode_fields(pack_position(position)));
  } else {
    file_.store_word(synced_position_offset, pack_position(position));
  }
  file_.sync_data(synced_position_offset);
}

TraceChunk AnchoredTraceReader::read_chunk(size_t max_bytes, const TraceAnchor& anchor) {
  const TracePosition end = anchor.written_position;
  TraceChunk chunk{reader_.get_position()};
  if (chunk.position < end) chunk = reader_.read_chunk(max_bytes, end);
  if (chunk.records.empty() && chunk.position != end) {
    throw_error(
        ErrorCode::corrupt_data,
        "the replica wrote its trace through offset {} of segment {}, but the files in {} do not reach it",
        end.offset, end.file_number, directory_.string());
  }
  // A seal covers each earlier file.
  if (chunk.position.file_number != end.file_number) return chunk;
  absorb_chunk(chunk, anchor);
  if (tagged_position_ == end && tag_ != anchor.written_tag) {
    throw_error(ErrorCode::corrupt_data,
                "trace segment {} differs from what the replica wrote, so it was edited before offset {}",
                end.file_number, end.offset);
  }
  return chunk;
}

void AnchoredTraceReader::absorb_chunk(const TraceChunk& chunk, const TraceAnchor& anchor) {
  const auto& [file_number, offset] = chunk.position;
  if (tagged_position_ != chunk.position) {
    Bytes prefix = read_file_range(
        *get_posix_file_system().open_file(get_trace_file_path(directory_, file_number), OpenMode::read_only),
        0, offset);
    prefix.resize(measure_whole_records(prefix));
    tag_ = extend_tag(0, prefix, anchor.tag_key);
  }
  tag_ = extend_tag(tag_, chunk.records, anchor.tag_key);
  tagged_position_ = {file_number, offset + chunk.records.size()};
}

}  // namespace lemark
