#include "reports/statement_export.h"

#include "client/feed_reader.h"
#include "client/key_commands.h"
#include "common/text.h"
#include "crypto/random_text.h"
#include "payments/field_parsers.h"
#include "receipt/recovery.h"
#include "receipt/statement.h"
#include "reports/time_resets.h"

namespace lemark {
namespace {

// `role` is "opening" or "closing".
BalanceEntry verify_recorded_balance(const Client& client, const StatementRequest& request,
                                     const TransferAnswer& answer, std::string_view role) {
  if (!answer.receipt) throw_error(ErrorCode::not_found, "the {} balance is not a committed entry", role);
  const Leaf leaf = answer.receipt->get_leaf();
  const auto* body = std::get_if<TransferBody>(&leaf.body);
  if (body == nullptr || body->fields.operation != Operation::close_statement) {
    throw_error(ErrorCode::invalid_argument, "the {} balance, transaction {}, is not a recorded balance",
                role, format_transaction_id(leaf.id));
  }
  if (body->result.outcome != Outcome::settled) {
    throw_error(ErrorCode::invalid_argument, "the {} balance of {} in {} is rejected: {}", role,
                request.account, request.currency, describe_outcome(body->result.outcome));
  }
  BalanceEntry balance =
      verify_balance_entry(*client.get_context().get_configurations(), answer.receipt->format_text());
  if (balance.account != request.account || balance.currency != request.currency) {
    throw_error(ErrorCode::invalid_argument, "transaction {} is the balance of {} in {}",
                format_transaction_id(leaf.id), balance.account, balance.currency);
  }
  return balance;
}

struct RecordedBalances {
  // The last one before start_time that precedes every entry of the period.
  std::optional<Receipt> opening;
  // The first balance entry or settled transfer that follows every entry up to end_time, or else the last
  // one.
  std::optional<Receipt> closing;
  int64_t closing_balance_minor = 0;
  bool spans_end_time = false;
};

// Reads the account's entries after `start`. A transfer closes the statement only with
// `may_close_at_transfer`.
RecordedBalances find_recorded_balances(Client& client, const StatementRequest& request,
                                        const BalanceEntry& start, bool may_close_at_transfer) {
  // The history may lack a reset that followed the entries, because their receipts verify without it.
  client.refresh_configuration();
  const auto open_feed = [&](LogIndex previous_index) {
    return FeedReader(
        client,
        {.member = std::string(get_account_owner(request.account)),
         .cursor = CursorCodec(*client.get_context().get_configurations()).encode_index(previous_index),
         .account = request.account,
         .currency = request.currency});
  };
  TimeResets resets(*client.get_context().get_configurations());
  resets.lower_times([&](LogIndex reset_index) -> std::optional<Timestamp> {
    if (reset_index < start.id.index) return std::nullopt;
    for (FeedReader feed = open_feed(reset_index);;) {
      const TransferPage page = feed.read_page();
      if (!page.receipts.empty()) return page.receipts.front().get_leaf().ledger_time;
      if (page.is_at_end) return std::nullopt;
    }
  });
  const Timestamp start_time = request.start_time.value_or(0);
  const Timestamp end_time = request.end_time.value_or(get_current_timestamp());
  FeedReader feed = open_feed(start.id.index);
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
      if (!is_balance) {
        if (!may_close_at_transfer) continue;
        balances.closing_balance_minor =
            apply_transfer_amount(balances.closing_balance_minor, request.account, transfer.fields);
      }
      balances.closing = receipt;
      balances.spans_end_time = request.end_time && corrected_time >= end_time;
      closes_at_balance = is_balance;
      if (is_after_period) return balances;
    }
    if (page.is_at_end) return balances;
    request.report_progress(0);
  }
}

BalanceEntry verify_balance(const Client& client, const Receipt& receipt) {
  return verify_balance_entry(*client.get_context().get_configurations(), receipt.format_text());
}

// The closing balance of an auditor or a suspended member, who cannot record one.
BalanceEntry select_existing_balance(const Client& client, const StatementRequest& request,
                                     const RecordedBalances& balances, const BalanceEntry& opening) {
  if (!balances.closing || balances.closing->get_index() == opening.id.index) {
    throw_error(ErrorCode::not_found, "{} has no settled transfer or recorded balance in {}{}",
                request.account, request.currency,
                opening.receipt_text.empty() ? "" : " after " + format_timestamp(opening.ledger_time));
  }
  const Leaf leaf = balances.closing->get_leaf();
  if (!is_settled_transfer(leaf)) return verify_balance(client, *balances.closing);
  return verify_closing_transfer(*client.get_context().get_configurations(), balances.closing->format_text(),
                                 request.account, balances.closing_balance_minor);
}

