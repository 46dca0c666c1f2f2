#include "tools/transfer/receipt_report.h"

#include <absl/strings/ascii.h>

#include "common/file.h"
#include "operations/operation_table.h"

namespace lemark {
namespace {

std::string get_text(const Json& report, std::string_view key) {
  const Json& value = report.at(key);
  return value.is_string() ? value.get<std::string>() : value.dump();
}

}  // namespace

std::string format_headline(const Json& report) {
  if (!report.contains("outcome")) return fmt::format("COMMITTED: {} entry", get_text(report, "kind"));
  std::string outcome = absl::AsciiStrToUpper(get_text(report, "outcome"));
  if (report.contains("reason_code"))
    outcome += fmt::format(" {} ({})", get_text(report, "reason_code"), get_text(report, "reason"));
  if (report.contains("payment_state"))
    outcome += fmt::format(" ({}, not settled)", get_text(report, "payment_state"));
  const std::string currency = get_text(report, "currency");
  const std::string debtor_account = get_text(report, "debtor_account");
  if (report.at("operation") != "transfer") {
    return fmt::format("{}: {} {} in {}", outcome, get_text(report, "operation"), debtor_account, currency);
  }
  const std::string amount = report.contains("amount") ? get_text(report, "amount")
                                                       : get_text(report, "amount_minor") + " minor units of";
  return fmt::format("{}: {} {} from {} to {}", outcome, amount, currency, debtor_account,
                     get_text(report, "creditor_account"));
}

Json describe_receipt(const Configuration& configuration, const Leaf& leaf,
                      const CommitCertificate& certificate) {
  Json report = describe_leaf(configuration, leaf);
  report["origin"] = configuration.origin;
  report["tree_size"] = certificate.checkpoint.get_tree_size();
  report["root"] = to_base64(certificate.checkpoint.root);
  report["configuration_number"] = certificate.checkpoint.configuration_number;
  for (const ReplicaSignature& signature : certificate.signatures) {
    report["signers"].push_back(format_replica_name(signature.replica));
  }
  return report;
}

Json save_and_describe_receipt(const Receipt& receipt, const std::filesystem::path& output_path) {
  const VerifiedRange& range = receipt.get_range();
  Json report = describe_receipt(*range.configuration, receipt.get_leaf(), *range.receipts.certificate);
  if (!output_path.empty()) {
    replace_file(output_path, receipt.format_text());
    report["receipt_file"] = output_path.string();
  }
  return report;
}

void add_payment_state(const TransferAnswer& answer, Json& report) {
  if (answer.payment_state) report["payment_state"] = format_payment_state(*answer.payment_state);
}

void print_receipt_report(const Json& report, bool use_json) {
  if (use_json) return print_json(report);
  fmt::print(
      "{}{}\n", format_headline(report),
      report.value("is_replay", false) ? " (REPLAY of an earlier request; this one moved no money)" : "");
  std::vector<std::string_view> keys = {"member", "reference", "created_at", "original_index"};
  for (const OperationDefinition* definition : operation_table) {
    if (report.value("operation", "") == definition->name) keys.push_back(definition->detail_name);
  }
  keys.insert(keys.end(), {"transaction_id", "ledger_time", "origin", "receipt_file"});
  for (const std::string_view key : keys) {
    if (report.contains(key)) fmt::print("  {:<16}{}\n", key, get_text(report, key));
  }
  fmt::print("  {:<16}inclusion in a tree of {} entries, co-signed by {}\n", "verified",
             get_text(report, "tree_size"),
             fmt::join(report.at("signers").get<std::vector<std::string>>(), ", "));
}

}  // namespace lemark
