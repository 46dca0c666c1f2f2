// Adds random references to the duplicate window of a stopped cluster of one replica, or random permanent
// keys, and signs the resulting snapshot with that replica's key. Prints their number as JSON.

#include <CLI/CLI.hpp>
#include <atomic>
#include <random>
#include <thread>

#include "../references/synthetic_keys.h"
#include "common/bucket_sort.h"
#include "common/codec.h"
#include "common/text.h"
#include "crypto/key_file.h"
#include "ledger/permanent_keys.h"
#include "receipt/leaf.h"
#include "snapshot/snapshot_store.h"
#include "testing/simulated_file_system.h"

namespace lemark {
namespace {

constexpr uint64_t table_record_count = 400'000;
// Each record of the miniature tree stands for this many.
constexpr uint64_t miniature_scale = 100;

struct Options {
  std::filesystem::path cluster_directory;
  std::filesystem::path overflow_directory;
  uint64_t max_local_bytes = UINT64_MAX;
  uint64_t reference_count = 0;
  uint64_t key_count = 0;
  std::vector<std::string> known_references;
  size_t thread_count = 4;
};

// The compaction schedule does not depend on the size of a table, so small tables give the full tree's shape.
RunTree build_miniature_tree(const PieceStore& pieces, uint64_t table_count) {
  std::mt19937_64 random{std::random_device()()};
  RunTree tree;
  for (uint64_t count = 0; count < table_count; ++count) {
    ReferenceTable table(0);
    while (table.get_records().size() < table_record_count / miniature_scale) {
      const RecordKey key{random(), random()};
      table.store_record(table.hash_key(key), {key});
    }
    tree.add_table(pieces, table, 0);
  }
  return tree;
}

bool holds_key(const RunTreeDescriptor::Run& run, const RecordKey& key) {
  const uint32_t child = KeyRange::locate_key(key, run.range.level + 1).prefix % run_child_count;
  return KeyRange::locate_key(key, run.range.level) == run.range &&
         (run.compacted_children >> child & 1) == 0;
}

// It omits the records that a compaction has copied to the next level, which are never read.
std::vector<ReferenceRecord> draw_records(const RunTreeDescriptor::Run& miniature, Timestamp created_at) {
  std::mt19937_64 random{std::random_device()()};
  const unsigned prefix_bits = run_level_bits * miniature.range.level;
  const uint64_t prefix = std::rotr(uint64_t{miniature.range.prefix}, static_cast<int>(prefix_bits));
  std::vector<ReferenceRecord> records;
  for (uint64_t count = miniature.records.size / sizeof(ReferenceRecord) * miniature_scale; count > 0;
       --count) {
    const RecordKey key{prefix | random() >> prefix_bits, random()};
    if (holds_key(miniature, key)) records.push_back({key, random(), 1, created_at});
  }
  return records;
}

RunTreeDescriptor write_runs(const Options& options, const std::filesystem::path& directory,
                             Timestamp created_at) {
  SimulatedFileSystem memory(1);
  memory.create_directories("/pieces");
  RunTreeDescriptor tree =
      build_miniature_tree({memory, "/pieces"}, (options.reference_count - 1) / table_record_count + 1)
          .get_descriptor();
  memory.remove_directory("/pieces");
  std::vector<std::vector<RecordKey>> known_keys(tree.runs.size());
  for (const std::string& reference : options.known_references) {
    const RecordKey key = compute_identity_key("bank01", reference);
    size_t index = tree.runs.size() - 1;
    while (!holds_key(tree.runs.at(index), key)) --index;
    known_keys[index].push_back(key);
  }
  const PieceStore local_pieces(get_posix_file_system(), directory);
  const PieceStore overflow_pieces(get_posix_file_system(), options.overflow_directory);
  std::atomic<size_t> next_index = 0;
  std::atomic<uint64_t> written_bytes = 0;
  const auto write_next_runs = [&] {
    for (size_t index = next_index++; index < tree.runs.size(); index = next_index++) {
      RunTreeDescriptor::Run& run = tree.runs[index];
      std::vector<ReferenceRecord> records = draw_records(run, created_at);
      for (const RecordKey& key : known_keys[index]) records.push_back({key, 0, 1, created_at});
      records = sort_by_buckets(records, &ReferenceRecord::key, [&](const ReferenceRecord& record) {
        return record.key.high << (run_level_bits * run.range.level);
      });
      const bool is_local = (written_bytes += std::span(records).size_bytes()) <= options.max_local_bytes;
      static_cast<RunDescriptor&>(run) =
          ReferenceRun(is_local ? local_pieces : overflow_pieces, run.range, records).get_descriptor();
      if (is_local) continue;
      // A restart reads the filters, so they stay on the replica's disk.
      local_pieces.write_piece(run.filter, overflow_pieces.read_piece(run.filter));
      std::filesystem::remove(options.overflow_directory / to_hex(run.filter.digest));
      const std::string name = to_hex(run.records.digest);
      std::filesystem::create_symlink(std::filesystem::absolute(options.overflow_directory / name),
                                      directory / name);
    }
  };
  std::vector<std::jthread> threads(options.thread_count);
  for (std::jthread& thread : threads) thread = std::jthread(write_next_runs);
  threads.clear();
  return tree;
}

// A start checks the proof by itself. The replica's next snapshot is attested in its real log.
SnapshotProof sign_proof(SnapshotProof proof, const PieceId& manifest, std::string_view origin,
                         const SigningKey& key) {
  SnapshotAttestation attestation = proof.parse_attestation();
  attestation.snapshot.manifest = manifest;
  attestation.signatures.at(0).signature =
      key.sign_message(encode_snapshot_statement(origin, attestation.snapshot));
  const Bytes body = encode_fields(attestation);
  proof.leaf.clear();
  append_leaf({.kind = EntryKind::snapshot, .body = ByteView(body)}, proof.leaf);
  proof.inclusion_proof.clear();
  Checkpoint& checkpoint = proof.certificate.checkpoint;
  checkpoint.id.index = 0;
  checkpoint.root = hash_leaf(proof.leaf);
  proof.certificate.signatures.at(0).signature =
      key.sign_message(to_byte_view(format_checkpoint_text(origin, checkpoint)));
  return proof;
}

// Returns the report.
std::string add_references(const Options& options, const std::filesystem::path& directory,
                           Manifest& manifest) {
  RunTreeDescriptor tree = write_runs(options, directory, manifest.summary.time.ledger_time);
  uint64_t record_bytes = 0;
  for (const RunDescriptor& run : tree.runs) record_bytes += run.records.size;
  std::ranges::copy(manifest.references.runs, std::back_inserter(tree.runs));
  manifest.references = tree;
  return fmt::format(R"({{"reference_count": {}, "run_count": {}}})", record_bytes / sizeof(ReferenceRecord),
                     tree.runs.size());
}

// Returns the report. The replica's own keys stay in level 0.
std::string add_permanent_keys(const Options& options, const PieceStore& pieces, Manifest& manifest) {
  std::vector<PermanentKey> known_keys;
  for (const std::string& reference : options.known_references)
    known_keys.push_back(compute_permanent_reference_key("bank01", reference));
  std::vector<KeyRunDescriptor> runs = *manifest.keys.runs;
  std::ranges::copy(
      write_key_runs(pieces, version_4_key_limits, 1, options.key_count, known_keys, options.thread_count),
      std::back_inserter(runs));
  std::ranges::stable_sort(runs, {}, &KeyRunDescriptor::set);
  manifest.keys = write_key_directory(pieces, KeyLevels(pieces, runs, manifest.keys.cursors), manifest.keys);
  uint64_t key_count = 0;
  for (const KeyRunDescriptor& run : runs) key_count += run.key_count;
  return fmt::format(R"({{"key_count": {}, "run_count": {}}})", key_count, runs.size());
}

void synthesize_snapshot(const Options& options) {
  const Configuration genesis = load_genesis(options.cluster_directory / "genesis.toml");
  const std::filesystem::path directory = options.cluster_directory / "data/r0/snapshots";
  SnapshotStore store(get_posix_file_system(), directory);
  const CertifiedSnapshot original = store.read_certified(genesis).value();
  Manifest manifest = original.snapshot->manifest;
  const std::string report = options.key_count > 0 ? add_permanent_keys(options, store.get_pieces(), manifest)
                                                   : add_references(options, directory / "pieces", manifest);
  const Bytes encoded = encode_manifest(manifest);
  const SnapshotProof proof = sign_proof(original.proof, compute_piece_id(encoded), genesis.origin,
                                         load_signing_key(options.cluster_directory / "signers/r0/key.pem"));
  store.save_certified(store.add_manifest(ConfigurationHistory(genesis), proof, encoded));
  fmt::print("{}", report);
}

}  // namespace
}  // namespace lemark

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  lemark::Options options;
  CLI::App application("Fills the snapshot of a stopped benchmark cluster of one replica");
  application.add_option("--directory", options.cluster_directory, "The cluster's directory")->required();
  CLI::Option_group& counts = *application.add_option_group("What to add");
  counts.add_option("--references", options.reference_count, "References")->check(CLI::PositiveNumber);
  counts.add_option("--keys", options.key_count, "Permanent keys")->check(CLI::PositiveNumber);
  counts.require_option(1);
  application.add_option("--known-references", options.known_references, "References of bank01 to include");
  CLI::Option* overflow = application.add_option("--overflow-directory", options.overflow_directory,
                                                 "Holds the records beyond --max-local-bytes");
  application.add_option("--max-local-bytes", options.max_local_bytes)->needs(overflow);
  application.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  CLI11_PARSE(application, argument_count, arguments);
  lemark::synthesize_snapshot(options);
}
