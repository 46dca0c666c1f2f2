#include "tools/statement/statement_export.h"

#include "common/file.h"
#include "common/text.h"
#include "crypto/random_text.h"
#include "receipt/statement.h"
#include "tools/common/buffered_file.h"
#include "tools/common/feed_reader.h"
#include "tools/common/progress_line.h"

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
  std::optional<Receipt> opening;  // The last one before start_time.
  // The first balance entry or settled transfer at or after end_time, or else the last one.
  std::optional<Receipt> closing;
  int64_t closing_balance_minor = 0;
  bool spans_end_time = false;
};

// Reads the account's entries after `start`. A transfer closes the statement only with
// `may_close_at_transfer`.
RecordedBalances find_recorded_balances(Client& client, const StatementRequest& request,
                                        const BalanceEntry& start, bool may_close_at_transfer) {
  const FeedCursor cursor =
      CursorCodec(*client.get_context().get_configurations()).encode_index(start.id.index);
  FeedReader feed(client, {.member = std::string(get_account_owner(request.account)),
                           .cursor = cursor,
                           .account = request.account,
                           .currency = request.currency});
  RecordedBalances balances{.closing_balance_minor = start.balance_minor};
  for (;;) {
    const TransferPage page = feed.read_page();
    for (const Receipt& receipt : page.receipts) {
      const Leaf leaf = receipt.get_leaf();
      const auto& transfer = std::get<TransferBody>(leaf.body);
      if (transfer.result.outcome != Outcome::settled) continue;
      if (transfer.fields.operation == Operation::close_statement) {
        if (leaf.ledger_time < request.start_time.value_or(0)) balances.opening = receipt;
      } else if (transfer.fields.operation == Operation::transfer && may_close_at_transfer) {
        balances.closing_balance_minor =
            apply_transfer_amount(balances.closing_balance_minor, request.account, transfer.fields);
      } else {
        continue;
      }
      balances.closing = receipt;
      balances.spans_end_time = request.end_time && leaf.ledger_time >= *request.end_time;
      if (balances.spans_end_time) return balances;
    }
    if (page.is_at_end) return balances;
  }
}

BalanceEntry verify_balance(const Client& client, const Receipt& receipt) {
  return verify_balance_entry(*client.get_context().get_configurations(), receipt.format_text());
}

// The closing balance of an auditor, who cannot record one.
BalanceEntry select_existing_balance(const Client& client, const StatementRequest& request,
                                     const RecordedBalances& balances, const BalanceEntry& opening) {
  if (!balances.closing || balances.closing->get_index() == opening.id.index) {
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

// Returns the opening and the closing balance.
std::pair<BalanceEntry, BalanceEntry> select_balances(Client& client, const StatementRequest& request) {
  const auto history = client.get_context().get_configurations();
  BalanceEntry opening = load_opening_balance(*history, request);
  const bool has_closing_source =
      !request.closing_id.empty() || get_account_owner(request.account) == client.get_name();
  RecordedBalances balances;
  if (request.start_time || request.end_time || !has_closing_source)
    balances = find_recorded_balances(client, request, opening, !has_closing_source);
  if (balances.opening) opening = verify_balance(client, *balances.opening);
  return {opening, has_closing_source && !balances.spans_end_time
                       ? obtain_closing_balance(client, request)
                       : select_existing_balance(client, request, balances, opening)};
}

}  // namespace

void export_statement(Client& client, const StatementRequest& request) {
  const ClientContext& context = client.get_context();
  AtomicOutputFile output(request.output_path);
  const CursorCodec cursor_codec(*context.get_configurations());
  const auto [opening, closing] = select_balances(client, request);
  StatementFormatter formatter;
  output.write_text(formatter.format_header(*context.get_configurations(), opening, closing));

  FeedReader feed(client, {.member = std::string(get_account_owner(request.account)),
                           .cursor = cursor_codec.encode_index(opening.id.index),
                           .account = request.account,
                           .currency = request.currency,
                           .is_settled_only = true});
  LogIndex scanned_index = opening.id.index;
  ProgressLine progress;
  for (uint64_t entry_count = 0;
       scanned_index < closing.id.index && opening.sequence + entry_count < closing.sequence;) {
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
  output.flush_buffer();
  // A replica could have omitted an entry, and the output may replace the previous statement.
  ConfigurationHistory history = *context.get_configurations();
  std::ifstream input = open_input_file(output.get_temporary_path());
  StatementVerifier(input, history).verify_entries([](const StatementEntry& /*entry*/) {});
  output.publish_file();
}

}  // namespace lemark
