#include "tools/payments/alias_entry.h"

#include "api/reference.h"
#include "common/codec.h"
#include "tools/payments/payment_payload.h"
#include "tools/payments/recovery_guard.h"
#include "tools/payments/retry_limit.h"

namespace lemark {
namespace {

constexpr std::string_view payload_header = "lemark-alias/1\n";
constexpr int max_expired_count = 10;

auto tie_stored_fields(Binding& binding, bool& is_expired) {
  return std::tie(is_expired, binding.ledger_reference, binding.is_certain, binding.payload_key,
                  binding.value_key, binding.date_key, binding.creditor_key, binding.instructed_agent_key);
}

struct AliasCall {
  Client& client;
  TransferRequest alias;
  int64_t recovery_salt = 0;
  Callback<bool> callback;
  int expired_count = 0;
  RetryLimit retry_limit;
};

void send_alias(const std::shared_ptr<AliasCall>& call, LogIndex lookup_index);

void look_up_alias(const std::shared_ptr<AliasCall>& call) {
  call->client.find_original_async(call->alias.reference, [call](const Result<TransferAnswer>& result) {
    if (const auto* error = std::get_if<Error>(&result)) return call->callback(*error);
    const auto& answer = std::get<TransferAnswer>(result);
    answer.receipt ? call->callback(false) : send_alias(call, answer.commit_index);
  });
}

void send_alias(const std::shared_ptr<AliasCall>& call, LogIndex lookup_index) {
  if (get_recovery_salt(call->client) != call->recovery_salt) return call->callback(create_recovery_error());
  if (call->expired_count >= max_expired_count) {
    return call->callback(
        Error(ErrorCode::unavailable,
              "the ledger did not accept the alias entry of a resend; check the clock of this host"));
  }
  const auto handle_result = [call](const Result<TransferAnswer>& result) {
    if (const auto* error = std::get_if<Error>(&result)) {
      // A suspended member still gets its report, and cannot pay under the reference either.
      return error->get_code() == ErrorCode::permission_denied ? call->callback(true)
                                                               : call->callback(*error);
    }
    const auto& answer = std::get<TransferAnswer>(result);
    if (answer.receipt) return call->callback(true);
    if (answer.status == TransferStatus::expired) {
      ++call->expired_count;
      call->alias.created_at = get_current_timestamp();
    } else if (!call->retry_limit.try_add_retry(call->client.get_timeout())) {
      return call->callback(
          Error(ErrorCode::unavailable, "the lookup of a resend's own reference was repeatedly outdated"));
    }
    look_up_alias(call);
  };
  call->client.submit_unused_reference_async(call->alias, lookup_index, handle_result, call->recovery_salt);
}

}  // namespace

bool may_be_alias_entry(const Receipt& receipt) {
  static const Digest empty_payload_digest = compute_sha256({ByteView()});
  const TransferFields fields = receipt.get_transfer().fields;
  return fields.amount_minor == 0 && fields.payload_digest != empty_payload_digest;
}

std::optional<Binding> parse_alias_entry(const SignedTransfer& entry,
                                         const std::optional<Binding>& stored_binding) {
  if (!may_be_alias_entry(entry.receipt) || !to_string_view(entry.payload).starts_with(payload_header))
    return std::nullopt;
  Binding binding{.may_execute = false};
  bool is_expired = false;
  ByteReader reader(ByteView(entry.payload).subspan(payload_header.size()));
  const auto read_fields = [&reader](auto&... fields) { reader.read_fields(fields...); };
  if (!describe_failure([&] { std::apply(read_fields, tie_stored_fields(binding, is_expired)); }).empty())
    return std::nullopt;
  return is_expired && stored_binding ? stored_binding : binding;
}

bool is_alias_of_expired_resend(const SignedTransfer& entry) {
  return ByteReader(ByteView(entry.payload).subspan(payload_header.size())).read_value<bool>();
}

std::optional<TransferRequest> create_alias_entry(const PaymentInstruction& resend,
                                                  const InstructionAnswer& answer) {
  const bool is_settled = answer.receipt && answer.receipt->get_transfer().result.outcome == Outcome::settled;
  bool is_expired = !answer.receipt && answer.reason_code == "DT01";
  if (!answer.receipt && !is_expired && answer.reason_code != "AM05") return std::nullopt;
  TransferRequest alias = resend.transfer;
  const TransactionKeys identity = compute_transaction_keys(alias);
  Binding binding{.ledger_reference = resend.binding.ledger_reference,
                  .is_certain = answer.receipt || resend.binding.is_certain,
                  .payload_key = compute_payload_key(compute_sha256({to_byte_view(alias.payload)})),
                  .value_key = identity.value_key,
                  .date_key = identity.date_key,
                  .creditor_key = identity.creditor_key,
                  .instructed_agent_key = identity.instructed_agent_key};
  if (answer.receipt) binding.ledger_reference = answer.receipt->get_transfer().fields.reference;
  if (is_settled) {
    alias.operation = Operation::open_account;
    alias.creditor_account.clear();
  }
  alias.reference = normalize_reference(alias.reference);
  // The time of the message is executable whenever its payments are, also if this host's clock is ahead.
  alias.created_at =
      is_expired ? get_current_timestamp() : std::min(alias.created_at, get_current_timestamp());
  alias.amount_minor = 0;
  const auto encode_binding = [](const auto&... fields) { return encode_fields(fields...); };
  alias.payload = payload_header;
  alias.payload += to_string_view(std::apply(encode_binding, tie_stored_fields(binding, is_expired)));
  return alias;
}

void submit_alias_entry(Client& client, TransferRequest alias, LogIndex lookup_index, int64_t recovery_salt,
                        Callback<bool> callback) {
  send_alias(
      std::make_shared<AliasCall>(AliasCall{client, std::move(alias), recovery_salt, std::move(callback)}),
      lookup_index);
}

}  // namespace lemark
