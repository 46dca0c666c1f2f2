#pragma once

// Makes many asynchronous calls of a Client at once, and waits for them. Each function throws the first
// error.

#include <deque>
#include <future>

#include "api/lost_entries.h"
#include "client/client.h"

namespace lemark {

// Calls start_call(index, callback) for each index below `count`, and handle_value with the values in order.
template <typename Value>
void run_calls(size_t count, const auto& start_call, const auto& handle_value,
               size_t max_concurrent_count = 1024) {
  std::deque<std::future<Result<Value>>> futures;
  for (size_t index = 0; index < count || !futures.empty(); futures.pop_front()) {
    for (; index < count && futures.size() < max_concurrent_count; ++index) {
      const auto promise = std::make_shared<std::promise<Result<Value>>>();
      futures.push_back(promise->get_future());
      start_call(index, [promise](Result<Value> result) { promise->set_value(std::move(result)); });
    }
    const Result<Value> result = futures.front().get();
    if (const auto* error = std::get_if<Error>(&result)) throw *error;
    handle_value(std::get<Value>(result));
  }
}

// Returns a callback that passes nothing to `callback` for an entry of a lost range.
template <typename Value>
Callback<Value> tolerate_loss(Callback<std::optional<Value>> callback) {
  return [callback = std::move(callback)](Result<Value> result) {
    const auto* error = std::get_if<Error>(&result);
    if (error == nullptr) return callback(std::optional(std::get<Value>(std::move(result))));
    is_lost_entries_error(*error) ? callback(std::optional<Value>()) : callback(*error);
  };
}

// Returns the first entry of each of the client's `references`.
inline std::vector<std::optional<Receipt>> find_first_uses(Client& client,
                                                           const std::vector<std::string>& references) {
  std::vector<std::optional<Receipt>> receipts;
  run_calls<TransferAnswer>(
      references.size(),
      [&](size_t index, Callback<TransferAnswer> callback) {
        client.find_first_use_async(references[index], std::move(callback));
      },
      [&](const TransferAnswer& answer) { receipts.push_back(answer.receipt); });
  return receipts;
}

// Calls `handle_transfer` with the entry at each of `indexes`, in order.
inline void read_signed_transfers(Client& client, const std::vector<LogIndex>& indexes,
                                  const std::function<void(const SignedTransfer&)>& handle_transfer) {
  // Each call reads a whole frame.
  constexpr size_t max_concurrent_read_count = 16;
  run_calls<SignedTransfer>(
      indexes.size(),
      [&](size_t offset, Callback<SignedTransfer> callback) {
        client.get_signed_transfer_async(indexes[offset], std::move(callback), /*confirms_condition=*/true);
      },
      handle_transfer, max_concurrent_read_count);
}

}  // namespace lemark
