#pragma once

#include "client/send_order.h"
#include "client/submitter.h"

namespace lemark {

// Finds the spelling and the created_at under which the ledger knows a reference, so that a retry is
// recognised as one. Thread-safe.
//
// New transfers are stored under normalize_reference. Replicas accept any spelling, so a transfer that is
// stored under exactly the caller's spelling takes precedence within its duplicate window. A UUID names one
// payment at any age.
//
// A first attempt lets replicas check the reference. Only if that finds a possible use is it looked up.
class ReferenceResolver {
 public:
  ReferenceResolver(Connections& connections, Reader& reader, Submitter& submitter)
      : connections_(connections), reader_(reader), submitter_(submitter) {}

  void read_status(StatusQuery query, Reader::StatusOptions options, Callback<TransferAnswer> callback);
  // Reads this member's latest use of `reference` with its receipt, and waits while it is pending. A second
  // replica confirms that there is none.
  void find_original(std::string reference, Callback<TransferAnswer> callback,
                     bool allow_stale_absence = false);
  void submit_transfer(const TransferRequest& transfer, Callback<TransferAnswer> callback);
  // Ignores the created_at of `transfer`.
  void submit_by_reference(TransferRequest transfer, Callback<TransferAnswer> callback);
  // As Client::submit_duplicate_async.
  void submit_duplicate(TransferRequest transfer, const Receipt& original, Callback<TransferAnswer> callback);

 private:
  struct Call {
    TransferRequest transfer;
    Callback<TransferAnswer> callback;
    TimePoint deadline;
    Timestamp start_time = 0;
    bool is_first_attempt = true;
    bool has_expired = false;  // If a second attempt expires too, the clock is wrong.
  };
  using SharedCall = std::shared_ptr<Call>;

  // A transfer with a created_at that waits for its own lookup, or for that of an earlier transfer.
  struct OrderedCall {
    TransferRequest transfer;
    Callback<TransferAnswer> callback;
    TimePoint deadline;
    size_t byte_count = 0;
    size_t attempt_count = 0;
    SendOrder::Slot slot = nullptr;
  };
  using SharedOrderedCall = std::shared_ptr<OrderedCall>;

  // True if `original` has a reusable reference, and has left the duplicate window by this client's clock.
  bool is_expired_use(const Receipt& original) const;
  // True for an expired use in an unnormalised spelling. That spelling no longer takes precedence.
  bool is_expired_spelling(const Receipt& original) const;
  void send_first_attempt(const TransferRequest& transfer, Callback<TransferAnswer> callback);
  void create_ordered_call(const TransferRequest& transfer, Callback<TransferAnswer> callback,
                           size_t attempt_count);
  SendOrder& get_send_order(const OrderedCall& call) {
    return call.attempt_count == 0 ? send_order_ : retry_order_;
  }
  void start_ordered_call(const SharedOrderedCall& call);
  void look_up_ordered_call(const SharedOrderedCall& call);
  void send_ordered_call(const SharedOrderedCall& call, const Result<TransferAnswer>& lookup_result);
  void submit_unused_uuid(const SharedOrderedCall& call, LogIndex lookup_index);
  void submit_used_reference(OrderedCall& call, const Receipt& original);
  void answer_with_original(OrderedCall& call, const Receipt& original);
  void start_lookup(const SharedCall& call);
  void submit_as_new(const SharedCall& call, std::optional<LogIndex> lookup_index);
  void submit_as_retry(const SharedCall& call, const Receipt& original);

  Connections& connections_;
  Reader& reader_;
  Submitter& submitter_;
  SendOrder send_order_;
  SendOrder retry_order_;  // These lookups can wait for an archive, so no new transfer waits for them.
  std::atomic<size_t> waiting_bytes_ = 0;
};

}  // namespace lemark
