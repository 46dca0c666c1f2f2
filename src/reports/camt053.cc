#include "reports/camt053.h"

#include "api/lost_entries.h"
#include "payments/payment_payload.h"
#include "presentation/formats.h"
#include "reports/time_resets.h"

namespace lemark {
namespace {

std::string format_camt_header(const BalanceEntry& opening, const BalanceEntry& closing,
                               const TimeResets& resets, uint8_t minor_digits) {
  const Timestamp end_time = resets.get_corrected_time(closing.id.index, closing.ledger_time);
  // A statement file can omit the link of a reset between its balances.
  const Timestamp start_time =
      std::min(resets.get_corrected_time(opening.id.index, opening.ledger_time), end_time);
  const auto format_balance = [&](std::string_view type_code, const BalanceEntry& balance) {
    const bool is_negative = balance.balance_minor < 0;
    return fmt::format(
        "<Bal><Tp><CdOrPrtry><Cd>{}</Cd></CdOrPrtry></Tp><Amt Ccy=\"{}\">{}</Amt><CdtDbtInd>{}</CdtDbtInd>"
        "<Dt><DtTm>{}</DtTm></Dt></Bal>\n",
        type_code, closing.currency,
        format_amount(balance.balance_minor, minor_digits).substr(is_negative ? 1 : 0),
        is_negative ? "DBIT" : "CRDT", format_timestamp(balance.ledger_time));
  };
  return fmt::format(
      "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n"
      "<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:camt.053.001.08\"><BkToCstmrStmt>\n"
      "<GrpHdr><MsgId>{0}</MsgId><CreDtTm>{1}</CreDtTm></GrpHdr>\n"
      "<Stmt><Id>{0}</Id><ElctrncSeqNb>{6}</ElctrncSeqNb><CreDtTm>{1}</CreDtTm>"
      "<FrToDt><FrDtTm>{2}</FrDtTm><ToDtTm>{1}</ToDtTm></FrToDt>\n{3}\n{4}{5}",
      format_transaction_id(closing.id), format_timestamp(end_time), format_timestamp(start_time),
      format_camt_account("Acct", closing.account, closing.currency), format_balance("OPBD", opening),
      format_balance("CLBD", closing), closing.id.index);
}

std::string format_camt_totals(const StatementSummary& summary, uint8_t minor_digits) {
  const auto format_total = [&](uint64_t entry_count, __int128 amount_minor) {
    return fmt::format("<NbOfNtries>{}</NbOfNtries><Sum>{}</Sum>", entry_count,
                       format_amount(amount_minor, minor_digits));
  };
  const StatementSummary::Total& credits = summary.credits;
  const StatementSummary::Total& debits = summary.debits;
  const __int128 net_minor = credits.amount_minor - debits.amount_minor;
  return fmt::format(
      "<TxsSummry><TtlNtries>{}<TtlNetNtry><Amt>{}</Amt><CdtDbtInd>{}</CdtDbtInd></TtlNetNtry></TtlNtries>"
      "<TtlCdtNtries>{}</TtlCdtNtries><TtlDbtNtries>{}</TtlDbtNtries></TxsSummry>\n",
      format_total(credits.entry_count + debits.entry_count, credits.amount_minor + debits.amount_minor),
      format_amount(net_minor < 0 ? -net_minor : net_minor, minor_digits), net_minor < 0 ? "DBIT" : "CRDT",
      format_total(credits.entry_count, credits.amount_minor),
      format_total(debits.entry_count, debits.amount_minor));
}

}  // namespace

StatementSummary summarize_statement(std::istream& input, ConfigurationHistory history) {
  StatementSummary summary;
  StatementVerifier(input, history).verify_entries([&summary](const StatementEntry& entry) {
    StatementSummary::Total& total = entry.is_credit ? summary.credits : summary.debits;
    ++total.entry_count;
    total.amount_minor += entry.fields.amount_minor;
  });
  return summary;
}

Camt053Formatter::Camt053Formatter(const ConfigurationHistory& history, const BalanceEntry& opening,
                                   const BalanceEntry& closing, const StatementSummary& summary,
                                   Client* client)
    : entry_formatter_(history), client_(client) {
  const uint8_t minor_digits = get_minor_digits(history.get_latest(), closing.currency);
  header_ = format_camt_header(opening, closing, TimeResets(history), minor_digits) +
            format_camt_totals(summary, minor_digits);
  if (client != nullptr)
    payload_reader_.emplace(*client, closing.account, closing.currency, closing.id.index);
}

CamtEntry Camt053Formatter::format_entry(const StatementEntry& entry) {
  const std::string payload =
      payload_reader_ && has_payload(entry.fields) ? payload_reader_->read_payload(entry.id.index) : "";
  if (!payload.empty() && compute_sha256({to_byte_view(payload)}) != entry.fields.payload_digest) {
    throw_error(ErrorCode::unavailable, "a disaster recovery has replaced transaction {}; export again",
                format_transaction_id(entry.id));
  }
  if (client_ == nullptr || entry.fields.operation != Operation::return_payment)
    return entry_formatter_.format_entry(entry, payload);
  const auto payment_index = static_cast<LogIndex>(std::get<TransferBody>(entry.leaf->body).result.detail);
  const Result<SignedTransfer> original =
      capture_error([&] { return client_->get_signed_transfer(payment_index); });
  if (const auto* error = std::get_if<Error>(&original); error != nullptr && !is_lost_entries_error(*error))
    throw *error;
  return entry_formatter_.format_entry(entry, payload, std::get_if<SignedTransfer>(&original));
}

}  // namespace lemark
