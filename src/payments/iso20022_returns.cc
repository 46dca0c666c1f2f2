#include "payments/iso20022_returns.h"

#include "api/reference.h"
#include "common/text.h"
#include "payments/field_parsers.h"
#include "payments/iso20022_conditions.h"
#include "payments/iso20022_parties.h"
#include "payments/related_payload.h"
#include "payments/text_output.h"

namespace lemark {
namespace {

struct MessageLayout {
  std::string_view type;
  PaymentFormat format;
  Operation operation;
  std::string_view header_name;      // The first section.
  std::string_view message_id_name;  // In the header.
  std::string_view list_name;        // Encloses the transactions, if it is not empty.
  std::string_view transaction_name;
  std::string_view transaction_id_name;
};

constexpr MessageLayout message_layouts[] = {
    {"pacs.004", PaymentFormat::returns, Operation::return_payment, "GrpHdr", "MsgId", "", "TxInf", "RtrId"},
    {"camt.056", PaymentFormat::recalls, Operation::recall_payment, "Assgnmt", "Id", "Undrlyg", "TxInf",
     "CxlId"},
    {"camt.029", PaymentFormat::recall_answers, Operation::answer_recall, "Assgnmt", "Id", "CxlDtls",
     "TxInfAndSts", "CxlStsId"},
};

const MessageLayout* find_layout(std::string_view message_type) {
  const auto* layout = std::ranges::find(message_layouts, message_type, &MessageLayout::type);
  return layout == std::end(message_layouts) ? nullptr : layout;
}

// The payload of each transaction is the message with only that transaction.
class RelatedMessageReader final : public MessageReader {
 public:
  RelatedMessageReader(const XmlElement& root, const MessageHeader& header, uint64_t message_index,
                       InstructionChecker& checker)
      : checker_(checker),
        layout_(*find_layout(get_message_type(root.name))),
        root_name_(root.name),
        namespace_uri_(root.namespace_uri),
        root_line_number_(root.line_number),
        receiver_(header.receiver) {
    instruction_.transfer.operation = layout_.operation;
    instruction_.identifiers.resend_flag = header.resend_flag;
    instruction_.message_index = message_index;
    if (checker.get_options().condition.options) {
      checker.throw_fatal_error(root.line_number,
                                fmt::format("a {} never waits in the queue; omit the mode", layout_.type));
    }
  }

  void start_element(const XmlElement& element) override {
    if (section_ == nullptr) section_ = select_section(element);
    if (section_ != nullptr) section_->start_element(element);
  }

  bool end_element(std::string_view name, std::string_view text) override {
    if (section_ == nullptr) {
      if (std::exchange(is_in_list_, false)) return false;
      end_message();
      return true;
    }
    section_->end_element(name, text);
    if (section_->is_open()) return false;
    const SectionReader& section = *std::exchange(section_, nullptr);
    if (&section == &header_) {
      end_header();
    } else if (name == layout_.transaction_name) {
      totals_.add_transaction();
      checker_.add_instruction(section.get_line_number(),
                               [this]() -> PaymentInstruction& { return build_instruction(); });
    } else if (&section != &control_data_ && !is_in_list_) {
      payload_prefix_ += section.get_xml();
    }
    return false;
  }

 private:
  bool is_return() const { return layout_.operation == Operation::return_payment; }

  // Returns null for the list of transactions.
  SectionReader* select_section(const XmlElement& element) {
    if (payload_prefix_.empty() != (element.name == layout_.header_name)) {
      checker_.throw_fatal_error(
          element.line_number,
          fmt::format("{} must occur once, as the message's first element", layout_.header_name));
    }
    if (payload_prefix_.empty()) return &header_;
    if (checker_.get_options().ignored_elements.contains(element.name)) return &other_section_;
    if (element.namespace_uri != header_.get_namespace_uri()) {
      checker_.throw_fatal_error(
          element.line_number,
          fmt::format("{} and {} have different namespaces", quote_text(element.name), layout_.header_name));
    }
    if (element.name == layout_.list_name && !is_in_list_) {
      is_in_list_ = true;
      return nullptr;
    }
    // A section of the whole message precedes the transactions, whose payloads repeat it.
    const bool is_expected = element.name == layout_.transaction_name
                                 ? is_in_list_ || layout_.list_name.empty()
                                 : !is_in_list_ && totals_.get_transaction_count() == 0 &&
                                       !get_child_names(name_prefix_ + std::string(element.name)).empty();
    if (!is_expected || payload_prefix_.size() > max_payload_bytes) {
      checker_.throw_fatal_error(
          element.line_number,
          describe_unknown_element(element.name, is_in_list_ ? layout_.list_name : root_name_));
    }
    return element.name == "CtrlData" ? &control_data_ : &other_section_;
  }

