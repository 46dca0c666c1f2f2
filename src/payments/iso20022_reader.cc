#include "payments/iso20022_reader.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>

#include "api/reference.h"
#include "common/text.h"
#include "payments/field_parsers.h"
#include "payments/iso20022_conditions.h"
#include "payments/iso20022_envelope.h"
#include "payments/iso20022_parties.h"
#include "payments/text_output.h"

namespace lemark {
namespace {

// Reads an xs:decimal, which has no digit grouping.
uint64_t parse_xml_amount(const std::string& text, const CurrencyRecord& currency_record) {
  if (text.find_first_not_of("+0123456789.") != std::string::npos) {
    throw_error(ErrorCode::invalid_argument, "amount {} is not an XML decimal, such as 1234.50",
                quote_text(text));
  }
  return parse_localized_amount(text, currency_record, '.');
}

// The status report repeats an identifier, so it must be valid in that schema too.
const std::string& read_identifier(const XmlNode& section, std::string_view path) {
  const std::string& text = section.get_text(path);
  if (count_characters(text) > max_identifier_length) {
    throw_error(ErrorCode::invalid_argument, "{} {} has more than {} characters", path, quote_text(text),
                max_identifier_length);
  }
  return text;
}

// Follows one message from its root element to its end.
class MessageReader {
 public:
  MessageReader(const XmlElement& root, const MessageHeader& header, uint64_t message_index,
                InstructionChecker& checker)
      : checker_(checker),
        root_name_(root.name),
        root_namespace_uri_(root.namespace_uri),
        root_line_number_(root.line_number),
        receiver_(header.receiver),
        group_(checker),
        section_(checker) {
    instruction_.identifiers.resend_flag = header.resend_flag;
    instruction_.message_index = message_index;
  }

  void start_element(const XmlElement& element) {
    if (!get_current_section().is_open()) check_section_name(element);
    get_current_section().start_element(element);
  }

  // Returns true at the end of the message.
  bool end_element(std::string_view name, std::string_view text) {
    SectionReader& section = get_current_section();
    if (!section.is_open()) {
      end_message();
      return true;
    }
    section.end_element(name, text);
    if (section.is_open()) return false;
    if (name == "GrpHdr") {
      end_group_header();
    } else if (name == "CdtTrfTxInf") {
      ++transaction_count_;
      checker_.add_instruction(section.get_line_number(),
                               [this]() -> PaymentInstruction& { return build_instruction(); });
    }
    return false;
  }

 private:
  SectionReader& get_current_section() { return conditions_ ? section_ : group_; }

  void check_section_name(const XmlElement& element) {
    if (element.name != "GrpHdr" && element.name != "CdtTrfTxInf" &&
        !checker_.get_options().ignored_elements.contains(element.name)) {
      checker_.throw_fatal_error(element.line_number, describe_unknown_element(element.name, root_name_));
    }
    if ((conditions_ == nullptr) != (element.name == "GrpHdr")) {
      checker_.throw_fatal_error(element.line_number,
                                 "GrpHdr must occur once, as the message's first element");
    }
    if (element.name == "CdtTrfTxInf" && element.namespace_uri != group_.get_namespace_uri()) {
      checker_.throw_fatal_error(element.line_number, "CdtTrfTxInf and GrpHdr have different namespaces");
    }
  }

  void end_group_header() {
    // In a bulk file, the root element of a message has the envelope's namespace.
    const std::string& namespace_uri =
        group_.get_namespace_uri().empty() ? root_namespace_uri_ : group_.get_namespace_uri();
    const std::string_view message_type = get_message_type(root_name_);
    const std::string_view message_name = find_message_name(namespace_uri);
    try {
      if (!message_name.empty() && !message_name.starts_with(message_type)) {
        throw_error(ErrorCode::invalid_argument, "the namespace is that of {}, but {} is a {}",
                    quote_text(message_name), root_name_, message_type);
      }
      check_service_name("the namespace", message_name);
      instruction_.identifiers.message_name = message_name.empty() ? message_type : message_name;
      instruction_.identifiers.message_id = read_identifier(group_.get_root(), "MsgId");
      conditions_ =
          std::make_unique<SettlementConditions>(group_.get_root(), group_.get_line_number(), checker_);
    } catch (const Error& error) {
      checker_.throw_fatal_error(group_.get_line_number(), fmt::format("GrpHdr: {}", error.what()));
    }
    instruction_.transfer.created_at = conditions_->get_created_at();
    payload_prefix_ = "<Document xmlns=\"";
    append_xml_text(payload_prefix_, namespace_uri);
    payload_prefix_ += fmt::format("\"><{}>{}", root_name_, group_.get_xml());
    payload_suffix_ = fmt::format("</{}></Document>", root_name_);
  }

  void read_identifiers(const XmlNode& transaction) {
    MessageIdentifiers& identifiers = instruction_.identifiers;
    identifiers.instruction_id = read_identifier(transaction, "PmtId/InstrId");
    identifiers.end_to_end_id = read_identifier(transaction, "PmtId/EndToEndId");
    identifiers.transaction_id = read_identifier(transaction, "PmtId/TxId");
    identifiers.uetr = normalize_reference(transaction.get_text("PmtId/UETR"));
    if (!identifiers.uetr.empty() && !is_valid_uetr(identifiers.uetr)) {
      throw_error(ErrorCode::invalid_argument, "UETR {} is not a version 4 UUID",
                  quote_text(identifiers.uetr));
    }
    const std::string& reference = identifiers.uetr.empty() ? identifiers.transaction_id : identifiers.uetr;
    // Two payments of the same amount and parties under a placeholder would be taken for one.
    if (reference.empty() || is_placeholder(reference)) {
      throw_error(ErrorCode::invalid_argument, "PmtId has no UETR and no TxId");
    }
    instruction_.transfer.reference = reference;
  }

