#include "tools/transfer/verify_command.h"

#include "common/file.h"
#include "tools/common/offline_options.h"
#include "tools/transfer/receipt_report.h"

namespace lemark {
namespace {

struct VerifyOptions {
  std::vector<std::filesystem::path> receipt_paths;
  OfflineOptions offline;
  std::filesystem::path payload_path;
  bool use_json = false;
};

void check_payload(const Leaf& leaf, const std::filesystem::path& payload_path) {
  const Digest digest = compute_sha256({to_byte_view(read_text_file(payload_path, max_payload_bytes))});
  const auto* transfer = std::get_if<TransferBody>(&leaf.body);
  if (transfer == nullptr || transfer->fields.payload_digest != digest) {
    throw_error(ErrorCode::bad_signature, "{} is not the payload of transaction {}", payload_path.string(),
                format_transaction_id(leaf.id));
  }
}

Json verify_receipt_file(const VerifyOptions& options, const ConfigurationHistory& history,
                         const std::filesystem::path& path) {
  const VerifiedReceipt receipt = verify_receipt(history, read_text_file(path, max_receipt_bytes));
  const Leaf leaf = parse_leaf(receipt.leaf);
  if (!options.payload_path.empty()) check_payload(leaf, options.payload_path);
  Json report = {{"valid", true}};
  report.update(
      describe_receipt(*history.find_configuration(receipt.certificate.checkpoint.configuration_number), leaf,
                       receipt.certificate));
  return report;
}

void run_verify_command(const VerifyOptions& options) {
  verify_files(options.offline, options.receipt_paths, options.use_json,
               std::bind_front(verify_receipt_file, options),
               [](const Json& report) { print_receipt_report(report, false); });
}

}  // namespace

void add_receipt_verify_command(CLI::App& parent) {
  auto options = std::make_shared<VerifyOptions>();
  CLI::App& command = *parent.add_subcommand("verify", "Verify receipts offline");
  command.add_option("file", options->receipt_paths, "One or more receipts")->required();
  add_offline_options(command, options->offline);
  command.add_option("--payload-file", options->payload_path,
                     "Also check that this is the transfer's payload");
  add_json_option(command, options->use_json);
  command.footer("Exit status: 0 if every receipt is valid, whether its transfer settled or was rejected.");
  command.callback([options] { run_verify_command(*options); });
}

}  // namespace lemark
