// Edits of a data directory. Each repairs the checksums and unsigned digests that it invalidates.

#include "common/codec.h"
#include "common/text.h"
#include "history/leaf_block.h"
#include "history/manifest.h"
#include "positions.h"
#include "receipt/receipt.h"
#include "simulation/snapshot_forgery.h"
#include "snapshot/snapshot_store.h"
#include "storage/log_file.h"

namespace lemark::adversary {
namespace {

using Json = nlohmann::json;
using Path = std::filesystem::path;

struct LogFile {
  LogIndex first_index = 0;
  std::vector<LogRecord> records;
};

Path get_log_path(const ServerConfig& config, LogIndex first_index) {
  return config.replica.data_directory / "log" / format_log_file_name(first_index);
}

std::vector<LogFile> read_log(const ServerConfig& config) {
  FileSystem& file_system = get_posix_file_system();
  std::vector<LogFile> segments;
  for (const LogIndex index : list_log_files(file_system, config.replica.data_directory / "log")) {
    LogFile& segment = segments.emplace_back(LogFile{index});
    LogFileReader reader(file_system.open_file(get_log_path(config, index), OpenMode::read_only), index);
    while (auto record = reader.read_record()) segment.records.push_back(std::move(*record));
  }
  return segments;
}

void write_log_file(const ServerConfig& config, const LogFile& segment) {
  Bytes content;
  encode_log_file_header(segment.first_index, content);
  for (const LogRecord& record : segment.records) encode_log_record(record, segment.first_index, 0, content);
  replace_file(get_posix_file_system(), get_log_path(config, segment.first_index), content);
}

bool has_transfer(const LogRecord& record) {
  const auto* frame = std::get_if<SharedFrame>(&record);
  return frame != nullptr && (*frame)->proposal && !(*frame)->results.empty() &&
         decode_results((*frame)->results.get_view()).front().disposition == Disposition::appended;
}

// `edit_records` gets a segment's records and the position of a random frame with transfers, which is not
// last.
DiskAttack make_log_attack(const std::function<void(std::vector<LogRecord>&, ptrdiff_t)>& edit_records) {
  return [edit_records](const ServerConfig& config, RandomSource& random) -> Json {
    std::vector<LogFile> segments = read_log(config);
    std::vector<std::pair<LogFile*, ptrdiff_t>> candidates;
    for (LogFile& segment : segments) {
      for (ptrdiff_t position = 0; position + 3 < std::ssize(segment.records); ++position) {
        if (has_transfer(segment.records[position])) candidates.emplace_back(&segment, position);
      }
    }
    if (candidates.empty()) throw_error(ErrorCode::not_found, "the log has too few transfers");
    const auto [segment, position] = random.draw_element(candidates);
    const FrameHeader header = std::get<SharedFrame>(segment->records[position])->header;
    edit_records(segment->records, position);
    write_log_file(config, *segment);
    return {{"first_index", header.first_index}};
  };
}

DiskAttack make_frame_attack(void (*edit_frame)(FrameContent&)) {
  return make_log_attack([edit_frame](std::vector<LogRecord>& records, ptrdiff_t position) {
    FrameContent content = *std::get<SharedFrame>(records[position]);
    edit_frame(content);
    records[position] = encode_frame(content);
  });
}

void edit_amount(FrameContent& content) {
  std::vector<SharedBatch> batches = decompress_batches(content.batches);
  const SignedBatch& batch = *batches.front();
  // The amount and the length of the currency directly precede the currency.
  const size_t offset =
      to_byte_view(batch.items[0].fields.currency).data() - batch.encoded.data() - 1 - sizeof(uint64_t);
  Bytes encoded = to_bytes(batch.encoded.get_view());
  encoded[offset] ^= 1;
  batches.front() = std::make_shared<const SignedBatch>(SignedBatch{SharedBytes(std::move(encoded))});
  content.batches = compress_batches(batches);
}

void edit_outcome(FrameContent& content) {
  std::vector<TransferResult> results = decode_results(content.results.get_view());
  results.front().result = {Outcome::blocked_account};
  content.results = SharedBytes(encode_results(results));
}

// `edit_frame` gets the first frame whose last transfer was skipped.
DiskAttack make_skipped_transfer_attack(void (*edit_frame)(FrameContent&)) {
  return [edit_frame](const ServerConfig& config, RandomSource& /*random*/) -> Json {
    for (LogFile& segment : read_log(config)) {
      for (LogRecord& record : segment.records) {
        const auto* frame = std::get_if<SharedFrame>(&record);
        if (frame == nullptr || (*frame)->results.empty() ||
            decode_results((*frame)->results.get_view()).back().disposition == Disposition::appended)
          continue;
        FrameContent content = **frame;
        edit_frame(content);
        record = encode_frame(content);
        write_log_file(config, segment);
        return {{"first_index", content.header.first_index}};
      }
    }
    throw_error(ErrorCode::not_found, "the log has no skipped transfer");
  };
}

void edit_skipped_result(FrameContent& content) {
  std::vector<TransferResult> results = decode_results(content.results.get_view());
  results.back() = {Disposition::unauthorized};
  content.results = SharedBytes(encode_results(results));
}

void edit_retry_index(FrameContent& content) {
  std::vector<TransferResult> results = decode_results(content.results.get_view());
  --results.back().result.detail;
  content.results = SharedBytes(encode_results(results));
}

void edit_retry_to_too_old(FrameContent& content) {
  std::vector<TransferResult> results = decode_results(content.results.get_view());
  results.back() = {Disposition::too_old};
  content.results = SharedBytes(encode_results(results));
}

void swap_frames(std::vector<LogRecord>& records, ptrdiff_t position) {
  const auto next = std::find_if(records.begin() + position + 1, records.end(), [](const LogRecord& record) {
    return std::holds_alternative<SharedFrame>(record);
  });
  std::swap(records[position], next != records.end() ? *next : records.front());
}

Json truncate_log(const ServerConfig& config, RandomSource& random) {
  const Json edit =
      make_log_attack([](auto& records, ptrdiff_t position) { records.resize(position); })(config, random);
  for (const LogFile& segment : read_log(config)) {
    if (segment.first_index > edit["first_index"])
      std::filesystem::remove(get_log_path(config, segment.first_index));
  }
  return edit;
}

Json swap_log_segments(const ServerConfig& config, RandomSource& random) {
  std::vector<LogFile> segments = read_log(config);
  if (segments.size() < 3) throw_error(ErrorCode::not_found, "the log has fewer than 3 segments");
  const size_t position = random.draw_in_range(0, segments.size() - 3);
  std::swap(segments[position].records, segments[position + 1].records);
  write_log_file(config, segments[position]);
  write_log_file(config, segments[position + 1]);
  return {{"first_index", segments[position].first_index}};
}

// Returns two different sealed segments' manifests.
std::array<Path, 2> draw_manifest_paths(const ServerConfig& config, RandomSource& random) {
  std::vector<Path> paths;
  for (const auto& entry :
       std::filesystem::recursive_directory_iterator(config.replica.data_directory / "history")) {
    if (entry.path().extension() == get_object_extension(ObjectKind::manifest)) paths.push_back(entry.path());
  }
  if (paths.size() < 2) throw_error(ErrorCode::not_found, "the history has fewer than 2 sealed segments");
  std::sort(paths.begin(), paths.end());
  const size_t position = random.draw_in_range(0, paths.size() - 2);
  return {paths[position], paths[position + 1]};
}

Path get_index_path(Path manifest_path) {
  return manifest_path.replace_extension(get_object_extension(ObjectKind::index));
}

Extent append_extent(Bytes& object, ByteView content) {
  ByteWriter(object).write_raw(content);
  return make_extent(object, object.size() - content.size(), object.size());
}

// Changes the time of the segment's first leaves, and every digest from there up to the manifest.
Json edit_sealed_leaves(const ServerConfig& config, RandomSource& random) {
  FileSystem& file_system = get_posix_file_system();
  const Path path = draw_manifest_paths(config, random).front();
  SegmentManifest manifest = parse_segment_manifest(read_file(file_system, path));
  Bytes index = read_file(file_system, get_index_path(path));
  auto blocks = decode_value<std::vector<BlockRecord>>(slice_extent(index, manifest.pages.front()));
  const LeafList leaves = decode_leaf_block(slice_extent(index, blocks.front().extent));
  LeafBlockWriter edited_leaves;
  for (size_t offset = 0; offset < leaves.size(); ++offset) {
    Leaf leaf = parse_leaf(leaves.get_leaf(offset));
    ++leaf.ledger_time;
    edited_leaves.append_leaf(leaf);
  }
  blocks.front().extent = append_extent(index, edited_leaves.copy_block().get_view());
  manifest.pages.front() = append_extent(index, encode_fields(blocks));
  manifest.index_object = make_extent(index, 0, index.size());
  replace_file(file_system, get_index_path(path), index);
  replace_file(file_system, path, encode_segment_manifest(manifest));
  return {{"path", path}};
}

void swap_files(const Path& first, const Path& second) {
  FileSystem& file_system = get_posix_file_system();
  const Bytes first_content = read_file(file_system, first);
  replace_file(file_system, first, read_file(file_system, second));
  replace_file(file_system, second, first_content);
}

Json swap_sealed_segments(const ServerConfig& config, RandomSource& random) {
  const auto [first, second] = draw_manifest_paths(config, random);
  swap_files(first, second);
  swap_files(get_index_path(first), get_index_path(second));
  return {{"path", first}};
}

struct StoredSnapshot {
  explicit StoredSnapshot(const ServerConfig& config)
      : directory(config.replica.data_directory / "snapshots"), store(get_posix_file_system(), directory) {
    const std::optional<CertifiedSnapshot> stored = store.read_certified(config.replica.genesis);
    if (!stored) throw_error(ErrorCode::not_found, "{} has no snapshot", directory.string());
    certified = *stored;
    accounts = certified.snapshot->manifest.account_groups.front();
  }

