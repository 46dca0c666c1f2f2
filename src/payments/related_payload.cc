#include "payments/related_payload.h"

#include <sstream>

#include "api/reference.h"
#include "payments/file_diagnostics.h"
#include "payments/iso20022_schema.h"
#include "payments/payment_payload.h"

namespace lemark {
namespace {

constexpr std::string_view message_id_path = "GrpHdr/MsgId";
constexpr std::string_view uetr_path = "PmtId/UETR";
constexpr std::string_view transaction_id_path = "PmtId/TxId";
constexpr std::string_view clearing_reference_path = "PmtId/ClrSysRef";

// The path in a related transaction, and that in its payment.
constexpr std::pair<std::string_view, std::string_view> identifier_paths[] = {
    {"OrgnlGrpInf/OrgnlMsgId", message_id_path},
    {"OrgnlInstrId", "PmtId/InstrId"},
    {"OrgnlEndToEndId", "PmtId/EndToEndId"},
    {"OrgnlTxId", transaction_id_path},
    {"OrgnlUETR", uetr_path},
    {"OrgnlClrSysRef", clearing_reference_path},
};

// Returns the first of the identifiers at `paths`, or "".
std::string find_identifier(const XmlNode& element, std::initializer_list<std::string_view> paths) {
  for (const std::string_view path : paths) {
    const std::string& text = element.get_text(path);
    if (!text.empty() && !is_placeholder(text)) return normalize_reference(text);
  }
  return "";
}

}  // namespace

RelatedPayload::RelatedPayload(std::string_view payload) {
  std::istringstream input{std::string(payload)};
  FileDiagnostics diagnostics;
  XmlTree tree;
  parse_xml(input, tree, diagnostics);
  const auto elements = tree.get_root().get_descendants();
  const XmlNode* transaction = nullptr;
  for (const std::string_view path : {"TxInf", "Undrlyg/TxInf", "CxlDtls/TxInfAndSts"}) {
    if (transaction == nullptr && !elements.empty()) transaction = elements.front().find_element(path);
  }
  if (transaction == nullptr) throw_error(ErrorCode::invalid_argument, "the payload is not one transaction");
  const XmlNode& message = elements.front();
  for (const auto& [path, payment_path] : identifier_paths) {
    for (const XmlNode* section : {&message, transaction}) {
      if (std::string value = find_identifier(*section, {path}); !value.empty())
        identifiers_.push_back({payment_path, std::move(value)});
    }
  }
  message_id_ = find_identifier(message, {message_id_path, "Assgnmt/Id"});
  has_transaction_id_ = !find_identifier(*transaction, {"RtrId", "CxlId", "CxlStsId"}).empty();
  if (const size_t offset = payload.find("</Assgnmt>"); offset != std::string_view::npos)
    statement_ = payload.substr(offset);
}

bool RelatedPayload::names_only_transaction_id() const {
  return identifiers_.size() == 1 && identifiers_.front().path == transaction_id_path;
}

bool RelatedPayload::names_only_reference(const Receipt& payment) const {
  return identifiers_.size() == 1 &&
         identifiers_.front().value == normalize_reference(payment.get_transfer().fields.reference);
}

bool RelatedPayload::names_payment(const SignedTransfer& payment) const {
  std::optional<PaymentPayload> payload;
  if (parse_payment_transaction(payment)) payload.emplace(to_string_view(payment.payload));
  const std::string reference = normalize_reference(payment.receipt.get_transfer().fields.reference);
  return std::ranges::all_of(identifiers_, [&](const Identifier& identifier) {
    const auto& [path, value] = identifier;
    if (path == clearing_reference_path && value == format_transaction_id(payment.receipt.get_leaf().id))
      return true;
    if (!payload) return value == reference;
    const XmlNode& section = path == message_id_path ? payload->get_message() : payload->get_transaction();
    return value == find_identifier(section, {path});
  });
}

bool RelatedPayload::is_resend_of(const RelatedPayload& earlier) const {
  // Otherwise nothing distinguishes a resend from an equal further transaction.
  const bool has_identity =
      has_transaction_id_ || (!message_id_.empty() && message_id_ == earlier.message_id_);
  bool shares_reference = false;
  for (const Identifier& identifier : identifiers_) {
    for (const Identifier& other : earlier.identifiers_) {
      if (identifier.path != other.path) continue;
      if (identifier.value != other.value) return false;
      shares_reference = shares_reference || other.path == uetr_path || other.path == transaction_id_path;
    }
  }
  return has_identity && shares_reference && statement_ == earlier.statement_;
}

}  // namespace lemark