  void read_amount(const XmlNode& transaction) {
    const std::string& text = transaction.get_text("IntrBkSttlmAmt");
    const XmlNode* amount = transaction.find_element("IntrBkSttlmAmt");
    if (text.empty() || amount->currency.empty()) {
      throw_error(ErrorCode::invalid_argument, "IntrBkSttlmAmt or its attribute Ccy is missing");
    }
    const CurrencyRecord& currency = checker_.resolve_currency(amount->currency);
    const XmlNode* total = group_.get_root().find_element("TtlIntrBkSttlmAmt");
    if (total != nullptr && !total->currency.empty() &&
        !absl::EqualsIgnoreCase(total->currency, currency.code)) {
      throw_error(ErrorCode::invalid_argument, "IntrBkSttlmAmt is in {}, but TtlIntrBkSttlmAmt is in {}",
                  currency.code, quote_text(total->currency));
    }
    instruction_.transfer.currency = currency.code;
    instruction_.transfer.amount_minor = parse_xml_amount(text, currency);
    amount_sum_.add_amount(instruction_.transfer.amount_minor, currency.minor_digits);
    ++summed_count_;
  }

  PaymentInstruction& build_instruction() {
    const XmlNode& transaction = section_.get_root();
    read_identifiers(transaction);
    read_amount(transaction);
    conditions_->check_transaction(transaction, section_.get_line_number());
    instruction_.has_early_expiry = conditions_->has_early_expiry();
    TransferRequest& transfer = instruction_.transfer;
    transfer.condition = conditions_->create_condition(transaction);
    checker_.set_current_transfer(transfer);
    transfer.debtor_account = resolve_debtor(group_.get_root(), transaction, checker_).name;
    transfer.creditor_account = resolve_creditor(group_.get_root(), transaction, checker_).name;
    checker_.run_new_payment_check([&] {
      if (receiver_ == nullptr || receiver_->name == transfer.creditor_account) return;
      throw_error(ErrorCode::invalid_argument, "AppHdr/To is {}, but the transaction pays {}",
                  receiver_->name, transfer.creditor_account);
    });
    transfer.payload.assign(payload_prefix_).append(section_.get_xml()).append(payload_suffix_);
    return instruction_;
  }

  void end_message() {
    if (!conditions_) checker_.throw_fatal_error(root_line_number_, "the message has no GrpHdr");
    checker_.run_check(group_.get_line_number(), [this] { check_transaction_count(); });
    if (summed_count_ != transaction_count_) return;
    for (const char* name : {"CtrlSum", "TtlIntrBkSttlmAmt"}) {
      checker_.run_check(group_.get_line_number(), [&] { check_control_sum(name); });
    }
  }

  void check_transaction_count() const {
    const std::string& text = group_.get_root().get_text("NbOfTxs");
    if (uint64_t count = 0; !absl::SimpleAtoi(text, &count) || count != transaction_count_) {
      throw_error(ErrorCode::invalid_argument, "NbOfTxs is {}, but the message has {} transactions",
                  quote_text(text), transaction_count_);
    }
  }

  void check_control_sum(std::string_view name) {
    const std::string& text = group_.get_root().get_text(name);
    if (text.empty() || amount_sum_.equals_decimal(text)) return;
    const std::string message =
        fmt::format("{} {} differs from the sum of the amounts", name, quote_text(text));
    if (!checker_.get_options().allow_control_sum_mismatch) {
      throw_error(ErrorCode::invalid_argument,
                  "{}; --allow-control-sum-mismatch pays each IntrBkSttlmAmt regardless", message);
    }
    checker_.record_warning(group_.get_line_number(), message);
  }

  InstructionChecker& checker_;
  std::string root_name_;
  std::string root_namespace_uri_;
  uint64_t root_line_number_;
  const MemberRecord* receiver_;
  SectionReader group_;
  SectionReader section_;                             // The latest section after the group header.
  std::unique_ptr<SettlementConditions> conditions_;  // Null until the group header has ended.
  std::string payload_prefix_;
  std::string payload_suffix_;
  uint64_t transaction_count_ = 0;
  uint64_t summed_count_ = 0;
  ControlSum amount_sum_;
  PaymentInstruction instruction_;
};

// Passes each element to the reader of the current message, or else to that of the envelope.
class FileReader : public XmlHandler {
 public:
  explicit FileReader(InstructionChecker& checker) : checker_(checker), envelope_(checker) {}

  void start_element(const XmlElement& element) override {
    if (message_) {
      message_->start_element(element);
    } else if (envelope_.is_in_header() || get_message_type(element.name).empty()) {
      envelope_.start_element(element);
    } else {
      message_.emplace(element, envelope_.start_message(element), message_count_++, checker_);
    }
  }

  void end_element(std::string_view name, std::string_view text) override {
    if (!message_) return envelope_.end_element(name, text);
    if (message_->end_element(name, text)) message_.reset();
  }

  size_t get_transfer_count() const override { return checker_.get_transfer_count(); }
  void finish_file() { envelope_.finish_file(); }

 private:
  InstructionChecker& checker_;
  EnvelopeReader envelope_;
  std::optional<MessageReader> message_;
  uint64_t message_count_ = 0;
};

}  // namespace

void read_iso20022_instructions(std::istream& input, InstructionChecker& checker) {
  FileReader reader(checker);
  parse_xml(input, reader, checker);
  reader.finish_file();
}

}  // namespace lemark
