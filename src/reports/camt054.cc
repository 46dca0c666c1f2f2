#include "reports/camt054.h"

#include "common/clock.h"
#include "common/text.h"
#include "reports/camt_entries.h"

namespace lemark {

std::string format_camt054(const ConfigurationHistory& history, std::string_view member,
                           FeedCursor first_cursor, const TransferPage& page) {
  // Two cursors have at most 33 characters, and the schema permits 35.
  const std::string message_id = fmt::format("{}-{}", first_cursor, page.next_cursor);
  const auto start_notification = [](std::string_view id, std::string_view account,
                                     std::string_view currency) {
    return fmt::format("<Ntfctn><Id>{}</Id>{}\n", id, format_camt_account("Acct", account, currency));
  };
  const CamtEntryFormatter formatter(history);
  std::map<std::pair<std::string_view, std::string_view>, std::string>
      notifications;  // By account and currency.
  for (size_t offset = 0; offset < page.receipts.size(); ++offset) {
    const Leaf leaf = page.receipts[offset].get_leaf();
    if (!is_incoming_payment(member, leaf)) continue;
    const auto& transfer = std::get<TransferBody>(leaf.body);
    const TransferFields& fields = transfer.fields;
    std::string& notification = notifications[{fields.creditor_account, fields.currency}];
    if (notification.empty())
      notification =
          start_notification(format_transaction_id(leaf.id), fields.creditor_account, fields.currency);
    const StatementEntry entry{.id = leaf.id,
                               .ledger_time = leaf.ledger_time,
                               .fields = fields,
                               .is_credit = true,
                               .sequence = transfer.result.creditor_sequence,
                               .leaf = &leaf};
    notification += formatter.format_entry(entry, to_string_view(page.payloads.at(offset))).xml;
  }
  if (notifications.empty()) notifications[{}] = start_notification(message_id, member, "");
  std::string xml = fmt::format(
      "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n"
      "<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:camt.054.001.08\"><BkToCstmrDbtCdtNtfctn>\n"
      "<GrpHdr><MsgId>{}</MsgId><CreDtTm>{}</CreDtTm></GrpHdr>\n",
      message_id, format_timestamp(get_current_timestamp()));
  for (const auto& [account, notification] : notifications) xml.append(notification).append("</Ntfctn>\n");
  return xml + "</BkToCstmrDbtCdtNtfctn></Document>\n";
}

}  // namespace lemark
