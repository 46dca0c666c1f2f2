#include "tools/statement/statement_export.h"

#include "common/file.h"
#include "common/text.h"
#include "crypto/random_text.h"
#include "receipt/statement.h"
#include "tools/common/progress_line.h"
#include "tools/statement/account_feed.h"
#include "tools/statement/time_resets.h"

namespace lemark {
namespace {

BalanceEntry load_opening_balance(ConfigurationHistory history, const StatementRequest& request) {
  if (request.previous_path.empty()) return {};
  std::ifstream input = open_input_file(request.previous_path);
  BalanceEntry opening = StatementVerifier(input, history).get_closing();
  if (opening.account != request.account || opening.currency != request.currency) {
    throw_error(ErrorCode::invalid_argument, "{} is a statement of {} in {}", request.previous_path.string(),
                opening.account, opening.currency);
  }
  if (opening.is_after_transfer) {
    throw_error(ErrorCode::invalid_argument,
                "{} does not end at a recorded balance; use --from instead of --previous",
                request.previous_path.string());
  }
  return opening;
}

TransferAnswer record_balance(Client& client, const StatementRequest& request) {
  return client.submit_transfer({.operation = Operation::close_statement,
                                 .reference = "statement-" + generate_random_hex(16),
                                 .created_at = get_current_timestamp(),
                                 .debtor_account = request.account,
                                 .currency = request.currency});
}

BalanceEntry obtain_closing_balance(Client& client, const StatementRequest& request) {
  const TransferAnswer answer = request.closing_id.empty()
                                    ? record_balance(client, request)
                                    : client.get_status({parse_transaction_id(request.closing_id), true});
  if (!answer.receipt) throw_error(ErrorCode::not_found, "the closing balance is not a committed entry");
  const Leaf leaf = answer.receipt->get_leaf();
  if (const auto* body = std::get_if<TransferBody>(&leaf.body);
      body != nullptr && body->result.outcome != Outcome::settled) {
    throw_error(ErrorCode::invalid_argument, "the closing balance of {} in {} is rejected: {}",
                request.account, request.currency, describe_outcome(body->result.outcome));
  }
  BalanceEntry closing =
      verify_balance_entry(*client.get_context().get_configurations(), answer.receipt->format_text());
  if (closing.account != request.account || closing.currency != request.currency) {
    throw_error(ErrorCode::invalid_argument, "transaction {} is the balance of {} in {}", request.closing_id,
                closing.account, closing.currency);
  }
  return closing;
}

struct RecordedBalances {
  // The last one before start_time that precedes every entry of the period.
  std::optional<Receipt> opening;
  // The first balance entry or settled transfer that follows every entry up to end_time, or else the last
  // one.
  std::optional<Receipt> closing;
  int64_t closing_balance_minor = 0;
  bool spans_end_time = false;
  std::optional<Error> loss;  // Of a range that the search has passed.
};

// Reads the account's entries after `start`. A transfer closes the statement only with
// `may_close_at_transfer`.
RecordedBalances find_recorded_balances(Client& client, const StatementRequest& request,
                                        const BalanceEntry& start, bool may_close_at_transfer) {
  // The history may lack a reset that followed the entries, because their receipts verify without it.
  client.refresh_configuration();
  const auto open_feed = [&](LogIndex previous_index) {
    return AccountFeed(client, request.account, request.currency, previous_index);
  };
  TimeResets resets(*client.get_context().get_configurations());
  resets.lower_times([&](LogIndex reset_index) -> std::optional<Timestamp> {
    if (reset_index < start.id.index) return std::nullopt;
    for (AccountFeed feed = open_feed(reset_index);;) {
      const TransferPage page = feed.read_page();
      if (!page.receipts.empty()) return page.receipts.front().get_leaf().ledger_time;
      if (page.is_at_end) return std::nullopt;
    }
  });
  const Timestamp start_time = request.start_time.value_or(0);
  const Timestamp end_time = request.end_time.value_or(get_current_timestamp());
  AccountFeed feed = open_feed(start.id.index);
  RecordedBalances balances{.closing_balance_minor = start.balance_minor};
  bool has_period_started = false;
  bool closes_at_balance = false;
  for (;;) {
    const TransferPage page = feed.read_page();
    for (const Receipt& receipt : page.receipts) {
      const Leaf leaf = receipt.get_leaf();
      const auto& transfer = std::get<TransferBody>(leaf.body);
      const bool is_balance = transfer.fields.operation == Operation::close_statement;
      if (transfer.result.outcome != Outcome::settled || !(is_balance || is_settled_transfer(leaf))) continue;
      const Timestamp corrected_time = resets.get_corrected_time(leaf.id.index, leaf.ledger_time);
      const bool is_after_period = request.end_time && corrected_time > end_time;
      // Entries share a ledger time, so a balance at exactly end_time closes the period only if no other
      // entry of that time follows.
      if (is_after_period && balances.spans_end_time && closes_at_balance) return balances;
      has_period_started |= leaf.ledger_time >= start_time && leaf.ledger_time <= end_time;
      if (is_balance && !has_period_started && leaf.ledger_time < start_time) balances.opening = receipt;
      balances.spans_end_time = false;
      if (is_balance) {
        balances.closing_balance_minor = transfer.result.detail;  // The sum so far can lack lost transfers.
      } else {
        if (!may_close_at_transfer) continue;
        balances.closing_balance_minor =
            apply_transfer_amount(balances.closing_balance_minor, request.account, transfer.fields);
      }
      balances.closing = receipt;
      balances.spans_end_time = request.end_time && corrected_time >= end_time;
      closes_at_balance = is_balance;
      if (is_after_period) return balances;
    }
    balances.loss = feed.get_loss();
    if (page.is_at_end) return balances;
  }
}

BalanceEntry verify_balance(const Client& client, const Receipt& receipt) {
  return verify_balance_entry(*client.get_context().get_configurations(), receipt.format_text());
}

// The closing balance of an auditor or a suspended member, who cannot record one.
BalanceEntry select_existing_balance(const Client& client, const StatementRequest& request,
                                     const RecordedBalances& balances, const BalanceEntry& opening) {
  if (!balances.closing || balances.closing->get_index() == opening.id.index) {
    if (balances.loss) throw Error(*balances.loss);
    throw_error(ErrorCode::not_found, "{} has no settled transfer or recorded balance in {}{}",
                request.account, request.currency,
                opening.receipt_text.empty() ? "" : " after " + format_timestamp(opening.ledger_time));
  }
  const Leaf leaf = balances.closing->get_leaf();
  if (request.end_time && !balances.spans_end_time) {
    fmt::print(stderr,
               "warning: the statement ends before --to, at the account's latest entry of {}. Only a balance "
               "that the owner records can prove that no transfer followed\n",
               format_timestamp(leaf.ledger_time));
  }
  if (!is_settled_transfer(leaf)) return verify_balance(client, *balances.closing);
  return verify_closing_transfer(*client.get_context().get_configurations(), balances.closing->format_text(),
                                 request.account, balances.closing_balance_minor);
}

bool can_record_balance(Client& client, std::string_view account) {
  if (get_account_owner(account) != client.get_name()) return false;
  const auto configuration = client.refresh_configuration();
  const MemberRecord* member = configuration->find_member(client.get_name());
  return member != nullptr && !member->is_suspended;
}

// Returns the opening and the closing balance.
std::pair<BalanceEntry, BalanceEntry> select_balances(Client& client, const StatementRequest& request) {
  const auto history = client.get_context().get_configurations();
  BalanceEntry opening = load_opening_balance(*history, request);
  const bool has_closing_source = !request.closing_id.empty() || can_record_balance(client, request.account);
  RecordedBalances balances;
  if (request.start_time || request.end_time || !has_closing_source)
    balances = find_recorded_balances(client, request, opening, !has_closing_source);
  if (balances.opening) opening = verify_balance(client, *balances.opening);
  if (!has_closing_source || balances.spans_end_time)
    return {opening, select_existing_balance(client, request, balances, opening)};
  const BalanceEntry closing = obtain_closing_balance(client, request);
  if (request.end_time > closing.ledger_time) {
    fmt::print(stderr, "warning: the statement ends before --to, at the current ledger time {}\n",
               format_timestamp(closing.ledger_time));
  }
  return {opening, closing};
}

}  // namespace

void export_statement(Client& client, const StatementRequest& request, AtomicOutputFile& output) {
  const ClientContext& context = client.get_context();
  const auto [opening, closing] = select_balances(client, request);
  StatementFormatter formatter;
  output.write_text(formatter.format_header(*context.get_configurations(), opening, closing));

  AccountFeed feed(client, request.account, request.currency, opening.id.index, /*is_settled_only=*/true);
  LogIndex scanned_index = opening.id.index;
  ProgressLine progress;
  uint64_t entry_count = 0;
  while (scanned_index < closing.id.index && opening.sequence + entry_count < closing.sequence) {
    const TransferPage page = feed.read_page();
    for (const Receipt& receipt : page.receipts) {
      const ReceiptRange& range = receipt.get_range().receipts;
      if (receipt.get_index() != range.first_index || range.first_index > closing.id.index) continue;
      output.write_text(formatter.format_entries(*context.get_configurations(), range));
      entry_count += range.leaves.size();
    }
    scanned_index = page.cursor_codec.decode_cursor(page.next_cursor);
    progress.update_text(
        fmt::format("{} of {} entries read", entry_count, closing.sequence - opening.sequence));
  }
  if (const std::optional<Error>& loss = feed.get_loss();
      loss && opening.sequence + entry_count < closing.sequence) {
    throw_error(loss->get_code(),
                "the period lacks {} transfers of the account; use --from with a time after a later recorded "
                "balance, since {}",
                closing.sequence - opening.sequence - entry_count, loss->what());
  }
  output.flush_buffer();
}

}  // namespace lemark
