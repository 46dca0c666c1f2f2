#pragma once

#include "api/payment_search.h"
#include "api/requests.h"
#include "api/signed_transfer.h"
#include "api/watch.h"
#include "consensus/consensus.h"
#include "history_replication/history_queries.h"
#include "protocol/read_barrier.h"
#include "runtime/runtime.h"

namespace lemark {

// Reads members' transfers from the history.
class MemberReads : public Component {
 public:
  MemberReads(Runtime& runtime, const Consensus& consensus, const ConfigurationChain& configurations,
              ReadBarrier& read_barrier, HistoryQueries& history_queries)
      : Component(runtime),
        consensus_(consensus),
        configurations_(configurations),
        read_barrier_(read_barrier),
        history_queries_(history_queries) {}

  // Answers with one page. Nothing is kept between pages, so a slow consumer costs nothing.
  void read_feed(WatchQuery query, Callback<WatchAnswer> callback);
  void read_signed_transfer(SignedTransferQuery query, Callback<SignedTransferAnswer> callback);
  // Requires format version 4, before which the history lacks the payments of earlier frames.
  void find_payments(PaymentQuery query, Callback<PaymentAnswer> callback);
  void handle_tick() override;

 private:
  struct Watch {
    WatchQuery query;  // Its cursor is set, and advances over the entries of other members.
    Duration deadline{};
    Callback<WatchAnswer> callback;
  };

  struct WaitingRead {
    LogIndex last_index = 0;
    Duration deadline{};
    std::function<void()> repeat_read;
  };

  // Runs a query that reads frames through `last_index`. A majority can commit a frame before it is in this
  // replica's log file. The query then waits for that.
  template <typename Answer>
  void read_frames(const std::string& party, LogIndex last_index,
                   const std::function<Answer(const History&)>& read_answer, const Callback<Answer>& callback,
                   QueryKind kind);
  // Scans the new entries, answers an expired watch, or makes the watch wait.
  void advance_watch(Watch watch);
  void finish_scan(Watch watch, WatchAnswer answer);

  const Consensus& consensus_;
  const ConfigurationChain& configurations_;
  ReadBarrier& read_barrier_;
  HistoryQueries& history_queries_;

  std::vector<Watch> waiting_watches_;
  std::vector<WaitingRead> waiting_reads_;
};

}  // namespace lemark
