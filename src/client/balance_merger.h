#pragma once

#include "client/reader.h"

namespace lemark {

// Runs a few confirmed reads per account at a time. The reads that arrive meanwhile share the next one, which
// starts after them and so is linearizable for each. Otherwise each would verify the receipts of a busy
// account by itself, and delay the others until they need more receipts.
class BalanceMerger {
 public:
  BalanceMerger(Connections& connections, Reader& reader) : connections_(connections), reader_(reader) {}

  // Thread-safe.
  void read_balance(BalanceQuery query, Callback<BalanceAnswer> callback);

 private:
  struct Call {
    Callback<BalanceAnswer> callback;
    TimePoint deadline;
    LogIndex min_commit_index = 0;
  };
  struct AccountReads {
    std::vector<Call> waiting_calls;  // By deadline.
    size_t running_read_count = 0;
  };
  // The account, the currency, and a min_commit_index that the client has not seen committed, or 0.
  using Key = std::tuple<std::string, std::string, LogIndex>;

  void start_read(const Key& key);
  void finish_read(const Key& key, std::vector<Call> calls, TimePoint read_deadline,
                   const Result<BalanceAnswer>& result);

  Connections& connections_;
  Reader& reader_;
  std::atomic<size_t> call_count_ = 0;
  std::map<Key, AccountReads> reads_;  // Has the keys of the running reads.
};

}  // namespace lemark
