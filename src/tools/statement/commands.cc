#include "tools/statement/commands.h"

#include <CLI/CLI.hpp>
#include <csignal>
#include <cstdio>
#include <set>

#include "common/file.h"
#include "payments/field_parsers.h"
#include "presentation/formats.h"
#include "receipt/recovery.h"
#include "tools/common/connect.h"
#include "tools/common/offline_options.h"
#include "tools/common/output_option.h"
#include "tools/common/stale_output.h"
#include "tools/statement/reference_matcher.h"
#include "tools/statement/statement_export.h"
#include "tools/statement/statement_reports.h"
#include "tools/statement/time_resets.h"

namespace lemark {
namespace {

struct StatementOptions {
  ConnectionOptions connection;
  OfflineOptions offline;
  StatementRequest request;
  std::vector<std::filesystem::path> input_paths;
  std::filesystem::path camt_path;
  std::filesystem::path csv_path;
  std::string reference;
  bool use_json = false;
};

Json describe_balance(const BalanceEntry& balance, uint8_t minor_digits, const TimeResets& resets) {
  const bool is_recorded = !balance.receipt_text.empty();
  Json report = {{"balance", format_amount(balance.balance_minor, minor_digits)},
                 {"balance_minor", balance.balance_minor},
                 {"sequence", balance.sequence},
                 {"transaction_id", is_recorded ? Json(format_transaction_id(balance.id)) : Json()},
                 {"ledger_time", is_recorded ? Json(format_timestamp(balance.ledger_time)) : Json()}};
  const Timestamp corrected_time = resets.get_corrected_time(balance.id.index, balance.ledger_time);
  if (corrected_time < balance.ledger_time) report["reset_time"] = format_timestamp(corrected_time);
  return report;
}

Json describe_match(const StatementEntry& entry, uint8_t minor_digits) {
  return {{"transaction_id", format_transaction_id(entry.id)},
          {"reference", entry.fields.reference},
          {"debtor_account", entry.fields.debtor_account},
          {"creditor_account", entry.fields.creditor_account},
          {"amount", format_amount(entry.fields.amount_minor, minor_digits)}};
}

StatementSummary summarize_statement_file(ConfigurationHistory history, const std::filesystem::path& path) {
  std::ifstream input = open_input_file(path);
  StatementSummary summary;
  StatementVerifier(input, history).verify_entries([&summary](const StatementEntry& entry) {
    summary.add_entry(entry);
  });
  return summary;
}

// A disaster recovery during an export can have revoked entries that verify under `history`.
void require_same_recoveries(ClientContext& context, const ConfigurationHistory& history) {
  context.reload_configurations();
  if (get_last_recovery_salt(*context.get_configurations()) != get_last_recovery_salt(history))
    throw_error(ErrorCode::unavailable,
                "a disaster recovery has taken place during the export; run it again");
}

// Verifies the statement file, and writes the requested reports. `client` is nullptr offline.
Json verify_statement_file(ConfigurationHistory& history, const std::filesystem::path& path,
                           const StatementOptions& options, ReportFiles& report_files,
                           Client* client = nullptr) {
  StatementSummary summary;
  if (!options.camt_path.empty()) summary = summarize_statement_file(history, path);
  std::ifstream input = open_input_file(path);
  StatementVerifier verifier(input, history);
  const BalanceEntry& opening = verifier.get_opening();
  const BalanceEntry& closing = verifier.get_closing();
  const uint8_t minor_digits = get_minor_digits(history.get_latest(), closing.currency);
  StatementReports reports(report_files, history, opening, closing, std::move(summary), client);
  const ReferenceMatcher matcher(options.reference);
  Json matches = Json::array();
  Json similar_matches = Json::array();
  verifier.verify_entries([&](const StatementEntry& entry) {
    reports.write_entry(entry);
    if (options.reference.empty() || !matcher.is_similar(entry.fields.reference)) return;
    (matcher.is_same(entry.fields.reference) ? matches : similar_matches)
        .push_back(describe_match(entry, minor_digits));
  });
  if (client != nullptr) require_same_recoveries(client->get_context(), history);
  reports.finish_reports();
  const TimeResets resets(history);
  Json report = {{"valid", true},
                 {"account", closing.account},
                 {"currency", closing.currency},
                 {"entry_count", closing.sequence - opening.sequence},
                 {"opening", describe_balance(opening, minor_digits, resets)},
                 {"closing", describe_balance(closing, minor_digits, resets)}};
  if (!options.reference.empty()) report.update({{"matches", matches}, {"similar_matches", similar_matches}});
  return report;
}

std::string format_balance_time(const Json& balance) {
  if (balance["ledger_time"].is_null()) return "before the account's first transfer";
  const auto ledger_time = balance["ledger_time"].get<std::string>();
  const auto transaction_id = balance["transaction_id"].get<std::string>();
  if (!balance.contains("reset_time"))
    return fmt::format("at {} (transaction {})", ledger_time, transaction_id);
  return fmt::format("before ledger time was reset to {} (transaction {}, wrongly dated {})",
                     balance["reset_time"].get<std::string>(), transaction_id, ledger_time);
}

void print_statement_report(const Json& report, const StatementOptions& options) {
  if (options.use_json) return print_json(report);
  const auto get_text = [](const Json& object, const char* key) { return object[key].get<std::string>(); };
  const std::string currency = get_text(report, "currency");
  fmt::print("COMPLETE: {} settled transfers of {} in {}\n", report["entry_count"].get<uint64_t>(),
             get_text(report, "account"), currency);
  for (const char* name : {"opening", "closing"}) {
    const Json& balance = report[name];
    fmt::print("  {} balance  {} {} {}\n", name, get_text(balance, "balance"), currency,
               format_balance_time(balance));
  }
  if (!report.contains("matches")) return;
  if (report["matches"].empty() && report["similar_matches"].empty()) {
    fmt::print("ABSENT: no transfer with reference {} settled on this account in this period\n",
               quote_text(options.reference));
  }
  const auto format_match = [&](const Json& match) {
    return fmt::format("{} {} from {} to {} (transaction {})", get_text(match, "amount"), currency,
                       get_text(match, "debtor_account"), get_text(match, "creditor_account"),
                       get_text(match, "transaction_id"));
  };
  for (const Json& match : report["matches"]) fmt::print("FOUND: {}\n", format_match(match));
  for (const Json& match : report["similar_matches"]) {
    fmt::print("SIMILAR: reference {} differs in letter case or punctuation: {}\n",
               quote_text(get_text(match, "reference")), format_match(match));
  }
}

void check_distinct_paths(const std::filesystem::path& statement_path, const StatementOptions& options) {
  std::set<std::filesystem::path> paths;
  for (const auto& path : {statement_path, options.camt_path, options.csv_path}) {
    if (path.empty()) continue;
    std::error_code error;  // A pipe such as /dev/stdin has no canonical path.
    const std::filesystem::path canonical_path = weakly_canonical(absolute(path), error);
    if (!paths.insert(error ? path : canonical_path).second) {
      throw_error(ErrorCode::invalid_argument, "{} is named for two files", path.string());
    }
  }
}

void run_export(const StatementOptions& options) {
  const StatementRequest& request = options.request;
  check_distinct_paths(request.output_path, options);
  // A closed standard output must raise an error, so that run_without_stale_reports renames the reports.
  std::signal(SIGPIPE, SIG_IGN);
  // These hold their locks until the reports of a failed run are renamed.
  std::optional<ReportFiles> report_files;
  std::optional<AtomicOutputFile> output;
  run_without_stale_reports({options.camt_path, options.csv_path}, [&] {
    // An export that finds a file locked has no effect on the ledger or on the other export's reports.
    report_files.emplace(options.camt_path, options.csv_path);
    output.emplace(request.output_path);
    if (request.end_time && request.start_time > request.end_time)
      throw_error(ErrorCode::invalid_argument, "--from must precede --to");
    const auto client = connect_client(options.connection, get_account_owner(request.account));
    fetch_minor_digits(*client, request.currency);
    export_statement(*client, request, *output);
    ConfigurationHistory history = *client->get_context().get_configurations();
    const Json report =
        verify_statement_file(history, output->get_temporary_path(), options, *report_files, client.get());
    print_statement_report(report, options);
    if (std::fflush(stdout) != 0) throw_error(ErrorCode::io_failure, "cannot write to standard output");
    // The output may replace --previous, so it is last: after any failure, a rerun covers the period again.
    output->publish_file();
  });
}

void run_verify(const StatementOptions& options) {
  check_distinct_paths(options.input_paths.front(), options);
  std::optional<ReportFiles> report_files;
  run_without_stale_reports({options.camt_path, options.csv_path}, [&] {
    report_files.emplace(options.camt_path, options.csv_path);
    if (options.input_paths.size() > 1 && (report_files->camt || report_files->csv)) {
      throw_error(ErrorCode::invalid_argument, "--camt053 and --csv require a single statement");
    }
    verify_files(
        options.offline, options.input_paths, options.use_json,
        [&](auto& history, const auto& path) {
          return verify_statement_file(history, path, options, *report_files);
        },
        [&](const Json& report) { print_statement_report(report, options); });
  });
}

// A date without a time is `date_offset` after its start in UTC.
CLI::Option* add_time_option(CLI::App& command, const std::string& name, std::optional<Timestamp>& time,
                             Duration date_offset, const std::string& description) {
  const auto store_time = [name, &time, date_offset](const std::string& text) {
    time = parse_localized_time(text, DateOrder::unspecified, absl::UTCTimeZone(), name) +
           (text.find(':') == std::string::npos ? date_offset.count() : 0);
  };
  return command.add_option_function<std::string>(name, store_time, description)->type_name("DATE");
}

}  // namespace

void register_statement_commands(CLI::App& app) {
  const auto options = std::make_shared<StatementOptions>();
  StatementRequest& request = options->request;
  CLI::App& group =
      get_command_group(app, "statement", "Export and verify provably complete account statements");

  CLI::App& export_command =
      *group.add_subcommand("export", "Record an account's balance, and save its statement");
  export_command.add_option("--account", request.account, "MEMBER or MEMBER/LABEL")->required();
  add_currency_option(export_command, request.currency);
  add_output_option(export_command, "--output", request.output_path, "Statement file to write",
                    OutputKind::statement)
      ->required();
  export_command.add_option("--previous", request.previous_path,
                            "Start at the closing balance of this statement (default: the account's start)");
  export_command.add_option("--closing", request.closing_id,
                            "End at this recorded balance, a transaction ID, instead of recording a new one");
  add_time_option(export_command, "--from", request.start_time, {},
                  "Start at the last recorded balance before this UTC date or time")
      ->excludes("--previous");
  add_time_option(export_command, "--to", request.end_time, std::chrono::days(1) - Duration(1),
                  "End at the first recorded balance after this UTC date or time")
      ->excludes("--closing");
  add_connection_options(export_command, options->connection);
  export_command.callback([options] { run_export(*options); });

  CLI::App& verify_command = *group.add_subcommand("verify", "Prove offline that a statement is complete");
  verify_command.add_option("file", options->input_paths, "One or more statements")->required();
  add_offline_options(verify_command, options->offline);
  verify_command.add_option("--reference", options->reference,
                            "Also prove or disprove a transfer with this reference");
  verify_command.callback([options] { run_verify(*options); });

  for (CLI::App* command : {&export_command, &verify_command}) {
    add_output_option(*command, "--camt053", options->camt_path,
                      "Also write the statement to this file as camt.053");
    add_output_option(*command, "--csv", options->csv_path, "Also write the statement to this file as CSV");
    add_json_option(*command, options->use_json);
  }
}

}  // namespace lemark
