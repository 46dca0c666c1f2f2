#pragma once

#include <unordered_map>

#include "tools/payments/payload_read_queue.h"
#include "tools/payments/payment_payload.h"
#include "tools/payments/reference_claims.h"

namespace lemark {

// Finds the original of a flagged resend whose references are all unused: among the account's settled
// transfers of the same money, by their payloads. It reads each feed and each payload once. Thread-safe.
class OriginalSearch : public std::enable_shared_from_this<OriginalSearch> {
 public:
  struct Answer {
    // `uncertain` without an `original` means that the account has too many transfers to search.
    PaymentMatch match = PaymentMatch::different;
    std::optional<Receipt> original;
  };

  OriginalSearch(Client& client, std::shared_ptr<PayloadReadQueue> payloads,
                 std::shared_ptr<ReferenceClaims> claims)
      : client_(client), payloads_(std::move(payloads)), claims_(std::move(claims)) {}

  void find_original(std::shared_ptr<const PaymentInstruction> instruction, Callback<Answer> callback);

 private:
  struct Request {
    std::shared_ptr<const PaymentInstruction> instruction;
    Callback<Answer> callback;
  };
  // The transfers of one amount to one creditor.
  struct Candidates {
    std::vector<LogIndex> unread_indexes;
    std::unordered_multimap<size_t, std::pair<PaymentIdentity, Receipt>> by_value_hash;
  };
  struct Account {
    bool is_complete = false;
    std::map<std::pair<uint64_t, std::string>, Candidates> candidates;
  };

  // Returns a callback that calls `handle_value` under the lock, and then serve_requests.
  template <typename Value>
  Callback<Value> track_read(std::function<void(const Value&)> handle_value);
  void read_account(const TransferRequest& transfer, Account& account);
  void read_feed(const WatchQuery& query, Account& account);
  void read_payloads(Candidates& candidates);
  // Returns nothing after starting the reads that the answer needs.
  std::optional<Result<Answer>> try_answer(const PaymentInstruction& instruction);
  void serve_requests();

  Client& client_;
  const std::shared_ptr<PayloadReadQueue> payloads_;
  const std::shared_ptr<ReferenceClaims> claims_;

  std::recursive_mutex mutex_;  // A refused read runs its callback inside the call.
  std::deque<Request> requests_;
  size_t running_read_count_ = 0;
  bool is_serving_ = false;
  std::optional<Error> error_;
  std::map<std::string, Account> accounts_;  // By currency.
};

}  // namespace lemark
