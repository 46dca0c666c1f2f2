#include "payments/iso20022_reader.h"

#include <utility>

#include "api/reference.h"
#include "common/text.h"
#include "payments/iso20022_conditions.h"
#include "payments/iso20022_envelope.h"
#include "payments/iso20022_parties.h"
#include "payments/iso20022_returns.h"
#include "payments/text_output.h"

namespace lemark {
namespace {

// Follows one message from its root element to its end.
class CreditTransferReader final : public MessageReader {
 public:
  CreditTransferReader(const XmlElement& root, const MessageHeader& header, uint64_t message_index,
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

  void start_element(const XmlElement& element) override {
    if (!get_current_section().is_open()) check_section_name(element);
    get_current_section().start_element(element);
  }

  bool end_element(std::string_view name, std::string_view text) override {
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
      totals_.add_transaction();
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
    try {
      instruction_.identifiers.message_name = resolve_message_name(root_name_, namespace_uri);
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

  PaymentInstruction& build_instruction() {
    const XmlNode& transaction = section_.get_root();
    read_identifiers(transaction);
    totals_.read_amount(transaction, "IntrBkSttlmAmt", group_.get_root().find_element("TtlIntrBkSttlmAmt"),
                        checker_, instruction_.transfer);
    conditions_->check_transaction(transaction, section_.get_line_number());
    instruction_.has_early_expiry = conditions_->has_early_expiry();
    TransferRequest& transfer = instruction_.transfer;
    transfer.condition = conditions_->create_condition(transaction);
    checker_.set_current_transfer(transfer);
    transfer.debtor_account = resolve_debtor(group_.get_root(), transaction, checker_).name;
    transfer.creditor_account = resolve_creditor(group_.get_root(), transaction, checker_).name;
    if (receiver_ != nullptr && receiver_->name != transfer.creditor_account) {
      throw_error(ErrorCode::invalid_argument, "AppHdr/To is {}, but the transaction pays {}",
                  receiver_->name, transfer.creditor_account);
    }
    transfer.payload.assign(payload_prefix_).append(section_.get_xml()).append(payload_suffix_);
    return instruction_;
  }

  void end_message() {
    if (!conditions_) checker_.throw_fatal_error(root_line_number_, "the message has no GrpHdr");
    totals_.check_declared_totals(group_, "TtlIntrBkSttlmAmt", checker_);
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
  MessageTotals totals_;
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
      start_message(element);
    }
  }

  void end_element(std::string_view name, std::string_view text) override {
    if (!message_) return envelope_.end_element(name, text);
    if (message_->end_element(name, text)) message_.reset();
  }

  size_t get_transfer_count() const override { return checker_.get_transfer_count(); }
  void finish_file() { envelope_.finish_file(); }
  PaymentFormat get_format() const { return format_; }

 private:
  // A file gets one report, whose type depends on that of its messages.
  void start_message(const XmlElement& root) {
    const std::string_view type = get_message_type(root.name);
    const PaymentFormat format = find_related_format(type).value_or(PaymentFormat::iso20022);
    if (std::exchange(format_, format) != format && message_count_ > 0) {
      const std::string_view name = find_message_name(root.namespace_uri);
      checker_.throw_fatal_error(
          root.line_number, fmt::format("the {} follows another kind of message; submit it in its own file",
                                        name.empty() ? type : name));
    }
    const MessageHeader header = envelope_.start_message(root);
    message_ = format == PaymentFormat::iso20022
                   ? std::make_unique<CreditTransferReader>(root, header, message_count_, checker_)
                   : create_related_message_reader(root, header, message_count_, checker_);
    ++message_count_;
  }

  InstructionChecker& checker_;
  EnvelopeReader envelope_;
  std::unique_ptr<MessageReader> message_;
  PaymentFormat format_ = PaymentFormat::iso20022;
  uint64_t message_count_ = 0;
};

}  // namespace

PaymentFormat read_iso20022_instructions(std::istream& input, InstructionChecker& checker) {
  FileReader reader(checker);
  parse_xml(input, reader, checker);
  reader.finish_file();
  return reader.get_format();
}

}  // namespace lemark
