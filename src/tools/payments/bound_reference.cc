#include "tools/payments/bound_reference.h"

#include "tools/payments/alias_entry.h"

namespace lemark {
namespace {

// Returns the query for the ledger reference. `query` must have a ReferenceKey.
StatusQuery create_bound_query(const Binding& binding, StatusQuery query) {
  query.key = ReferenceKey{std::get<ReferenceKey>(query.key).member, binding.ledger_reference};
  query.include_receipt = true;
  return query;
}

// True if `answer`, the status of the ledger reference, is that of the resend, whatever the entry's payload.
// A doubtful resend has AM05 unless it is the one that executed.
bool is_status_of_resend(const Binding& binding, const TransferAnswer& answer) {
  if (!answer.receipt) return binding.is_certain && !answer.id;
  return binding.value_key == 0 ||
         compute_payload_key(answer.receipt->get_transfer().fields.payload_digest) == binding.payload_key;
}

// True if `entry`, that of the ledger reference, is the resend's payment. Another payment can have used the
// reference first, and a recurring one can have reused a TxId.
bool is_entry_of_resend(std::string_view resend_reference, const Binding& binding,
                        const SignedTransfer& entry) {
  const std::optional<TransactionKeys> identity = find_transaction_keys(entry);
  if (!identity) return false;
  // The binding describes the first attempt, and a later one can have executed.
  if (has_uetr(entry, resend_reference)) return true;
  // A doubtful resend may execute only if it has the identifiers of its original.
  return (binding.is_certain || binding.may_execute) && identity->value_key == binding.value_key &&
         ((binding.is_certain && is_uuid(binding.ledger_reference)) ||
          identity->date_key == binding.date_key) &&
         (identity->creditor_key == binding.creditor_key ||
          identity->instructed_agent_key == binding.instructed_agent_key);
}

class BoundStatusRead : public std::enable_shared_from_this<BoundStatusRead> {
 public:
  BoundStatusRead(Client& client, StatusQuery query, std::optional<Binding> binding, ReplicaId replica,
                  Callback<TransferAnswer> callback)
      : client_(client),
        query_(std::move(query)),
        binding_(std::move(binding)),
        replica_(replica),
        callback_(std::move(callback)) {}

  void read_own_status() {
    client_.get_status_async(query_, bind_step(&BoundStatusRead::handle_own_status), replica_);
  }

 private:
  // Returns a callback that passes a value to `method`, and ends the read at an error.
  template <typename Value>
  Callback<Value> bind_step(void (BoundStatusRead::*method)(const Value&)) {
    return [self = shared_from_this(), method](const Result<Value>& result) {
      if (const auto* error = std::get_if<Error>(&result)) return self->callback_(*error);
      (*self.*method)(std::get<Value>(result));
    };
  }

  void handle_own_status(const TransferAnswer& answer) {
    own_answer_ = answer;
    if (answer.receipt && may_be_alias_entry(*answer.receipt))
      return client_.get_signed_transfer_async(answer.receipt->get_index(),
                                               bind_step(&BoundStatusRead::handle_own_entry));
    if (answer.id) return callback_(answer);
    StatusQuery query = query_;
    auto& key = std::get<ReferenceKey>(query.key);
    if (!(key.created_at || key.created_day) ||
        (!is_uuid_query() && answer.status != TransferStatus::expired))
      return follow_stored_binding();
    // An alias entry can have a later created_at than its resend.
    key.created_at.reset();
    key.created_day.reset();
    client_.get_status_async(query, bind_step(&BoundStatusRead::handle_latest_use), replica_);
  }

  void handle_latest_use(const TransferAnswer& answer) {
    if (!answer.receipt || !may_be_alias_entry(*answer.receipt)) return follow_stored_binding();
    const auto method =
        is_uuid_query() ? &BoundStatusRead::handle_own_entry : &BoundStatusRead::handle_reusable_entry;
    client_.get_signed_transfer_async(answer.receipt->get_index(), bind_step(method));
  }

  bool is_uuid_query() const {
    return is_uuid(normalize_reference(std::get<ReferenceKey>(query_.key).reference));
  }

