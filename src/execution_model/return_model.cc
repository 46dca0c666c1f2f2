#include "execution_model/return_model.h"

#include <utility>

#include "common/codec.h"
#include "execution_model/queue_model.h"
#include "receipt/receipt.h"

namespace lemark {

void ReturnModel::restore_history(ConfigurationHistory history) {
  history_ = std::move(history);
  has_all_totals_ = false;
}

void ReturnModel::restore_piece(ByteView piece) {
  ByteReader reader(piece);
  const auto table_number = reader.read_value<uint8_t>();
  while ((table_number == 11 || table_number == 12) && !reader.get_remaining().empty()) {
    const auto key = reader.read_value<NameKey>();
    reader.read_fields((table_number == 11 ? returned_totals_ : partial_counts_)[key]);
  }
}

Bytes ReturnModel::verify_original(const KeyedLeaf& leaf) {
  if (!history_) history_.emplace(first_configuration_);
  for (const std::string& link : std::exchange(new_links_, {}))
    history_->append_link(link, /*accepts_drill=*/true);
  Result<VerifiedReceipt> receipt =
      capture_error([&] { return verify_receipt(*history_, leaf.get_condition().original.get_text()); });
  return std::holds_alternative<Error>(receipt) ? Bytes()
                                                : std::get<VerifiedReceipt>(std::move(receipt)).leaf;
}

ExecutionResult ReturnModel::execute_request(const KeyedLeaf& leaf,
                                             const std::function<ExecutionResult()>& execute_payment) {
  const auto& [request, commitment, stated_result] = std::get<TransferBody>(leaf.body);
  const Bytes encoded_original = verify_original(leaf);
  if (encoded_original.empty()) return {Outcome::unknown_original};
  const Leaf original = parse_leaf(encoded_original);
  const auto& payment = std::get<TransferBody>(original.body);
  std::pair parties(get_account_owner(payment.fields.debtor_account),
                    get_account_owner(payment.fields.creditor_account));
  if (request.operation != Operation::recall_payment) std::swap(parties.first, parties.second);
  if (payment.fields.operation != Operation::transfer || payment.result.outcome != Outcome::settled ||
      payment.fields.currency != request.currency ||
      parties != std::pair(request.member, get_account_owner(request.creditor_account)))
    return {Outcome::unknown_original};
  const auto index = static_cast<int64_t>(original.id.index);
  if (request.operation == Operation::answer_recall) return {.detail = index};

  const NameKey key = QueueModel::compute_payment_key(payment.fields);
  const uint64_t amount_minor = payment.fields.amount_minor;
  if (!has_all_totals_ && stated_result.outcome == Outcome::already_returned)
    returned_totals_.try_emplace(key, amount_minor);
  const uint64_t total = returned_totals_.contains(key) ? returned_totals_.at(key) : 0;
  if (total == amount_minor) return {Outcome::already_returned};
  if (request.operation == Operation::recall_payment) return {.detail = index};
  if (request.amount_minor > amount_minor - total) return {Outcome::excessive_return};
  const auto count_partial = [&](uint64_t returned_minor) {
    return returned_minor % amount_minor != 0 ? 1 : 0;
  };
  const Digest member_digest = compute_sha256({to_byte_view(request.member)});
  uint64_t& partial_count = partial_counts_[ByteReader(member_digest).read_value<NameKey>()];
  if (total == 0 && request.amount_minor < amount_minor && partial_count >= partial_return_limit_)
    return {Outcome::return_limit_reached};
  ExecutionResult result = execute_payment();
  if (result.outcome != Outcome::settled) return result;
  returned_totals_[key] = total + request.amount_minor;
  partial_count += count_partial(total + request.amount_minor) - count_partial(total);
  result.detail = index;
  return result;
}

}  // namespace lemark
