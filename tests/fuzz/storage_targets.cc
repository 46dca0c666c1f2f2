// The parsers of files. A target repairs the digests in its input, as whoever edits the files would.

#include "fuzz/fuzz_target.h"
#include "history/rebuild.h"
#include "simulation/snapshot_forgery.h"
#include "snapshot/snapshot_store.h"
#include "storage/log_file.h"
#include "testing/test_genesis.h"
#include "trace/trace_decoder.h"
#include "trace/trace_file_encoder.h"

namespace lemark::fuzz {
namespace {

std::vector<Bytes> create_log_seeds() { return list_file_contents(get_samples().data_directory, ".log"); }

void parse_log_segment(const SharedBytes& input) {
  SimulatedFileSystem disk(1);
  disk.create_directories("/log");
  const auto write_segment = [&](LogIndex first_index) {
    replace_file(disk, "/log/" + format_log_file_name(first_index), input.get_view());
  };
  write_segment(1);
  std::optional<LogIndex> first_index;
  scan_log_directory(disk, "/log", [&](const LogRecord& record) {
    const auto* frame = std::get_if<SharedFrame>(&record);
    if (frame != nullptr && !first_index) first_index = (*frame)->header.first_index;
  });
  if (!first_index) return;
  disk.remove_file("/log/" + format_log_file_name(1));
  write_segment(*first_index);

  LogStore store(disk, "/log", {.segment_bytes = 4 << 10});
  std::vector<LogIndex> last_indexes;
  store.replay_records(*first_index, [&](const LogRecord& record) {
    if (const auto* frame = std::get_if<SharedFrame>(&record)) {
      last_indexes.push_back((*frame)->header.get_last_id().index);
    }
    return true;
  });
  for (const LogIndex index : last_indexes) store.read_frames(index, 1024);
  if (!last_indexes.empty()) store.truncate_after(last_indexes.front());
}

struct SegmentObjects {
  Bytes manifest;
  Bytes index;
  Bytes frames;

  static auto tie_fields(auto& self) { return std::tie(self.manifest, self.index, self.frames); }
};

std::vector<Bytes> create_sealed_segment_seeds() {
  const DirectoryImage& archive = get_samples().archive;
  const auto read_object = [&](IndexRange range, ObjectKind kind, const Extent& extent) {
    const auto& [prefix, size] = archive.files.at(format_object_name(range, kind, extent.digest));
    Bytes content = prefix;
    content.resize(size);
    return content;
  };
  std::vector<Bytes> seeds;
  for (const Bytes& encoded : list_file_contents(archive, get_object_extension(ObjectKind::manifest))) {
    const SegmentManifest manifest = parse_segment_manifest(encoded);
    seeds.push_back(encode_fields(
        SegmentObjects{encoded, read_object(manifest.range, ObjectKind::index, manifest.index_object),
                       read_object(manifest.range, ObjectKind::frames, manifest.frames_object)}));
  }
  return seeds;
}

void repair_digests(SegmentManifest& manifest, Bytes& index) {
  const auto repair_digest = [&](Extent& extent) {
    extent.digest = compute_sha256({slice_extent(index, extent)});
  };
  for (Extent& page : manifest.pages) {
    auto blocks = decode_value<std::vector<BlockRecord>>(slice_extent(index, page));
    for (BlockRecord& block : blocks) repair_digest(block.extent);
    std::ranges::copy(encode_fields(blocks), index.begin() + page.offset);
    repair_digest(page);
  }
  for (Extent& bucket : manifest.buckets) repair_digest(bucket);
}

// Reads the segment from an archive, as a backfill and a client's query do.
void parse_sealed_segment(const SharedBytes& input) {
  auto objects = decode_value<SegmentObjects>(input);
  SegmentManifest manifest = parse_segment_manifest(objects.manifest);
  repair_digests(manifest, objects.index);
  const Bytes encoded = encode_segment_manifest(manifest);
  const IndexRange range = manifest.range;
  const Extent manifest_extent = make_extent(encoded, 0, encoded.size());

  SimulatedFileSystem disk(1);
  disk.create_directories("/archive");
  const auto archive = make_directory_archive(disk, "/archive", "r0");
  archive->write_object(format_object_name(range, ObjectKind::manifest, manifest_extent.digest), encoded);
  archive->write_object(format_object_name(range, ObjectKind::index, manifest.index_object.digest),
                        objects.index);
  archive->write_object(format_object_name(range, ObjectKind::frames, manifest.frames_object.digest),
                        objects.frames);
  const LogStore log(disk, "/log", {});
  const History history(disk, "/history", {.archives = {archive}}, get_samples().genesis, make_replica_key(0),
                        log);

  const auto reader = history.get_store().open_reader(
      {.range = range, .manifest = manifest_extent, .state = SegmentState::evicted});
  reader->find_key_ranges(compute_account_key("bank01", "EUR"));
  describe_failure([&] { reader->read_receipts({range.last_index, range.last_index}); });
  const auto source = make_archive_source(history, *archive, 0);
  SegmentRebuild rebuild(source->find_segment_start(range), range.last_index, false);
  rebuild.add_frames(source->read_frames(range.first_index));
}

struct SnapshotObjects {
  SnapshotProof proof;
  Bytes manifest;