  // Returns null unless the agent at `path` is a member.
  const MemberRecord* find_agent(const XmlNode& section, std::string_view path) const {
    const XmlNode* agent = section.find_element(path);
    return agent == nullptr ? nullptr : checker_.find_member(get_agent_identifier(*agent));
  }

  // Returns null if no recipient of a camt.056 or camt.029 is a member.
  const MemberRecord* resolve_recipient(const XmlNode& transaction) const {
    const MemberRecord* recipient = receiver_;
    for (const MemberRecord* agent :
         {find_agent(header_.get_root(), "Assgne/Agt"), find_agent(transaction, "Assgne"),
          find_agent(transaction, "Assgne/Agt"), find_agent(transaction, "InstdAgt")}) {
      if (agent == nullptr) continue;
      if (recipient != nullptr && recipient->name != agent->name) {
        throw_error(ErrorCode::invalid_argument, "AppHdr/To, Assgne and InstdAgt name both {} and {}",
                    recipient->name, agent->name);
      }
      recipient = agent;
    }
    return recipient;
  }

  void end_header() {
    const XmlNode& header = header_.get_root();
    const PaymentFileOptions& options = checker_.get_options();
    if (!header_.get_namespace_uri().empty()) namespace_uri_ = header_.get_namespace_uri();
    try {
      instruction_.identifiers.message_name = resolve_message_name(root_name_, namespace_uri_);
      instruction_.identifiers.message_id = read_identifier(header, layout_.message_id_name);
      conditions_.emplace(header, header_.get_line_number(), checker_);
      const MemberRecord* sender = find_agent(header, "Assgnr/Agt");
      if (sender != nullptr && sender->name != options.member) {
        throw_error(ErrorCode::invalid_argument, "Assgnr is {}, but the submitting member is {}",
                    sender->name, options.member);
      }
    } catch (const Error& error) {
      checker_.throw_fatal_error(header_.get_line_number(),
                                 fmt::format("{}: {}", layout_.header_name, error.what()));
    }
    instruction_.transfer.created_at = conditions_->get_created_at();
    payload_prefix_ = "<Document xmlns=\"";
    append_xml_text(payload_prefix_, namespace_uri_);
    payload_prefix_ += fmt::format("\"><{}>{}", root_name_, header_.get_xml());
  }

  void read_original_key(const XmlNode& transaction) {
    MessageIdentifiers& identifiers = instruction_.identifiers;
    identifiers.instruction_id = read_identifier(transaction, layout_.transaction_id_name);
    identifiers.end_to_end_id = read_identifier(transaction, "OrgnlEndToEndId");
    identifiers.transaction_id = read_identifier(transaction, "OrgnlTxId");
    identifiers.uetr = normalize_reference(transaction.get_text("OrgnlUETR"));
    if (!identifiers.uetr.empty() && !is_valid_uetr(identifiers.uetr))
      throw_error(ErrorCode::invalid_argument, "OrgnlUETR {} is not a version 4 UUID",
                  quote_text(identifiers.uetr));
    OriginalKey& original = instruction_.original;
    original = {.reference = normalize_reference(identifiers.uetr.empty() ? identifiers.transaction_id
                                                                          : identifiers.uetr)};
    if (original.reference.empty() || is_placeholder(original.reference))
      throw_error(ErrorCode::invalid_argument, "the transaction has no OrgnlUETR and no OrgnlTxId");
    validate_text_field("OrgnlTxId", original.reference, max_reference_bytes);
    if (transaction.find_element("OrgnlIntrBkSttlmAmt") == nullptr) return;
    const auto [currency, amount_minor] = read_xml_amount(transaction, "OrgnlIntrBkSttlmAmt", checker_);
    original.currency = currency.code;
    original.amount_minor = amount_minor;
  }

  void read_return(const XmlNode& transaction) {
    const XmlNode& header = header_.get_root();
    TransferRequest& transfer = instruction_.transfer;
    totals_.read_amount(transaction, "RtrdIntrBkSttlmAmt", header.find_element("TtlRtrdIntrBkSttlmAmt"),
                        checker_, transfer);
    conditions_->check_transaction(transaction, other_section_.get_line_number());
    transfer.debtor_account = instruction_.original.payee =
        resolve_debtor(header, transaction, checker_).name;
    transfer.creditor_account = instruction_.original.payer =
        resolve_creditor(header, transaction, checker_).name;
    if (receiver_ != nullptr && receiver_->name != transfer.creditor_account) {
      throw_error(ErrorCode::invalid_argument, "AppHdr/To is {}, but the transaction pays {}",
                  receiver_->name, transfer.creditor_account);
    }
  }

