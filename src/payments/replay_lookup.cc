#include "payments/replay_lookup.h"

#include "client/reference_decision.h"
#include "common/text.h"
#include "payload/payload_check.h"
#include "payments/blocking_calls.h"

namespace lemark {
namespace {

using Replay = std::optional<TransferAnswer>;

Result<Replay> select_replay(const Client& client, const TransferRequest& transfer, bool has_created_at,
                             Result<TransferAnswer> result) {
  if (const auto* error = std::get_if<Error>(&result)) return *error;
  auto& answer = std::get<TransferAnswer>(result);
  const std::chrono::seconds window(client.get_context().get_configuration()->duplicate_window_seconds);
  if (!answer.receipt || decide_reference_use(transfer, has_created_at, answer.receipt->get_transfer().fields,
                                              window) != ReferenceDecision::replay)
    return Replay();
  answer.is_replay = true;
  return Replay(std::move(answer));
}

}  // namespace

std::optional<Error> find_new_payment_refusal(const Configuration& configuration,
                                              const TransferRequest& transfer, Timestamp max_created_at) {
  // The client library would retry it until its timeout.
  if (transfer.created_at > max_created_at) {
    return Error(ErrorCode::invalid_argument,
                 fmt::format("created_at {} is in the future", format_timestamp(transfer.created_at)));
  }
  try {
    check_payload(configuration, transfer.get_view()).require_no_mismatch();
    return std::nullopt;
  } catch (const Error& error) {
    return error;
  }
}

// Only the lookup of the latest use waits for a pending entry, so it is the first.
void find_replay_async(Client& client, TransferRequest transfer, bool has_created_at,
                       Callback<Replay> callback) {
  if (!has_created_at) transfer.created_at = get_current_timestamp();
  const auto request = std::make_shared<const TransferRequest>(std::move(transfer));
  auto handle_latest_use = [=, &client](const Result<TransferAnswer>& latest_use) {
    const auto* answer = std::get_if<TransferAnswer>(&latest_use);
    Result<Replay> replay = select_replay(client, *request, has_created_at, latest_use);
    if (answer == nullptr || !answer->receipt || !has_created_at || std::get<Replay>(replay))
      return callback(std::move(replay));
    const ReferenceKey key{client.get_name(), request->reference, request->created_at};
    client.get_status_async({.key = key, .include_receipt = true}, [=, &client](Result<TransferAnswer> use) {
      callback(select_replay(client, *request, has_created_at, std::move(use)));
    });
  };
  client.find_original_async(request->reference, std::move(handle_latest_use),
                             has_created_at ? std::optional(request->created_at) : std::nullopt);
}

Replay find_replay(Client& client, const TransferRequest& transfer, bool has_created_at) {
  Replay replay;
  run_calls<Replay>(
      1,
      [&](size_t /*index*/, Callback<Replay> callback) {
        find_replay_async(client, transfer, has_created_at, std::move(callback));
      },
      [&](const Replay& value) { replay = value; });
  return replay;
}

}  // namespace lemark