  static auto tie_fields(auto& self) { return std::tie(self.proof, self.manifest); }
};

const ConfigurationHistory& get_configurations() {
  static const ConfigurationHistory configurations =
      parse_configuration_history(get_samples().genesis, get_samples().history_text);
  return configurations;
}

std::vector<Bytes> create_snapshot_seeds() {
  SimulatedFileSystem disk(1);
  disk.create_directories("/data");
  disk.restore_directory("/data", get_samples().data_directory);
  const CertifiedSnapshot certified =
      SnapshotStore(disk, "/data/snapshots").read_certified(get_configurations()).value();
  return {encode_fields(SnapshotObjects{certified.proof, encode_manifest(certified.snapshot->manifest)})};
}

// The other pieces are parsed only after a certified manifest has confirmed their digests.
void parse_snapshot(const SharedBytes& input) {
  auto [proof, manifest] = decode_value<SnapshotObjects>(input);
  simulation::replace_attested_manifest(proof, compute_piece_id(manifest));
  verify_manifest(get_configurations(), proof, manifest);
}

std::vector<Bytes> create_trace_seeds() {
  const SigningKey key = make_replica_key(0);
  const std::vector<TraceEvent>& events = get_samples().events;
  std::vector<Bytes> seeds;
  for (const size_t event_count : {8, 40, 200}) {
    TraceFileEncoder encoder;
    ByteWriter writer(seeds.emplace_back());
    writer.write_raw(encoder.encode_header(
        {.public_key = key.get_public_key(), .file_number = 1, .capacity_bytes = 1 << 20}));
    writer.write_raw(encoder.encode_seal(TraceFileEnd::none, key));
    for (size_t index = 0; index < event_count; ++index) {
      writer.write_raw(encoder.encode_event(events.at(index), index));
    }
    if (event_count == 8) writer.write_raw(encoder.encode_seal(TraceFileEnd::stopped, key));
  }
  return seeds;
}

// A replica can sign any events, so the validator gets whatever decodes.
void parse_trace(const SharedBytes& input) {
  struct ValidatingConsumer final : TraceConsumer {
    void consume_record(const TraceRecord& record) override { validator.add_event(0, record.event); }
    Validator validator;
  } consumer;
  const ByteView records = input.get_view().first(measure_whole_records(input.get_view()));
  TraceDecoder().decode_chunk({{1, 0}, to_bytes(records)}, consumer);
  consumer.validator.finish_validation();
  format_report(consumer.validator.get_report());
}

}  // namespace

std::vector<FuzzTarget> list_storage_targets() {
  return {{"log_segment", create_log_seeds, parse_log_segment},
          {"sealed_segment", create_sealed_segment_seeds, parse_sealed_segment},
          {"snapshot", create_snapshot_seeds, parse_snapshot},
          {"trace", create_trace_seeds, parse_trace}};
}

}  // namespace lemark::fuzz