  // The submitter replaces the accounts and the currency by those of the original.
  void read_message(const XmlNode& transaction) {
    TransferRequest& transfer = instruction_.transfer;
    transfer.debtor_account = transfer.creditor_account = checker_.get_options().member;
    transfer.currency = checker_.get_configuration().currencies.front().code;
    const MemberRecord* assignee = resolve_recipient(transaction);
    if (assignee != nullptr) transfer.creditor_account = assignee->name;
    if (layout_.operation == Operation::recall_payment) {
      instruction_.original.payer = transfer.debtor_account;
      if (assignee != nullptr) instruction_.original.payee = assignee->name;
    } else if (assignee != nullptr) {
      instruction_.original.payer = assignee->name;
      instruction_.original.payee = transfer.debtor_account;
    } else {
      throw_error(ErrorCode::invalid_argument,
                  "Assgnmt/Assgne/Agt is not a member; --bic BIC=MEMBER adds a mapping");
    }
  }

  // A recall often has the identifier of its payment, so only that of a return is a reference as it is.
  // Without an identifier, a payment has one return, and one recall or answer per message.
  std::string create_reference() const {
    const MessageIdentifiers& identifiers = instruction_.identifiers;
    const std::string& identifier = identifiers.instruction_id;
    if (!identifier.empty() && !is_placeholder(identifier))
      return is_return() ? identifier : fmt::format("{}/{}", layout_.type, identifier);
    const Bytes content = encode_fields(instruction_.original.payer, instruction_.original.reference,
                                        is_return() ? "" : identifiers.message_id);
    return fmt::format("{}/{:.24}", layout_.type, to_hex(compute_sha256({content})));
  }

  PaymentInstruction& build_instruction() {
    const XmlNode& transaction = other_section_.get_root();
    read_original_key(transaction);
    is_return() ? read_return(transaction) : read_message(transaction);
    instruction_.transfer.reference = create_reference();
    std::string xml = other_section_.get_xml();
    if (is_in_list_) xml = fmt::format("<{0}>{1}</{0}>", layout_.list_name, xml);
    instruction_.transfer.payload = fmt::format("{}{}</{}></Document>", payload_prefix_, xml, root_name_);
    // The submitter reads the identifiers from the payload, so a malformed one must refuse the file.
    if (RelatedPayload(instruction_.transfer.payload).names_only_transaction_id()) {
      throw_error(ErrorCode::invalid_argument,
                  "OrgnlTxId {} alone can name several payments; add OrgnlUETR or OrgnlGrpInf/OrgnlMsgId, or "
                  "OrgnlClrSysRef if the payment was not an ISO 20022 message",
                  quote_text(instruction_.identifiers.transaction_id));
    }
    return instruction_;
  }

  void end_message() {
    if (totals_.get_transaction_count() == 0) {
      checker_.throw_fatal_error(root_line_number_, fmt::format("the {} has no {}; list each transaction",
                                                                layout_.type, layout_.transaction_name));
    }
    if (is_return()) totals_.check_declared_totals(header_, "TtlRtrdIntrBkSttlmAmt", checker_);
    if (!control_data_.get_xml().empty()) totals_.check_declared_totals(control_data_, "CtrlSum", checker_);
  }

  InstructionChecker& checker_;
  const MessageLayout& layout_;
  const std::string name_prefix_ = std::string(layout_.type) + "/";
  std::string root_name_;
  std::string namespace_uri_;
  uint64_t root_line_number_;
  const MemberRecord* receiver_;
  SectionReader header_{checker_, name_prefix_};
  SectionReader control_data_{checker_, name_prefix_};
  SectionReader other_section_{checker_, name_prefix_};
  SectionReader* section_ = nullptr;  // The open one.
  bool is_in_list_ = false;
  std::optional<SettlementConditions> conditions_;
  std::string payload_prefix_;  // Empty until the header has ended.
  MessageTotals totals_;
  PaymentInstruction instruction_;
};

}  // namespace

std::optional<PaymentFormat> find_related_format(std::string_view message_type) {
  const MessageLayout* layout = find_layout(message_type);
  return layout == nullptr ? std::nullopt : std::optional(layout->format);
}

std::unique_ptr<MessageReader> create_related_message_reader(const XmlElement& root,
                                                             const MessageHeader& header,
                                                             uint64_t message_index,
                                                             InstructionChecker& checker) {
  return std::make_unique<RelatedMessageReader>(root, header, message_index, checker);
}

}  // namespace lemark
