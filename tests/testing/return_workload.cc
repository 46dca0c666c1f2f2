#include "testing/return_workload.h"

#include "operations/operation_table.h"
#include "testing/test_genesis.h"

namespace lemark {

TestTransfer make_related_request(Operation operation, std::string reference, const Leaf& original,
                                  std::string receipt_text) {
  const TransferFields& fields = std::get<TransferBody>(original.body).fields;
  TestTransfer request{
      .operation = operation,
      .reference = std::move(reference),
      .debtor_account = std::string(fields.creditor_account),
      .creditor_account = std::string(fields.debtor_account),
      .amount_minor = operation == Operation::return_payment ? fields.amount_minor : 0,
      .currency = std::string(fields.currency),
      .condition = {.is_checked = true, .original = OriginalReceipt(std::move(receipt_text))}};
  if (operation == Operation::recall_payment) std::swap(request.debtor_account, request.creditor_account);
  return request;
}

TestTransfer ReturnWorkload::draw_payment() {
  const size_t payer = draw_below_(3);
  return {.reference = fmt::format("returned-{}", requests_.size()),
          .debtor_account = format_member_name(payer),
          .creditor_account = format_member_name((payer + 1 + draw_below_(2)) % 3),
          .amount_minor = (1 + draw_below_(10)) * amount_unit_minor_,
          .condition = {.is_checked = true}};
}

TestTransfer ReturnWorkload::draw_related_request() {
  // Most name one of the latest entries, so that they compete for its amount.
  const size_t range = draw_below_(4) == 0 ? receipts_.size() : std::min<size_t>(receipts_.size(), 4);
  const auto& [encoded, text] = receipts_[receipts_.size() - 1 - draw_below_(range)];
  const Operation operation = std::array{Operation::recall_payment, Operation::answer_recall,
                                         Operation::return_payment}[std::min<uint64_t>(draw_below_(10), 2)];
  TestTransfer request =
      make_related_request(operation, fmt::format("related-{}", requests_.size()), parse_leaf(encoded), text);
  if (operation == Operation::return_payment && draw_below_(4) > 0)
    request.amount_minor = draw_below_(6) * amount_unit_minor_;
  if (draw_below_(20) == 0) request.debtor_account = format_member_name(draw_below_(3));
  if (draw_below_(20) == 0) request.creditor_account = format_member_name(draw_below_(3));
  if (draw_below_(40) == 0) request.currency = "USD";
  if (draw_below_(40) == 0) request.condition.original = {};
  named_leaves_[request.reference] = encoded;
  return request;
}

SharedBatch ReturnWorkload::draw_batch(Timestamp time) {
  const uint64_t choice = receipts_.empty() ? 0 : draw_below_(20);
  if (choice == 19) return batches_[draw_below_(batches_.size())];
  // A sender that has lost its state repeats a reference with the current time.
  TestTransfer request = choice < 5     ? draw_payment()
                         : choice == 18 ? requests_[draw_below_(requests_.size())]
                                        : draw_related_request();
  request.created_at = time;
  requests_.push_back(request);
  return batches_.emplace_back(make_stream_batch(request.debtor_account, {request}, std::nullopt));
}

void ReturnWorkload::add_receipt(ByteView leaf, std::string receipt_text) {
  // Rejected returns would be most of the entries.
  if (is_settled_transfer(parse_leaf(leaf)) || draw_below_(8) == 0)
    receipts_.emplace_back(to_bytes(leaf), std::move(receipt_text));
}

std::string ReturnWorkload::check_leaf(const Leaf& leaf) {
  const auto* body = std::get_if<TransferBody>(&leaf.body);
  if (body == nullptr) return "";
  const auto& [request, commitment, result] = *body;
  if (request.operation == Operation::transfer && result.outcome == Outcome::settled)
    append_leaf(leaf, payments_[leaf.id.index].leaf);
  const OperationDefinition& definition = get_operation_definition(request.operation);
  if (!definition.has_original) return "";
  const auto require_promise = [&](bool holds, std::string_view violation) {
    if (!holds) throw_error(ErrorCode::invalid_argument, "entry {} {}", leaf.id.index, violation);
  };
  const auto named = named_leaves_.find(request.reference);
  require_promise(named != named_leaves_.end(), "is a second entry of its reference");
  const Bytes named_leaf = std::move(named_leaves_.extract(named).mapped());
  if (result.outcome == Outcome::settled) {
    const auto payment = payments_.find(result.detail);
    require_promise(payment != payments_.end() && payment->second.leaf == named_leaf,
                    "does not name the settled transfer of its receipt");
    const TransferFields original = std::get<TransferBody>(parse_leaf(named_leaf).body).fields;
    const bool is_recall = request.operation == Operation::recall_payment;
    require_promise(
        request.currency == original.currency &&
            request.debtor_account == (is_recall ? original.debtor_account : original.creditor_account) &&
            request.creditor_account == (is_recall ? original.creditor_account : original.debtor_account),
        "has other parties or another currency than its original");
    require_promise((payment->second.returned_minor += request.amount_minor) <= original.amount_minor,
                    "exceeds its original");
  }
  return fmt::format("{} {}", definition.name, describe_outcome(result.outcome));
}

}  // namespace lemark
