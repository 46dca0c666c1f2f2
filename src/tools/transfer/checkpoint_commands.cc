#include "tools/transfer/checkpoint_commands.h"

#include "common/file.h"
#include "presentation/formats.h"
#include "receipt/line_reader.h"
#include "tools/common/connect.h"
#include "tools/common/offline_options.h"
#include "tools/common/output_option.h"

namespace lemark {
namespace {

constexpr std::string_view proof_header = "lemark/consistency-proof/v1";
constexpr size_t max_proof_bytes = size_t{64} << 10;

struct CheckpointOptions {
  ConnectionOptions connection;
  std::filesystem::path first_path;
  std::filesystem::path second_path;
  std::filesystem::path output_path;
  std::filesystem::path proof_path;
  OfflineOptions offline;
  bool use_json = false;
};

struct CheckpointPair {
  Checkpoint older;
  Checkpoint newer;
  bool is_drill = false;
};

CheckpointPair load_checkpoints(const ConfigurationHistory& history, const CheckpointOptions& options) {
  CheckpointPair pair{load_certificate(history, options.first_path).checkpoint,
                      load_certificate(history, options.second_path).checkpoint, history.is_drill()};
  if (pair.older.id.index > pair.newer.id.index) std::swap(pair.older, pair.newer);
  return pair;
}

std::string format_proof(const MerkleProof& proof) {
  std::string text = fmt::format("{}\n", proof_header);
  for (const Digest& hash : proof) text += to_base64(hash) + "\n";
  return text;
}

MerkleProof parse_proof(std::string_view text) {
  LineReader reader(text);
  reader.expect_line("proof header", proof_header);
  MerkleProof proof;
  while (!reader.get_remaining().empty()) {
    proof.push_back(to_byte_array<Digest>("a proof hash", parse_base64(reader.read_line("proof"))));
  }
  return proof;
}

void verify_proof(const CheckpointPair& pair, const MerkleProof& proof) {
  verify_consistency(pair.older.get_tree_size(), pair.older.root, pair.newer.get_tree_size(), pair.newer.root,
                     proof);
}

void print_consistency(const CheckpointPair& pair, bool use_json) {
  if (use_json) {
    Json report = {{"valid", true},
                   {"old_tree_size", pair.older.get_tree_size()},
                   {"new_tree_size", pair.newer.get_tree_size()}};
    if (pair.is_drill) report["drill"] = true;
    return print_json(report);
  }
  fmt::print("{}CONSISTENT: the ledger of {} entries extends the ledger of {} entries\n",
             pair.is_drill ? "DRILL: " : "", pair.newer.get_tree_size(), pair.older.get_tree_size());
}

void run_get_command(const CheckpointOptions& options) {
  const auto client = connect_client(options.connection, "auditor");
  const CommitCertificate certificate = client->get_consistency_proof({}).certificate;
  const Checkpoint& checkpoint = certificate.checkpoint;
  const auto history = client->get_context().get_configurations();
  replace_file(options.output_path,
               format_signed_note(*history->find_configuration(checkpoint.configuration_number), certificate),
               public_file_mode);
  if (options.use_json) {
    return print_json({{"tree_size", checkpoint.get_tree_size()},
                       {"root", to_base64(checkpoint.root)},
                       {"term", checkpoint.id.term.get_number()}});
  }
  fmt::print("Saved the checkpoint of {} entries, with root {}, to {}\n", checkpoint.get_tree_size(),
             to_base64(checkpoint.root), options.output_path.string());
}

void run_prove_command(const CheckpointOptions& options) {
  const auto client = connect_client(options.connection, "auditor");
  client->get_consistency_proof({});  // Learns the configurations that the files may name.
  const CheckpointPair pair = load_checkpoints(*client->get_context().get_configurations(), options);
  const MerkleProof proof = client->get_consistency_proof({pair.older, pair.newer}).proof;
  replace_file(options.output_path, format_proof(proof), public_file_mode);
  print_consistency(pair, options.use_json);
}

void run_checkpoint_verify_command(const CheckpointOptions& options) {
  try {
    const CheckpointPair pair = load_checkpoints(load_offline_configurations(options.offline), options);
    verify_proof(pair, parse_proof(normalize_text_file(read_text_file(options.proof_path, max_proof_bytes))));
    print_consistency(pair, options.use_json);
  } catch (const Error& error) {
    if (options.use_json) print_json({{"valid", false}, {"error", error.what()}});
    throw;
  }
}

void add_file_arguments(CLI::App& command, CheckpointOptions& options) {
  command.add_option("first", options.first_path, "A checkpoint or a receipt")->required();
  command.add_option("second", options.second_path, "Another one, older or newer")->required();
}

}  // namespace

void add_checkpoint_commands(CLI::App& parent) {
  auto options = std::make_shared<CheckpointOptions>();
  CLI::App& get = *parent.add_subcommand("get", "Save the latest signed checkpoint");
  add_output_option(get, "--output", options->output_path, "File to save the checkpoint to",
                    OutputKind::checkpoint)
      ->required();
  add_connection_options(get, options->connection);
  get.callback([options] { run_get_command(*options); });

  CLI::App& prove = *parent.add_subcommand("prove", "Fetch the proof that one checkpoint extends another");
  add_file_arguments(prove, *options);
  add_output_option(prove, "--output", options->output_path, "File to save the proof to",
                    OutputKind::consistency_proof)
      ->required();
  add_connection_options(prove, options->connection);
  prove.callback([options] { run_prove_command(*options); });

  CLI::App& verify = *parent.add_subcommand("verify", "Verify such a proof offline");
  add_file_arguments(verify, *options);
  verify.add_option("--proof", options->proof_path, "The output of `lemark checkpoint prove`")->required();
  add_offline_options(verify, options->offline);
  verify.callback([options] { run_checkpoint_verify_command(*options); });

  for (CLI::App* command : {&get, &prove, &verify}) add_json_option(*command, options->use_json);
}

}  // namespace lemark
