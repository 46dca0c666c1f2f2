#include "tools/watch/commands.h"

#include <absl/strings/ascii.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cerrno>
#include <system_error>
#include <thread>

#include "client/feed_payload.h"
#include "client/fork_detector.h"
#include "common/file.h"
#include "payload/payload_report.h"
#include "tools/common/connect.h"
#include "tools/common/feed_reader.h"
#include "tools/common/output_option.h"
#include "tools/transfer/receipt_report.h"

namespace lemark {
namespace {

constexpr size_t max_cursor_file_bytes = 64;
// A replica answers a report with the proof that an earlier report has given it.
constexpr int fork_report_count = 10;
constexpr auto fork_report_delay = std::chrono::milliseconds(300);

struct WatchOptions {
  ConnectionOptions connection;
  std::string member;
  std::string account;
  std::string currency;
  FeedCursor cursor = 0;
  std::filesystem::path cursor_path;
  bool starts_at_end = false;
  bool stops_at_end = false;
  bool is_incoming_only = false;
  bool has_all_members = false;
  bool includes_payloads = false;
  bool includes_events = false;
  uint64_t max_count = UINT64_MAX;
  bool use_json = false;
};

std::optional<FeedCursor> load_cursor(const WatchOptions& options) {
  if (!options.cursor_path.empty() && std::filesystem::exists(options.cursor_path)) {
    std::string text = read_text_file(options.cursor_path, max_cursor_file_bytes);
    absl::StripAsciiWhitespace(&text);
    return parse_decimal("the cursor in " + options.cursor_path.string(), text);
  }
  return options.starts_at_end ? std::nullopt : std::optional(options.cursor);
}

void print_entry(const ClientContext& context, const TransferPage& page, size_t offset, const Leaf& leaf,
                 ReceiptFormatter& formatter, bool use_json) {
  const Receipt& receipt = page.receipts[offset];
  const FeedCursor cursor = page.get_cursor(receipt);
  Json report = describe_leaf(*receipt.get_range().configuration, leaf);
  if (!use_json) {
    fmt::print("{}  {}  {}  reference {}\n", cursor, format_timestamp(leaf.ledger_time),
               format_headline(report), quote_text(std::get<TransferBody>(leaf.body).fields.reference));
    return;
  }
  report["cursor"] = cursor;
  report["receipt"] = formatter.format_receipt(receipt);
  if (!page.payloads.empty())
    add_payload_report(*context.get_configurations(), *receipt.get_range().configuration, leaf,
                       find_payload(page, offset), report);
  fmt::print("{}\n", report.dump());
}

// The cursor is saved only after the output that it covers, so neither a crash nor a power loss causes a gap.
void save_cursor(const WatchOptions& options, FeedCursor cursor) {
  if (std::fflush(stdout) != 0) throw_error(ErrorCode::io_failure, "cannot write to standard output");
  if (options.cursor_path.empty()) return;
  // A pipe, a socket or a terminal has nothing to sync.
  if (fdatasync(STDOUT_FILENO) != 0 && errno != EINVAL) {
    throw_error(ErrorCode::io_failure, "cannot sync standard output: {}",
                std::generic_category().message(errno));
  }
  replace_file(options.cursor_path, fmt::format("{}\n", cursor));
}

// A move to the other side of a fork looks like an omitted transfer. Throws an Error if the replicas prove a
// fork with `certificate`, which is from before that move.
void check_for_fork(Client& client, const std::string& member,
                    const std::shared_ptr<const CommitCertificate>& certificate) {
  const ClientContext& context = client.get_context();
  for (int count = 0; certificate && count < fork_report_count; ++count) {
    context.get_fork_detector()->request_report(certificate);
    // The client sends its reports with its reads.
    client.read_transfers_async({.member = member, .cursor = std::nullopt},
                                [](const Result<TransferPage>& /*page*/) {});
    std::this_thread::sleep_for(fork_report_delay);
    if (const auto proof = context.get_fork_proof())
      throw Error(ErrorCode::unavailable, describe_fork(*proof));
  }
}

void run_watch(const WatchOptions& options) {
  if (options.has_all_members && options.connection.party.empty() && options.connection.config_path.empty())
    throw_error(ErrorCode::invalid_argument,
                "--all-members with --directory requires --as with an auditor's name");
  const auto client = options.member.empty() && !options.has_all_members
                          ? connect_member(options.connection, "")
                          : connect_client(options.connection, options.member);
  // A mistyped account would otherwise give an empty feed.
  if (!options.account.empty()) client->get_balance({options.account, options.currency});
  const std::string member = options.member.empty() ? client->get_name() : options.member;
  const WatchQuery query{.member = options.has_all_members ? std::string(all_members) : member,
                         .cursor = load_cursor(options),
                         .account = options.account,
                         .currency = options.currency,
                         .wait = options.stops_at_end ? Duration() : max_watch_wait,
                         .includes_events = options.includes_events,
                         .includes_payloads = options.includes_payloads,
                         .is_following = true};
  FeedReader feed(*client, query);
  std::optional<FeedCursor> saved_cursor = query.cursor;
  SequenceChecker sequence_checker(query);
  ReceiptFormatter formatter;
  std::shared_ptr<const CommitCertificate> previous_certificate;  // Of the last page with a receipt.
  for (uint64_t printed_count = 0;;) {
    const TransferPage page = feed.read_page();
    for (size_t offset = 0; offset < page.receipts.size(); ++offset) {
      const Receipt& receipt = page.receipts[offset];
      const Leaf leaf = receipt.get_leaf();
      const FeedCursor cursor = page.get_cursor(receipt);
      try {
        sequence_checker.check_entry(leaf, cursor);
      } catch (const Error&) {
        check_for_fork(*client, query.member, previous_certificate);
        throw;
      }
      if (options.is_incoming_only && !is_incoming_payment(query.member, leaf)) continue;
      print_entry(client->get_context(), page, offset, leaf, formatter, options.use_json);
      if (++printed_count == options.max_count) return save_cursor(options, cursor);
    }
    if (!page.receipts.empty()) previous_certificate = page.receipts.back().get_range().receipts.certificate;
    if (std::exchange(saved_cursor, page.next_cursor) != page.next_cursor)
      save_cursor(options, page.next_cursor);
    if (options.stops_at_end && page.is_at_end) return;
  }
}

}  // namespace

void register_watch_commands(CLI::App& app) {
  const auto options = std::make_shared<WatchOptions>();
  CLI::App& command =
      *app.add_subcommand("watch", "Print a member's transfers in ledger order, as they commit");
  add_connection_options(command, options->connection);
  CLI::Option* member = command.add_option("--member", options->member,
                                           "Member whose transfers to print (default: the owner of the key)");
  CLI::Option* account =
      command.add_option("--account", options->account, "Print only the entries of this account");
  CLI::Option* currency = add_currency_option(command, options->currency)->required(false)->needs(account);
  account->needs(currency);
  command
      .add_flag("--all-members", options->has_all_members,
                "Print every member's transfers, with an auditor's key")
      ->excludes(member, account);
  command.add_flag("--incoming", options->is_incoming_only, "Print only settled payments from other members");
  command.add_flag("--events", options->includes_events,
                   "Also print when a payment joins the queue, and the commands on it");
  CLI::Option* cursor = command.add_option("--cursor", options->cursor,
                                           "Start after this cursor (default: the ledger's start)");
  command.add_flag("--from-now", options->starts_at_end, "Start after the latest committed entry")
      ->excludes(cursor);
  add_output_option(command, "--cursor-file", options->cursor_path,
                    "Saves the cursor after each page. If the file exists, the watch resumes from it",
                    OutputKind::cursor);
  command.add_flag("--no-follow", options->stops_at_end, "Exit after the latest committed entry");
  command.add_option("--count", options->max_count, "Exit after this many transfers")
      ->check(CLI::PositiveNumber);
  CLI::Option* json = command.add_flag("--json", options->use_json,
                                       "Print one JSON object per line, with its cursor and its receipt");
  command.add_flag("--payloads", options->includes_payloads, "Add each transfer's verified payload")
      ->needs(json);
  command.callback([options] { run_watch(*options); });
}

}  // namespace lemark
