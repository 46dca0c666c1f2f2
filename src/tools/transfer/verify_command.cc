#include "tools/transfer/verify_command.h"

#include "common/file.h"
#include "payload/payload_check.h"
#include "presentation/receipt_files.h"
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

PayloadCheck verify_payload_file(const ConfigurationHistory& history, const Configuration& configuration,
                                 const Leaf& leaf, const std::filesystem::path& payload_path) {
  const std::string payload = read_text_file(payload_path, max_payload_bytes);
  const Digest digest = compute_sha256({to_byte_view(payload)});
  const auto* transfer = std::get_if<TransferBody>(&leaf.body);
  if (transfer == nullptr || transfer->fields.payload_digest != digest) {
    throw_error(ErrorCode::bad_signature, "{} is not the payload of transaction {}", payload_path.string(),
                format_transaction_id(leaf.id));
  }
  PayloadCheck check = check_payload(history, configuration, leaf, to_byte_view(payload));
  check.require_no_mismatch();
  if (!check.has_compared_agents)
    fmt::print(stderr, "warning: the payload's agents were not compared; pass the complete --history\n");
  return check;
}

Json verify_journal(const ConfigurationHistory& history, const std::filesystem::path& path) {
  uint64_t receipt_count = 0;
  uint64_t settled_count = 0;
  uint64_t open_count = 0;
  read_journal(history, path, [&](const JournalRecord& record) {
    receipt_count += record.count;
    for (uint32_t offset = record.first_offset; offset < record.first_offset + record.count; ++offset) {
      const Leaf leaf = parse_leaf(record.range.leaves.get_leaf(offset));
      if (is_settled_transfer(leaf)) ++settled_count;
      if (is_opening_event(leaf)) ++open_count;
    }
  });
  Json report = {{"valid", true},
                 {"receipt_count", receipt_count},
                 {"settled_count", settled_count},
                 {"rejected_count", receipt_count - settled_count - open_count}};
  if (open_count > 0) report["open_count"] = open_count;
  return report;
}

void print_report(const Json& report) {
  if (!report.contains("receipt_count")) return print_receipt_report(report, false);
  fmt::print(
      "{} valid receipts: {} settled, {} rejected{}\n", report["receipt_count"].get<uint64_t>(),
      report["settled_count"].get<uint64_t>(), report["rejected_count"].get<uint64_t>(),
      report.contains("open_count") ? fmt::format(", {} open", report["open_count"].get<uint64_t>()) : "");
}

Json verify_receipt_file(const VerifyOptions& options, const ConfigurationHistory& history,
                         const std::filesystem::path& path) {
  if (is_journal_path(path)) {
    if (options.payload_path.empty()) return verify_journal(history, path);
    throw_error(ErrorCode::invalid_argument, "--payload-file requires a single receipt, not a journal");
  }
  const VerifiedReceipt receipt = verify_receipt(history, read_text_file(path, max_receipt_bytes));
  const Leaf leaf = parse_leaf(receipt.leaf);
  const Configuration& configuration = history.get_certifying_configuration(receipt.certificate.checkpoint);
  Json report = {{"valid", true}};
  report.update(describe_receipt(configuration, leaf, receipt.certificate));
  if (!options.payload_path.empty())
    report["payload_check"] =
        verify_payload_file(history, configuration, leaf, options.payload_path).get_verdict();
  return report;
}

void run_verify_command(const VerifyOptions& options) {
  const auto paths = list_receipt_files(options.receipt_paths);
  if (paths.empty())
    throw_error(ErrorCode::not_found, "{} holds no receipts", options.receipt_paths.front().string());
  verify_files(options.offline, paths, options.use_json, std::bind_front(verify_receipt_file, options),
               print_report);
}

}  // namespace

void add_receipt_verify_command(CLI::App& parent) {
  auto options = std::make_shared<VerifyOptions>();
  CLI::App& command = *parent.add_subcommand("verify", "Verify receipts offline");
  command
      .add_option("file", options->receipt_paths, "Receipts, journals of `submit`, or directories of them")
      ->required();
  add_offline_options(command, options->offline);
  command.add_option("--payload-file", options->payload_path,
                     "Also check that this is the transfer's payload");
  add_json_option(command, options->use_json);
  command.footer(
      "Exit status: 0 if every receipt is valid, whether its transfer settled, was rejected or was queued.");
  command.callback([options] { run_verify_command(*options); });
}

}  // namespace lemark