bool can_record_balance(Client& client, std::string_view account) {
  if (get_account_owner(account) != client.get_name()) return false;
  const auto configuration = client.refresh_configuration();
  const MemberRecord* member = configuration->find_member(client.get_name());
  if (member == nullptr || member->is_suspended) return false;
  const std::optional<ListedKey> key = find_own_key(client);
  return !key || key->certificate.grant.has_role(KeyRole::submit);
}

}  // namespace

Timestamp parse_period_bound(const std::string& name, const std::string& text, PeriodBound bound) {
  const bool is_end_date = bound == PeriodBound::end && text.find(':') == std::string::npos;
  return parse_localized_time(text, DateOrder::unspecified, absl::UTCTimeZone(), name) +
         (is_end_date ? Duration(std::chrono::days(1)).count() - 1 : 0);
}

TransferRequest create_balance_request(const std::string& account, const std::string& currency) {
  return {.operation = Operation::close_statement,
          .reference = "statement-" + generate_random_hex(16),
          .created_at = get_current_timestamp(),
          .debtor_account = account,
          .currency = currency};
}

BalanceEntry read_opening_balance(Client& client, const StatementRequest& request,
                                  std::string_view transaction_id) {
  return verify_recorded_balance(client, request,
                                 client.get_status({parse_transaction_id(transaction_id), true}), "opening");
}

StatementBalances select_balances(Client& client, const StatementRequest& request) {
  StatementBalances selected{.opening = request.opening,
                             .cursor_codec = CursorCodec(*client.get_context().get_configurations())};
  const bool has_closing_source = !request.closing_id.empty() ||
                                  (request.may_record_balance && can_record_balance(client, request.account));
  RecordedBalances balances;
  if (request.start_time || request.end_time || !has_closing_source)
    balances = find_recorded_balances(client, request, request.opening, !has_closing_source);
  if (balances.opening) selected.opening = verify_balance(client, *balances.opening);
  if (!has_closing_source || balances.spans_end_time) {
    selected.closing = select_existing_balance(client, request, balances, selected.opening);
    selected.ends_before_period = request.end_time && !balances.spans_end_time;
    return selected;
  }
  selected.is_closing_new = request.closing_id.empty();
  const TransferAnswer answer =
      selected.is_closing_new
          ? client.submit_transfer(create_balance_request(request.account, request.currency))
          : client.get_status({parse_transaction_id(request.closing_id), true});
  selected.closing = verify_recorded_balance(client, request, answer, "closing");
  selected.ends_before_period = request.end_time > selected.closing.ledger_time;
  return selected;
}

void export_statement(Client& client, const StatementRequest& request, const StatementBalances& balances,
                      const std::function<void(std::string_view)>& write_text) {
  const ClientContext& context = client.get_context();
  const BalanceEntry& opening = balances.opening;
  const BalanceEntry& closing = balances.closing;
  StatementFormatter formatter;
  write_text(formatter.format_header(*context.get_configurations(), opening, closing));

  FeedReader feed(client, {.member = std::string(get_account_owner(request.account)),
                           .cursor = balances.cursor_codec.encode_index(opening.id.index),
                           .account = request.account,
                           .currency = request.currency,
                           .is_settled_only = true});
  LogIndex scanned_index = opening.id.index;
  for (uint64_t entry_count = 0;
       scanned_index < closing.id.index && opening.sequence + entry_count < closing.sequence;) {
    const TransferPage page = feed.read_page();
    for (const Receipt& receipt : page.receipts) {
      const ReceiptRange& range = receipt.get_range().receipts;
      if (receipt.get_index() != range.first_index || range.first_index > closing.id.index) continue;
      write_text(formatter.format_entries(*context.get_configurations(), range));
      entry_count += range.leaves.size();
    }
    scanned_index = page.cursor_codec.decode_cursor(page.next_cursor);
    request.report_progress(entry_count);
  }
}

void require_same_recoveries(ClientContext& context, const ConfigurationHistory& history) {
  context.reload_configurations();
  if (list_recoveries(*context.get_configurations()).size() != list_recoveries(history).size())
    throw_error(ErrorCode::unavailable,
                "a disaster recovery has taken place during the export; run it again");
}

}  // namespace lemark
