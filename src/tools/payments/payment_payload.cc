#include "tools/payments/payment_payload.h"

#include <absl/hash/hash.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <sstream>

#include "tools/payments/instruction_checker.h"
#include "tools/payments/iso20022_schema.h"

namespace lemark {
namespace {

std::string normalize_decimal(std::string text) {
  if (text.find('.') == std::string::npos) text += '.';
  text.erase(text.find_last_not_of('0') + 1);
  return text.substr(text.find_first_not_of("+0"));
}

// Appends "path=value" for each value in `element`.
void collect_values(const XmlNode& element, const std::string& parent_path,
                    std::vector<std::string>& values) {
  static const NameSet bic_names = split_names("BIC BICFI AnyBIC BICOrBEI");
  const std::string path = parent_path + '/' + element.name;
  element.visit_children([&](const XmlNode& child) { collect_values(child, path, values); });
  if (element.text.empty()) return;
  if (bic_names.contains(element.name)) {
    values.push_back(fmt::format("{}/BIC={}", parent_path, normalize_bic(element.text)));
  } else if (!element.currency.empty() || element.name == "XchgRate") {
    values.push_back(fmt::format("{}={} {}", path, normalize_decimal(element.text), element.currency));
  } else {
    absl::RemoveExtraAsciiWhitespace(&values.emplace_back(path + '=' + element.text));
  }
}

std::vector<std::string> collect_identifying_values(const PaymentPayload& payload, bool includes_dates) {
  // The transfer's own fields cover the amount and the agents of this leg.
  static const NameSet excluded_names = split_names(
      "PmtId PmtTpInf IntrBkSttlmAmt IntrBkSttlmDt SttlmPrty SttlmTmReq XpryDtTm PmtSgntr InstgAgt InstdAgt");
  static const NameSet date_names = split_names("AccptncDtTm PoolgAdjstmntDt AddtlDtTm");
  const XmlNode& transaction = payload.get_transaction();
  std::vector<std::string> values;
  transaction.visit_children([&](const XmlNode& child) {
    if (!excluded_names.contains(child.name) && (includes_dates || !date_names.contains(child.name))) {
      collect_values(child, "", values);
    }
  });
  values.emplace_back(get_message_type(payload.get_message().name));
  values.push_back(transaction.get_text("PmtId/EndToEndId"));
  if (includes_dates) {
    const std::string& date = transaction.get_text("IntrBkSttlmDt");
    values.push_back(date.empty() ? payload.get_message().get_text("GrpHdr/IntrBkSttlmDt") : date);
  }
  return values;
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

bool has_equivalent_payload(const PaymentInstruction& instruction, std::string_view original_payload) {
  // A UETR in both messages, or a resend flag without one, says that a payment with a new date is the same
  // one. A TxId alone can be that of a recurring payment.
  const MessageIdentifiers& identifiers = instruction.identifiers;
  try {
    const PaymentPayload original(original_payload);
    const bool includes_dates = identifiers.uetr.empty()
                                    ? identifiers.resend_flag == ResendFlag::none
                                    : original.get_transaction().get_text("PmtId/UETR").empty();
    return collect_identifying_values(PaymentPayload(instruction.transfer.payload), includes_dates) ==
           collect_identifying_values(original, includes_dates);
  } catch (const Error&) {
    return instruction.transfer.payload == original_payload;
  }
}

std::optional<PaymentIdentity> find_payment_identity(std::string_view payload) {
  try {
    const PaymentPayload parsed(payload);
    const XmlNode& transaction = parsed.get_transaction();
    const auto read_identifier = [&](std::string_view path) {
      const std::string& text = transaction.get_text(path);
      return is_placeholder(text) ? "" : text;
    };
    return PaymentIdentity{absl::HashOf(collect_identifying_values(parsed, false)),
                           absl::HashOf(collect_identifying_values(parsed, true)),
                           read_identifier("PmtId/TxId"), read_identifier("PmtId/InstrId"),
                           !read_identifier("PmtId/EndToEndId").empty()};
  } catch (const Error&) {
    return std::nullopt;
  }
}

// A recurring payment can repeat everything but its dates, and a resend can have a new InstrId.
PaymentMatch compare_payments(const PaymentIdentity& left, const PaymentIdentity& right) {
  const bool has_transaction_ids = !left.transaction_id.empty() && !right.transaction_id.empty();
  if (left.value_hash != right.value_hash ||
      (has_transaction_ids && left.transaction_id != right.transaction_id))
    return PaymentMatch::different;
  const bool has_same_identifier =
      has_transaction_ids || (left.instruction_id == right.instruction_id &&
                              (left.has_end_to_end_id || !left.instruction_id.empty()));
  return has_same_identifier && left.dated_value_hash == right.dated_value_hash ? PaymentMatch::same
                                                                                : PaymentMatch::uncertain;
}

}  // namespace lemark
