#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>

#include "common/error.h"

namespace lemark {

// The position of one transfer in a TransferChain. It is empty by default. Thread-safe.
class ChainLink {
 public:
  ChainLink() = default;

  explicit operator bool() const { return state_ != nullptr; }
  // Stops the later transfers of the chain, unless a repetition would get `error` too.
  void record_failure(const Error& error) const;
  bool is_stopped() const { return state_ != nullptr && state_->failed_index < index_; }
  // Requires is_stopped. It has the code of the earlier transfer's error.
  Error create_stop_error() const;

  // From begin_barrier to end_barrier, the chain's further calls are deferred. end_barrier starts them in
  // order, until one begins another barrier.
  void begin_barrier() const;
  void end_barrier() const;
  bool defers_calls() const { return state_ != nullptr && state_->defers_calls; }
  // Runs `start_call` after the deferred calls, which may be now.
  void defer_call(std::function<void()> start_call) const;

 private:
  friend class TransferChain;
  struct State {
    std::atomic<uint64_t> failed_index = UINT64_MAX;  // The lowest.
    std::atomic<bool> defers_calls = false;           // While `has_barrier` or `is_starting_calls`.
    std::mutex mutex;                                 // Guards the rest.
    std::optional<Error> error;                       // Of the transfer at failed_index.
    std::deque<std::function<void()>> deferred_calls;
    bool has_barrier = false;
    bool is_starting_calls = false;
  };

  ChainLink(std::shared_ptr<State> state, uint64_t index) : state_(std::move(state)), index_(index) {}

  std::shared_ptr<State> state_;
  uint64_t index_ = 0;
};

// The transfers of one file, list or array, of which each can fund the next. Once one has failed, no later
// one is signed again, so it executes only if the failed one has. The caller then submits the same chain
// again. Submit the transfers to one client, in the order of their links. Not thread-safe.
class TransferChain {
 public:
  ChainLink create_link() { return {state_, link_count_++}; }

 private:
  std::shared_ptr<ChainLink::State> state_ = std::make_shared<ChainLink::State>();
  uint64_t link_count_ = 0;
};

}  // namespace lemark
