#include "payments/iso20022_message.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>

#include "common/text.h"
#include "payments/field_parsers.h"
#include "payments/iso20022_conditions.h"

namespace lemark {

std::string_view resolve_message_name(std::string_view root_name, std::string_view namespace_uri) {
  const std::string_view message_type = get_message_type(root_name);
  const std::string_view message_name = find_message_name(namespace_uri);
  if (!message_name.empty() && !message_name.starts_with(message_type)) {
    throw_error(ErrorCode::invalid_argument, "the namespace is that of {}, but {} is a {}",
                quote_text(message_name), root_name, message_type);
  }
  check_service_name("the namespace", message_name);
  return message_name.empty() ? message_type : message_name;
}

const std::string& read_identifier(const XmlNode& section, std::string_view path) {
  const std::string& text = section.get_text(path);
  if (count_characters(text) > max_identifier_length) {
    throw_error(ErrorCode::invalid_argument, "{} {} has more than {} characters", path, quote_text(text),
                max_identifier_length);
  }
  return text;
}

std::pair<const CurrencyRecord&, uint64_t> read_xml_amount(const XmlNode& section, std::string_view name,
                                                           const InstructionChecker& checker) {
  const std::string& text = section.get_text(name);
  const XmlNode* amount = section.find_element(name);
  if (text.empty() || amount->currency.empty())
    throw_error(ErrorCode::invalid_argument, "{} or its attribute Ccy is missing", name);
  const CurrencyRecord& currency = checker.resolve_currency(amount->currency);
  // An xs:decimal has no digit grouping.
  if (text.find_first_not_of("+0123456789.") != std::string::npos) {
    throw_error(ErrorCode::invalid_argument, "amount {} is not an XML decimal, such as 1234.50",
                quote_text(text));
  }
  return {currency, parse_localized_amount(text, currency, '.')};
}

void MessageTotals::read_amount(const XmlNode& transaction, std::string_view name, const XmlNode* total,
                                const InstructionChecker& checker, TransferRequest& transfer) {
  const auto [currency, amount_minor] = read_xml_amount(transaction, name, checker);
  if (total != nullptr && !total->currency.empty() &&
      !absl::EqualsIgnoreCase(total->currency, currency.code)) {
    throw_error(ErrorCode::invalid_argument, "{} is in {}, but {} is in {}", name, currency.code, total->name,
                quote_text(total->currency));
  }
  transfer.currency = currency.code;
  transfer.amount_minor = amount_minor;
  amount_sum_.add_amount(amount_minor, currency.minor_digits);
  ++summed_count_;
}

void MessageTotals::check_declared_totals(const SectionReader& header, std::string_view total_name,
                                          InstructionChecker& checker) const {
  checker.run_check(header.get_line_number(), [&] {
    const std::string& text = header.get_root().get_text("NbOfTxs");
    if (uint64_t count = 0; !absl::SimpleAtoi(text, &count) || count != transaction_count_) {
      throw_error(ErrorCode::invalid_argument, "NbOfTxs is {}, but the message has {} transactions",
                  quote_text(text), transaction_count_);
    }
  });
  if (summed_count_ != transaction_count_) return;
  for (const std::string_view name : {std::string_view("CtrlSum"), total_name}) {
    checker.run_check(header.get_line_number(), [&] {
      const std::string& text = header.get_root().get_text(name);
      if (text.empty() || amount_sum_.equals_decimal(text)) return;
      const std::string message =
          fmt::format("{} {} differs from the sum of the amounts", name, quote_text(text));
      if (!checker.get_options().allow_control_sum_mismatch) {
        throw_error(ErrorCode::invalid_argument,
                    "{}; --allow-control-sum-mismatch pays each IntrBkSttlmAmt regardless", message);
      }
      checker.record_warning(header.get_line_number(), message);
    });
  }
}

}  // namespace lemark
