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
  return opening;
}

TransferAnswer record_balance(Client& client, const StatementRequest& request) {
  if (get_account_owner(request.account) != client.get_name()) {
    throw_error(ErrorCode::invalid_argument, "only the owner of {} can record its balance; set --closing",
                request.account);
  }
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
      verify_balance_entry(*client.get_context().get_history(), answer.receipt->format_text());
  if (closing.account != request.account || closing.currency != request.currency) {
    throw_error(ErrorCode::invalid_argument, "transaction {} is the balance of {} in {}", request.closing_id,
                closing.account, closing.currency);
  }
  return closing;
}

}  // namespace

void export_statement(Client& client, const StatementRequest& request) {
  const ClientContext& context = client.get_context();
  AtomicOutputFile output(request.output_path);
  const CursorCodec cursor_codec(*context.get_history());
  const BalanceEntry opening = load_opening_balance(*context.get_history(), request);
  const BalanceEntry closing = obtain_closing_balance(client, request);
  StatementFormatter formatter;
  output.write_text(formatter.format_header(*context.get_history(), opening, closing));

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
      // No range spans the closing entry, since that is not a transfer.
      const ReceiptRange& range = receipt.get_range().receipts;
      if (receipt.get_index() != range.first_index || range.first_index > closing.id.index) continue;
      output.write_text(formatter.format_entries(*context.get_history(), range));
      entry_count += range.leaves.size();
    }
    scanned_index = page.cursor_codec.decode_cursor(page.next_cursor);
    progress.update_text(
        fmt::format("{} of {} entries read", entry_count, closing.sequence - opening.sequence));
  }
  output.flush_buffer();
  // A replica could have omitted an entry, and the output may replace the previous statement.
  ConfigurationHistory history = *context.get_history();
  std::ifstream input = open_input_file(output.get_temporary_path());
  StatementVerifier(input, history).verify_entries([](const StatementEntry& /*entry*/) {});
  output.publish_file();
}

}  // namespace lemark
