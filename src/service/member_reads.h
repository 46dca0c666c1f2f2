#pragma once

#include "api/requests.h"
#include "api/signed_transfer.h"
#include "api/watch.h"
#include "consensus/consensus.h"
#include "maintenance/history_queries.h"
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
  void handle_tick() override;

 private:
  struct Watch {
    WatchQuery query;  // Its cursor is set, and advances over the entries of other members.
    Duration deadline{};
    Callback<WatchAnswer> callback;
  };

  struct TransferRead {
    LogIndex index = 0;
    Duration deadline{};
    Callback<SignedTransferAnswer> callback;
    std::string caller_name;
  };

  // A majority can commit a frame before it is in this replica's log file. The read then waits for that.
  void start_transfer_read(TransferRead read);
  bool is_waiting_for_log(const TransferRead& read) const;
  // Scans the new entries, answers an expired watch, or makes the watch wait.
  void advance_watch(Watch watch);
  void finish_scan(Watch watch, WatchAnswer answer);

  const Consensus& consensus_;
  const ConfigurationChain& configurations_;
  ReadBarrier& read_barrier_;
  HistoryQueries& history_queries_;

  std::vector<Watch> waiting_watches_;
  std::vector<TransferRead> waiting_transfer_reads_;
};

}  // namespace lemark
