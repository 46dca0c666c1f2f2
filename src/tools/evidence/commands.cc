#include "tools/evidence/commands.h"

#include <CLI/CLI.hpp>
#include <sstream>

#include "common/file.h"
#include "payload/payload_check.h"
#include "receipt/evidence.h"
#include "tools/common/offline_options.h"
#include "tools/common/output_option.h"
#include "tools/common/stale_output.h"
#include "tools/transfer/lookup_options.h"
#include "tools/transfer/receipt_report.h"

namespace lemark {
namespace {

struct EvidenceOptions {
  LookupOptions lookup;
  OfflineOptions offline;
  std::filesystem::path evidence_path;
  std::vector<std::filesystem::path> input_paths;
  std::filesystem::path checkpoint_path;
  std::filesystem::path payload_path;
  bool allow_mismatch = false;
};

CheckpointLink fetch_checkpoint_link(Client& client, const Checkpoint& receipt_checkpoint,
                                     const std::filesystem::path& path) {
  client.get_consistency_proof({});  // Learns the configuration that the file may name.
  const auto history = client.get_context().get_configurations();
  const CommitCertificate certificate = load_certificate(*history, path);
  ConsistencyQuery query{certificate.checkpoint, receipt_checkpoint};
  if (certificate.checkpoint.id.index > receipt_checkpoint.id.index)
    std::swap(query.old_checkpoint, query.new_checkpoint);
  const std::string note =
      format_signed_note(history->get_certifying_configuration(certificate.checkpoint), certificate);
  return {to_bytes(to_byte_view(note)), client.get_consistency_proof(query).proof};
}

Json verify_evidence_stream(ConfigurationHistory& history, std::istream& input,
                            const EvidenceOptions& options) {
  const VerifiedEvidence evidence = verify_evidence(history, input);
  const bool has_own_checkpoint = !options.checkpoint_path.empty();
  if (has_own_checkpoint &&
      evidence.linked_checkpoint != load_certificate(history, options.checkpoint_path).checkpoint) {
    throw_error(ErrorCode::bad_signature,
                "it has no consistency proof to {}; export it again with that --checkpoint",
                options.checkpoint_path.string());
  }
  const CommitCertificate& certificate = evidence.receipt.certificate;
  const Leaf leaf = parse_leaf(evidence.receipt.leaf);
  const Configuration& configuration = history.get_certifying_configuration(certificate.checkpoint);
  const PayloadCheck check = check_payload(history, configuration, leaf, evidence.payload);
  if (!options.allow_mismatch && !check.mismatch.empty()) {
    throw_error(ErrorCode::invalid_argument, "{}; --allow-mismatch verifies that the member has signed both",
                check.mismatch);
  }
  if (!options.payload_path.empty()) replace_file(options.payload_path, to_string_view(evidence.payload));

  Json report = {{"valid", true}};
  report.update(describe_receipt(configuration, leaf, certificate));
  report["payload_check"] = check.get_verdict();
  if (!check.mismatch.empty()) report["payload_mismatch"] = check.mismatch;
  report["payload_bytes"] = evidence.payload.size();
  if (evidence.linked_checkpoint)
    report["consistent_tree_size"] = evidence.linked_checkpoint->get_tree_size();
  return report;
}

void print_evidence_report(const EvidenceOptions& options, const Json& report) {
  print_receipt_report(report, options.lookup.use_json);
  if (options.lookup.use_json) return;
  fmt::print("  {:<16}by the key of {}, with a payload of {} bytes\n", "signed",
             report["member"].get<std::string>(), report["payload_bytes"].get<size_t>());
  if (report.contains("payload_mismatch"))
    fmt::print("  {:<16}{}\n", "MISMATCH", report["payload_mismatch"].get<std::string>());
  if (report["payload_check"] == "incomplete") {
    fmt::print("  {:<16}the payload's agents, since the file does not show which BICs apply; try --history\n",
               "NOT COMPARED");
  }
  if (report.contains("consistent_tree_size")) {
    fmt::print("  {:<16}with {} checkpoint of {} entries\n", "consistent",
               options.checkpoint_path.empty() ? "the file's own" : "your",
               report["consistent_tree_size"].get<uint64_t>());
  }
}

void run_export(const EvidenceOptions& options) {
  const auto client = connect_for_lookup(options.lookup);
  const EntryId id = look_up_receipt(*client, options.lookup).get_leaf().id;
  const auto [receipt, payload, authorization, condition] = client->get_signed_transfer(id.index);
  if (receipt.get_leaf().id != id) {
    throw_error(ErrorCode::unavailable,
                "a disaster recovery has revoked transaction {}; run the command again",
                format_transaction_id(id));
  }
  std::optional<CheckpointLink> link;
  if (!options.checkpoint_path.empty()) {
    link = fetch_checkpoint_link(*client, receipt.get_range().receipts.certificate->checkpoint,
                                 options.checkpoint_path);
  }
  const auto history = client->get_context().get_configurations();
  const std::string text = format_evidence(*history, receipt.format_text(), payload, authorization, link);
  replace_file(options.evidence_path, text);
  std::istringstream input(text);
  ConfigurationHistory proved_history(history->get_genesis());
  print_evidence_report(options, verify_evidence_stream(proved_history, input, options));
}

void run_verify(const EvidenceOptions& options) {
  if (options.input_paths.size() > 1 && !options.payload_path.empty()) {
    throw_error(ErrorCode::invalid_argument, "--payload-output requires a single evidence file");
  }
  const auto verify_file = [&options](ConfigurationHistory& history, const std::filesystem::path& path) {
    std::ifstream input = open_input_file(path);
    return verify_evidence_stream(history, input, options);
  };
  verify_files(options.offline, options.input_paths, options.lookup.use_json, verify_file,
               std::bind_front(print_evidence_report, options));
}

}  // namespace

void register_evidence_commands(CLI::App& app) {
  const auto options = std::make_shared<EvidenceOptions>();
  CLI::App& group =
      get_command_group(app, "evidence", "Export and verify the evidence of a disputed transfer");

  CLI::App& export_command =
      *group.add_subcommand("export", "Save a transfer's receipt, payload and signature in one file");
  add_lookup_options(export_command, options->lookup);
  add_output_option(export_command, "--output", options->evidence_path, "Evidence file to write",
                    OutputKind::evidence)
      ->required();
  export_command.add_option(
      "--checkpoint", options->checkpoint_path,
      "Include a consistency proof to this checkpoint or receipt, which the verifier obtained");
  export_command.callback([options] {
    options->allow_mismatch = true;  // A mismatch can be the subject of the dispute.
    run_export(*options);
  });

  CLI::App& verify_command = *group.add_subcommand("verify", "Verify evidence files offline");
  verify_command.add_option("file", options->input_paths, "One or more evidence files")->required();
  add_offline_options(verify_command, options->offline);
  verify_command.add_option(
      "--checkpoint", options->checkpoint_path,
      "Require a consistency proof to this independently obtained checkpoint or receipt");
  add_output_option(verify_command, "--payload-output", options->payload_path,
                    "Save the verified payload to this file");
  verify_command.add_flag("--allow-mismatch", options->allow_mismatch,
                          "Report a payment message that contradicts its transfer, instead of failing");
  add_json_option(verify_command, options->lookup.use_json);
  verify_command.footer(
      "Exit status: 0 if every file is valid, whether its transfer settled or was rejected.");
  verify_command.callback(
      [options] { run_without_stale_reports({options->payload_path}, [&] { run_verify(*options); }); });
}

}  // namespace lemark
