#pragma once

#include "api/signed_transfer.h"
#include "api/watch.h"
#include "replica/context.h"

namespace lemark {

// Reads members' transfers from the history.
class MemberReads {
 public:
  explicit MemberReads(ReplicaContext& context) : context_(context) {}

  // Answers with one page. Nothing is kept between pages, so a slow consumer costs nothing.
  void read_feed(WatchQuery query, Callback<WatchAnswer> callback);
  void read_signed_transfer(SignedTransferQuery query, Callback<SignedTransferAnswer> callback);
  void handle_tick();

 private:
  struct Watch {
    WatchQuery query;  // Its cursor is set, and advances over the entries of other members.
    Duration deadline{};
    Callback<WatchAnswer> callback;
  };

  // Scans the new entries, answers an expired watch, or makes the watch wait.
  void advance_watch(Watch watch);
  void finish_scan(Watch watch, WatchAnswer answer);

  ReplicaContext& context_;
  std::vector<Watch> waiting_watches_;
};

}  // namespace lemark