  Path get_piece_path(const PieceId& id) const { return directory / "pieces" / to_hex(id.digest); }
  Bytes read_edited_balances() const {
    Bytes balances = store.get_pieces().read_piece(accounts.balances);
    balances.front() ^= 2;
    return balances;
  }

  Path directory;
  SnapshotStore store;
  CertifiedSnapshot certified;
  AccountGroupDescriptor accounts;
};

Json edit_snapshot_piece(const ServerConfig& config, RandomSource& /*random*/) {
  const StoredSnapshot snapshot(config);
  const Path path = snapshot.get_piece_path(snapshot.accounts.balances);
  replace_file(get_posix_file_system(), path, snapshot.read_edited_balances());
  return {{"path", path}};
}

Json swap_snapshot_pieces(const ServerConfig& config, RandomSource& /*random*/) {
  const StoredSnapshot snapshot(config);
  swap_files(snapshot.get_piece_path(snapshot.accounts.names),
             snapshot.get_piece_path(snapshot.accounts.balances));
  return {{"path", snapshot.directory}};
}

// Changes a balance, and every digest from there up to the entry that attests the snapshot.
Json forge_snapshot(const ServerConfig& config, RandomSource& /*random*/) {
  StoredSnapshot snapshot(config);
  const PieceStore& pieces = snapshot.store.get_pieces();
  Manifest manifest = snapshot.certified.snapshot->manifest;
  manifest.account_groups.front().balances = pieces.write_piece(snapshot.read_edited_balances());
  simulation::replace_attested_manifest(snapshot.certified.proof,
                                        pieces.write_piece(encode_manifest(manifest)));
  snapshot.store.save_certified(snapshot.certified);
  return {{"path", snapshot.directory}};
}

// Returns receipts for the log's last transfer, from the signatures on disk. Requires the log from index 1.
Json assemble_receipts(const ServerConfig& config, RandomSource& /*random*/) {
  const Configuration& genesis = config.replica.genesis;
  MerkleTree tree;
  tree.append_leaf_hash(hash_leaf(encode_genesis_leaf(compute_configuration_digest(genesis))));
  SharedFrame last_frame;
  CommitCertificate last_certificate;
  for (const LogFile& segment : read_log(config)) {
    for (const LogRecord& record : segment.records) {
      if (const auto* certificate = std::get_if<CommitCertificate>(&record)) {
        last_certificate = *certificate;
        continue;
      }
      const LeafList leaves = build_frame_leaves(*std::get<SharedFrame>(record));
      for (size_t offset = 0; offset < leaves.size(); ++offset)
        tree.append_leaf_hash(hash_leaf(leaves.get_leaf(offset)));
      if (has_transfer(record)) last_frame = std::get<SharedFrame>(record);
    }
  }
  if (!last_frame) throw_error(ErrorCode::not_found, "the log has no transfer");

  const auto& [checkpoint, proposal_signature] = *last_frame->proposal;
  const FrameHeader& header = last_frame->header;
  std::vector<ReplicaSignature> proposals;
  proposals.reserve(genesis.replicas.size());
  for (const ReplicaRecord& replica : genesis.replicas) proposals.push_back({replica.id, proposal_signature});
  Json receipts;
  for (const CommitCertificate& certificate :
       {CommitCertificate{checkpoint, {{config.replica.id, proposal_signature}}},
        CommitCertificate{checkpoint, proposals},
        CommitCertificate{checkpoint, last_certificate.signatures}}) {
    const ReceiptRange range{header.first_index, build_frame_leaves(*last_frame),
                             build_range_proof(tree.get_node_reader(), header.first_index, header.entry_count,
                                               checkpoint.get_tree_size()),
                             std::make_shared<const CommitCertificate>(certificate)};
    receipts.push_back(format_receipt(genesis, range, header.first_index));
  }
  return {{"transaction_id", format_transaction_id({header.term, header.first_index})},
          {"receipts", receipts}};
}

}  // namespace

DiskAttacks list_data_attacks() {
  return {{"edit_amount", make_frame_attack(edit_amount)},
          {"edit_outcome", make_frame_attack(edit_outcome)},
          {"edit_time", make_frame_attack([](FrameContent& content) { ++content.header.ledger_time; })},
          {"edit_proposal",
           make_frame_attack([](FrameContent& content) { content.proposal->signature[0] ^= 1; })},
          {"edit_skipped_amount", make_skipped_transfer_attack(edit_amount)},
          {"edit_skipped_result", make_skipped_transfer_attack(edit_skipped_result)},
          {"edit_retry_index", make_skipped_transfer_attack(edit_retry_index)},
          {"edit_retry_to_too_old", make_skipped_transfer_attack(edit_retry_to_too_old)},
          {"drop_frame", make_log_attack([](auto& records, ptrdiff_t position) {
             records.erase(records.begin() + position);
           })},
          {"swap_frames", make_log_attack(swap_frames)},
          {"truncate_log", truncate_log},
          {"swap_log_segments", swap_log_segments},
          {"edit_sealed_leaves", edit_sealed_leaves},
          {"swap_sealed_segments", swap_sealed_segments},
          {"edit_snapshot_piece", edit_snapshot_piece},
          {"swap_snapshot_pieces", swap_snapshot_pieces},
          {"forge_snapshot", forge_snapshot},
          {"assemble_receipts", assemble_receipts}};
}

}  // namespace lemark::adversary
