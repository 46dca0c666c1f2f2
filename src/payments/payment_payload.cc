#include "payments/payment_payload.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <sstream>

#include "api/reference.h"
#include "payments/instruction_checker.h"
#include "payments/iso20022_parties.h"
#include "payments/iso20022_schema.h"

namespace lemark {
namespace {

std::string normalize_decimal(std::string text) {
  if (text.find('.') == std::string::npos) text += '.';
  text.erase(text.find_last_not_of('0') + 1);
  return text.substr(text.find_first_not_of("+0"));
}

// Returns the name that `element` has in every version, or "" for an element that only some versions put
// around its value.
std::string_view get_common_name(std::string_view parent_name, const XmlNode& element) {
  using NamePair = std::pair<std::string_view, std::string_view>;
  static const absl::flat_hash_map<NamePair, std::string_view> names_by_parent = {
      {{"ChrgsInf", "Pty"}, "Agt"},
      {{"AdrTp", "Cd"}, ""},
      {{"RltdDt", "Dt"}, ""},
      {{"RltdRmtInf", "RmtLctnDtls"}, ""},
      {{"RmtLctnDtls", "Mtd"}, "RmtLctnMtd"},
      {{"RmtLctnDtls", "ElctrncAdr"}, "RmtLctnElctrncAdr"},
      {{"RmtLctnDtls", "PstlAdr"}, "RmtLctnPstlAdr"},
      {{"Dtls", "RptgCd"}, "Cd"},
      {{"DscntApldAmt", "Amt"}, ""},
      {{"TaxAmt", "Amt"}, ""},
      {{"RmtAmtAndTp", "Amt"}, ""},
      {{"RptgCd", "Cd"}, ""},
      {{"Frqcy", "Tp"}, ""}};
  static const absl::flat_hash_map<std::string_view, std::string_view> names = {
      {"BICFI", "BIC"},
      {"AnyBIC", "BIC"},
      {"BICOrBEI", "BIC"},
      {"PrvsInstgAgt", "PrvsInstgAgt1"},
      {"PrvsInstgAgtAcct", "PrvsInstgAgt1Acct"},
      {"AdmstnZn", "AdmstnZone"},
      {"AddtlDtTm", ""}};
  static const NameSet typed_amount_names = split_names("DuePyblAmt DscntApldAmt CdtNoteAmt TaxAmt RmtdAmt");
  const std::string_view name = element.name;
  if ((parent_name == "RfrdDocAmt" || parent_name == "Amt") && typed_amount_names.contains(name))
    return "RmtAmtAndTp";
  if (const auto entry = names_by_parent.find(NamePair(parent_name, name)); entry != names_by_parent.end())
    return entry->second;
  const auto entry = names.find(name);
  return entry == names.end() ? name : entry->second;
}

struct TransactionElements {
  const XmlNode& message;
  const XmlNode& transaction;
};

// The path and the text of each value.
using Values = std::vector<std::pair<std::string, std::string>>;

void collect_values(const XmlNode& element, std::string_view parent_name, const std::string& parent_path,
                    Values& values) {
  // Later versions require a type where earlier ones have none.
  static const NameSet typed_names = split_names("RltdDt RmtAmtAndTp DscntApldAmt TaxAmt");
  if ((element.name == "Tp" && typed_names.contains(parent_name)) || element.name == "XpryDtTm") return;
  const bool is_type_choice = parent_path.ends_with("/Dtls/Tp") && element.name == "Prtry";
  const std::string_view name = is_type_choice ? "" : get_common_name(parent_name, element);
  const std::string path = name.empty() ? parent_path : parent_path + '/' + std::string(name);
  element.visit_children([&](const XmlNode& child) { collect_values(child, element.name, path, values); });
  if (element.text.empty()) return;
  if (name == "BIC") {
    values.emplace_back(path, normalize_bic(element.text));
  } else if (!element.currency.empty() || element.name == "XchgRate") {
    values.emplace_back(path, normalize_decimal(element.text) + ' ' + element.currency);
  } else {
    absl::RemoveExtraAsciiWhitespace(&values.emplace_back(path, element.text).second);
  }
}

// The values that no resend changes, or else the dates.
Values collect_identifying_values(const TransactionElements& payload, bool selects_dates) {
  // The transfer's own fields cover the amount and the agents of this leg.
  static const NameSet excluded_names = split_names(
      "PmtId PmtTpInf IntrBkSttlmAmt IntrBkSttlmDt SttlmPrty SttlmTmReq XpryDtTm PmtSgntr InstgAgt InstdAgt");
  static const NameSet date_names = split_names("AccptncDtTm PoolgAdjstmntDt AddtlDtTm");
  const XmlNode& transaction = payload.transaction;
  Values values;
  transaction.visit_children([&](const XmlNode& child) {
    if (!excluded_names.contains(child.name) && selects_dates == date_names.contains(child.name))
      collect_values(child, transaction.name, "", values);
  });
  // The order of the elements depends on the version.
  std::ranges::stable_sort(values, {}, &Values::value_type::first);
  if (selects_dates) {
    const std::string& date = transaction.get_text("IntrBkSttlmDt");
    values.emplace_back("", date.empty() ? payload.message.get_text("GrpHdr/IntrBkSttlmDt") : date);
  } else {
    values.emplace_back(get_message_type(payload.message.name), transaction.get_text("PmtId/EndToEndId"));
  }
  return values;
}

std::string read_instructed_agent(const TransactionElements& payload) {
  const XmlNode* agent = payload.transaction.find_element("InstdAgt");
  if (agent == nullptr) agent = payload.message.find_element("GrpHdr/InstdAgt");
  return agent == nullptr ? "" : normalize_bic(get_agent_identifier(*agent));
}

// `Fields` is TransferRequest or TransferFields.
template <typename Fields>
TransactionKeys compute_keys(const Fields& fields, const TransactionElements& parsed) {
  const std::string money =
      fmt::format("{} {} {}", fields.debtor_account, fields.amount_minor, fields.currency);
  const auto compute_key = [&money](const Values& values) {
    uint64_t key = compute_checksum(to_byte_view(money));
    for (const auto& [path, text] : values)
      key = compute_checksum(to_byte_view(text), compute_checksum(to_byte_view(path), key));
    return static_cast<int64_t>(key >> 1 | 1);
  };
  const auto read_identifier = [&](std::string_view path) {
    const std::string& text = parsed.transaction.get_text(path);
    return is_placeholder(text) ? "" : text;
  };
  std::string transaction_id = read_identifier("PmtId/TxId");
  // A TxId that only repeats the UETR changes with it.
  if (absl::EqualsIgnoreCase(transaction_id,
                             absl::StrReplaceAll(parsed.transaction.get_text("PmtId/UETR"), {{"-", ""}})))
    transaction_id.clear();
  const std::string instruction_id = read_identifier("PmtId/InstrId");
  const std::string end_to_end_id = read_identifier("PmtId/EndToEndId");
  const std::string& message_id = parsed.message.get_text("GrpHdr/MsgId");
  return {compute_key(collect_identifying_values(parsed, false)),
          transaction_id.empty() ? 0 : compute_key({{"TxId", transaction_id}}),
          compute_key(collect_identifying_values(parsed, true)),
          compute_key({{"InstrId", instruction_id}, {"EndToEndId", end_to_end_id}}),
          message_id.empty() ? 0 : compute_stable_key(fields.debtor_account, message_id),
          !instruction_id.empty(),
          !end_to_end_id.empty(),
          compute_stable_key(fields.creditor_account),
          compute_stable_key(read_instructed_agent(parsed)),
          is_placeholder(message_id),
          parsed.transaction.get_text("IntrBkSttlmDt").empty() &&
              parsed.message.get_text("GrpHdr/IntrBkSttlmDt").empty()};
}

PaymentTransaction describe_transaction(const SignedTransfer& transfer, const TransactionElements& elements) {
  const std::string& uetr = elements.transaction.get_text("PmtId/UETR");
  return {normalize_reference(uetr.empty() ? elements.transaction.get_text("PmtId/TxId") : uetr),
          compute_keys(transfer.receipt.get_transfer().fields, elements)};
}

bool contains_resend_flag(const XmlNode& root) {
  static const NameSet flag_names =
      split_names("PssblDplct PssblDplctFlg IsPossibleDuplicate CpyDplct PDE PDM");
  return std::ranges::any_of(root.get_descendants(), [](const XmlNode& element) {
    return flag_names.contains(element.name) && element.text != "0" &&
           !absl::EqualsIgnoreCase(element.text, "false");
  });
}

}  // namespace

PaymentPayload::PaymentPayload(std::string_view payload) {
  std::istringstream input{std::string(payload)};
  FileDiagnostics diagnostics;
  parse_xml(input, tree_, diagnostics);
  const auto elements = tree_.get_root().get_descendants();
  const auto is_message = [](const XmlNode& element) { return !get_message_type(element.name).empty(); };
  if (std::ranges::count_if(elements, is_message) == 1) {
    message_ = &*std::ranges::find_if(elements, is_message);
    transaction_ = message_->find_element("CdtTrfTxInf");
  }
  if (transaction_ == nullptr) throw_error(ErrorCode::invalid_argument, "the payload is not one transaction");
}

bool PaymentPayload::has_resend_flag() const { return contains_resend_flag(tree_.get_root()); }

TransactionKeys compute_transaction_keys(const TransferRequest& transfer) {
  const PaymentPayload payload(transfer.payload);
  return compute_keys(transfer, {payload.get_message(), payload.get_transaction()});
}

std::optional<PaymentTransaction> parse_payment_transaction(const SignedTransfer& transfer) try {
  const PaymentPayload payload(to_string_view(transfer.payload));
  return describe_transaction(transfer, {payload.get_message(), payload.get_transaction()});
} catch (const Error&) {
  return std::nullopt;
}

std::vector<PaymentTransaction> list_payload_transactions(const SignedTransfer& transfer) try {
  constexpr absl::string_view transaction_name = "CdtTrfTxInf";
  const std::string payload(to_string_view(transfer.payload));
  std::istringstream input(payload);
  FileDiagnostics diagnostics;
  XmlTree tree;
  tree.start_element({.name = "Payload"});  // Otherwise the tree keeps only the last root element.
  parse_xml(input, tree, diagnostics);
  tree.end_element("Payload", "");
  const bool is_flagged = contains_resend_flag(tree.get_root());
  std::vector<PaymentTransaction> transactions;
  for (const XmlNode& message : tree.get_root().get_descendants()) {
    if (get_message_type(message.name).empty()) continue;
    message.visit_children([&](const XmlNode& child) {
      if (child.name == transaction_name)
        transactions.emplace_back(describe_transaction(transfer, {message, child})).is_flagged = is_flagged;
    });
  }
  // Each has two tags. Any other occurrence can be a transaction outside a message, or in escaped text.
  const std::vector<absl::string_view> segments = absl::StrSplit(payload, transaction_name);
  if (segments.size() != 2 * transactions.size() + 1) transactions.clear();
  return transactions;
} catch (const Error&) {
  return {};
}

bool has_payload(const TransferFields& fields) {
  static const Digest empty_payload_digest = compute_sha256({ByteView()});
  return fields.payload_digest != empty_payload_digest;
}

void assign_identities(std::span<PaymentInstruction> instructions) {
  while (!instructions.empty() && instructions.front().is_iso20022()) {
    const auto message = std::make_shared<MessageSummary>();
    size_t count = 0;
    for (PaymentInstruction& instruction : instructions) {
      if (instruction.message_index != instructions.front().message_index) break;
      instruction.keys = compute_transaction_keys(instruction.transfer);
      message->add_transaction(instruction.transfer.reference, instruction.keys);
      ++count;
    }
    message->finish_message();
    for (PaymentInstruction& instruction : instructions.first(count)) instruction.set_message(message);
    instructions = instructions.subspan(count);
  }
}

}  // namespace lemark
