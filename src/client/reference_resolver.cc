#include "client/reference_resolver.h"

#include "api/reference.h"
#include "common/text.h"

namespace lemark {
namespace {

bool is_storable(std::string_view reference) {
  return reference.size() <= max_reference_bytes && is_printable_ascii(reference);
}

Error create_reused_reference_error(const Leaf& leaf) {
  const auto& original = std::get<TransferBody>(leaf.body);
  return {
      ErrorCode::invalid_argument,
      fmt::format(
          "reference {} was already used before the duplicate window, by the {} transaction {}, so this "
          "request moved no money. To get that transfer's receipt, repeat the request with created_at {}. "
          "To make a new payment, use a new reference, or set created_at to the current time",
          quote_text(original.fields.reference),
          original.result.outcome == Outcome::settled ? "settled" : "rejected",
          format_transaction_id(leaf.id), format_timestamp(original.fields.created_at))};
}

}  // namespace

void ReferenceResolver::read_status(StatusQuery query, Reader::StatusOptions options,
                                    Callback<TransferAnswer> callback) {
  const auto* key = std::get_if<ReferenceKey>(&query.key);
  const std::string reference = key == nullptr ? "" : normalize_reference(key->reference);
  if (key == nullptr || reference == key->reference || reference.empty())
    return reader_.read_status(std::move(query), options, std::move(callback));
  StatusQuery normalized = query;
  std::get<ReferenceKey>(normalized.key).reference = reference;
  if (!is_storable(key->reference))
    return reader_.read_status(std::move(normalized), options, std::move(callback));
  reader_.read_status(
      std::move(query), options,
      [this, normalized, options, callback = std::move(callback)](Result<TransferAnswer> result) {
        const auto* answer = std::get_if<TransferAnswer>(&result);
        // Another member's unused reference gives `permission_denied`.
        const bool is_unused = answer != nullptr
                                   ? !answer->id
                                   : std::get<Error>(result).get_code() == ErrorCode::permission_denied;
        if (!is_unused) return callback(std::move(result));
        reader_.read_status(normalized, options, callback);
      });
}

void ReferenceResolver::find_original(std::string reference, Callback<TransferAnswer> callback) {
  read_status({.key = ReferenceKey{connections_.get_name(), std::move(reference)}, .include_receipt = true},
              {.wait_while_pending = true}, std::move(callback));
}

void ReferenceResolver::submit_transfer(const TransferRequest& transfer, Callback<TransferAnswer> callback) {
  std::string reference = normalize_reference(transfer.reference);
  if (reference == transfer.reference) return submitter_.submit_transfer(transfer, std::move(callback));
  TransferRequest normalized = transfer;
  normalized.reference = std::move(reference);
  if (!is_storable(transfer.reference)) return submitter_.submit_transfer(normalized, std::move(callback));
  reader_.read_status(
      {.key = ReferenceKey{connections_.get_name(), transfer.reference}, .include_receipt = true},
      {.wait_while_pending = true},
      [this, request = std::move(normalized),
       callback = std::move(callback)](const Result<TransferAnswer>& result) mutable {
        if (const auto* error = std::get_if<Error>(&result)) return callback(*error);
        if (const auto& receipt = std::get<TransferAnswer>(result).receipt)
          request.reference = receipt->get_transfer().fields.reference;
        submitter_.submit_transfer(request, std::move(callback));
      });
}

void ReferenceResolver::submit_by_reference(TransferRequest transfer, Callback<TransferAnswer> callback) {
  try {
    validate_normalized_transfer(transfer.get_view());
  } catch (const Error& error) {
    return callback(error);
  }
  start_lookup(std::make_shared<Call>(
      Call{std::move(transfer), std::move(callback), Clock::now() + connections_.get_options().timeout}));
}

void ReferenceResolver::start_lookup(const SharedCall& call) {
  find_original(call->transfer.reference, [this, call](const Result<TransferAnswer>& result) {
    if (const auto* error = std::get_if<Error>(&result)) return call->callback(*error);
    const auto& answer = std::get<TransferAnswer>(result);
    if (answer.receipt) return submit_as_retry(call, *answer.receipt);
    if (std::exchange(call->was_unused, true) && Clock::now() >= call->deadline) {
      return call->callback(create_timeout_error(connections_.get_options().timeout,
                                                 "the transfer reached the leader too late to execute"));
    }
    submit_as_new(call, answer.commit_index);
  });
}

// A concurrent call can use the reference first, with another time. This attempt then gets AM05, `unknown` or
// `expired`, none of which is the answer to the call.
void ReferenceResolver::submit_as_new(const SharedCall& call, LogIndex lookup_index) {
  TransferRequest transfer = call->transfer;
  transfer.reference = normalize_reference(transfer.reference);
  transfer.created_at = get_current_timestamp();
  auto handle_result = [this, call](Result<TransferAnswer> result) {
    const auto* answer = std::get_if<TransferAnswer>(&result);
    if (answer == nullptr || (answer->receipt && !is_rejected_as_duplicate(result)) ||
        (answer->status == TransferStatus::expired && std::exchange(call->has_expired, true))) {
      return call->callback(std::move(result));
    }
    start_lookup(call);
  };
  submitter_.submit_transfer(transfer, std::move(handle_result), lookup_index);
}

void ReferenceResolver::submit_as_retry(const SharedCall& call, const Receipt& original) {
  const TransferFields fields = original.get_transfer().fields;
  const std::chrono::seconds window(connections_.get_context().get_configuration()->duplicate_window_seconds);
  // The caller may as well mean a new payment, such as the next month's rent.
  if (!call->was_unused && fields.created_at + Duration(window).count() < get_current_timestamp())
    return call->callback(create_reused_reference_error(original.get_leaf()));
  call->transfer.reference = fields.reference;
  call->transfer.created_at = fields.created_at;
  submitter_.submit_transfer(call->transfer, std::move(call->callback));
}

}  // namespace lemark
