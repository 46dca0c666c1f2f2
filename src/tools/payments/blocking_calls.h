#pragma once

// Makes many asynchronous calls of a Client at once, and waits for them. Each function throws the first
// error.

#include <future>

#include "tools/payments/payload_read_queue.h"

namespace lemark {

// Calls start_call(index, callback) for each index below `count`, and handle_value with the values in order.
template <typename Value>
void run_calls(size_t count, const auto& start_call, const auto& handle_value) {
  constexpr size_t max_concurrent_call_count = 1024;
  for (size_t index = 0; index < count;) {
    std::vector<std::future<Result<Value>>> futures;
    for (; index < count && futures.size() < max_concurrent_call_count; ++index) {
      const auto promise = std::make_shared<std::promise<Result<Value>>>();
      futures.push_back(promise->get_future());
      start_call(index, [promise](Result<Value> result) { promise->set_value(std::move(result)); });
    }
    for (auto& future : futures) {
      const Result<Value> result = future.get();
      if (const auto* error = std::get_if<Error>(&result)) throw *error;
      handle_value(std::get<Value>(result));
    }
  }
}

// Returns the latest use of each of the client's `references`.
inline std::vector<TransferAnswer> look_up_references(Client& client,
                                                      const std::vector<std::string>& references) {
  std::vector<TransferAnswer> answers;
  run_calls<TransferAnswer>(
      references.size(),
      [&](size_t index, Callback<TransferAnswer> callback) {
        client.find_original_async(references[index], std::move(callback));
      },
      [&](const TransferAnswer& answer) { answers.push_back(answer); });
  return answers;
}

// Calls `handle_transfer` with the entry at each of `indexes`, in order.
inline void read_signed_transfers(Client& client, const std::vector<LogIndex>& indexes,
                                  const std::function<void(const SignedTransfer&)>& handle_transfer) {
  const auto payloads = std::make_shared<PayloadReadQueue>(client);
  run_calls<SignedTransfer>(
      indexes.size(),
      [&](size_t offset, Callback<SignedTransfer> callback) {
        payloads->read_payload(indexes[offset], std::move(callback));
      },
      handle_transfer);
}

}  // namespace lemark