  // The reference is no UUID, so the expired created_at can be that of another transfer. A later alias entry
  // therefore gives it only the status that the ledger reference has with that created_at.
  void handle_reusable_entry(const SignedTransfer& entry) {
    const std::optional<Binding> binding = parse_alias_entry(entry, binding_);
    const bool is_later =
        std::get<ReferenceKey>(query_.key).created_at < entry.receipt.get_transfer().fields.created_at;
    if (!binding || !is_later || (binding_ && !is_alias_of_expired_resend(entry)))
      return follow_stored_binding();
    read_attempt_status(*binding);
  }

  void follow_stored_binding() { binding_ ? read_payment_status(*binding_) : callback_(own_answer_); }

  void handle_own_entry(const SignedTransfer& entry) {
    std::optional<Binding> binding = parse_alias_entry(entry, binding_);
    if (!binding) return callback_(own_answer_);
    if (own_answer_.status == TransferStatus::expired && is_alias_of_expired_resend(entry))
      return read_attempt_status(*binding);
    // Only a resend that may execute gets DT01.
    binding->may_execute = is_alias_of_expired_resend(entry);
    own_answer_ = {.commit_index = own_answer_.commit_index};
    earlier_use_keys_ =
        list_earlier_use_keys(client_.get_name(), *binding, entry.receipt.get_transfer().fields.created_at);
    read_payment_status(*binding);
  }

  void read_payment_status(Binding binding) {
    const StatusQuery query = create_bound_query(binding, query_);
    binding_ = std::move(binding);
    client_.get_status_async(query, bind_step(&BoundStatusRead::handle_payment_status), replica_);
  }

  // The attempt at the query's time stays expired, unless it is the one that has executed.
  void read_attempt_status(Binding binding) {
    ReferenceKey key = std::get<ReferenceKey>(query_.key);
    key.reference = binding.ledger_reference;
    binding_ = std::move(binding);
    read_use(std::move(key));
  }

  void read_earlier_use() {
    if (earlier_use_keys_.empty()) return callback_(own_answer_);
    ReferenceKey key = std::move(earlier_use_keys_.back());
    earlier_use_keys_.pop_back();
    read_use(std::move(key));
  }

  void read_use(ReferenceKey key) {
    StatusQuery query = create_bound_query(binding_.value(), query_);
    query.key = std::move(key);
    client_.get_status_async(query, bind_step(&BoundStatusRead::handle_use), replica_);
  }

  void handle_use(const TransferAnswer& answer) {
    if (!answer.receipt || answer.receipt->get_transfer().result.outcome == Outcome::duplicate)
      return read_earlier_use();
    handle_payment_status(answer);
  }

  void handle_payment_status(const TransferAnswer& answer) {
    if (is_status_of_resend(binding_.value(), answer)) return callback_(answer);
    if (!answer.receipt) return callback_(own_answer_);
    payment_answer_ = answer;
    client_.get_signed_transfer_async(answer.receipt->get_index(),
                                      bind_step(&BoundStatusRead::handle_payment_entry));
  }

  void handle_payment_entry(const SignedTransfer& entry) {
    const std::string& reference = std::get<ReferenceKey>(query_.key).reference;
    is_entry_of_resend(reference, binding_.value(), entry) ? callback_(payment_answer_) : read_earlier_use();
  }

  Client& client_;
  const StatusQuery query_;
  std::optional<Binding> binding_;
  const ReplicaId replica_;
  const Callback<TransferAnswer> callback_;
  TransferAnswer own_answer_;
  TransferAnswer payment_answer_;
  std::vector<ReferenceKey> earlier_use_keys_;
};

}  // namespace

std::vector<ReferenceKey> list_earlier_use_keys(const std::string& member, const Binding& binding,
                                                Timestamp created_at) {
  if (is_uuid(normalize_reference(binding.ledger_reference))) return {};
  ReferenceKey day_key{member, binding.ledger_reference};
  day_key.created_day = created_at / Duration(std::chrono::days(1)).count();
  return {day_key, ReferenceKey{member, binding.ledger_reference, created_at}};
}

void read_bound_status(Client& client, const StatusQuery& query, const std::optional<Binding>& stored_binding,
                       ReplicaId replica, Callback<TransferAnswer> callback) {
  // A member can sign an alias entry with any content, so only that member relies on it.
  if (std::get<ReferenceKey>(query.key).member != client.get_name())
    return client.get_status_async(query, std::move(callback), replica);
  std::make_shared<BoundStatusRead>(client, query, stored_binding, replica, std::move(callback))
      ->read_own_status();
}

}  // namespace lemark
