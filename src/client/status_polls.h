#pragma once

#include <deque>

#include "client/open_transfers.h"
#include "client/reader.h"

namespace lemark {

// Joins the status queries about a transfer that the context is submitting to that submission, whose receipt
// answers them. Members poll most when answers are slow, and a replica could only answer `unknown` or
// `pending`. A query that has waited for min_wait_duration is sent after all, but only a few at a time,
// and at a limited rate for the whole context. No limit applies once the submission has ended without a final
// receipt, or waits for its created_at or for an archive.
class StatusPolls {
 public:
  static constexpr Duration min_wait_duration = std::chrono::milliseconds(250);
  static constexpr size_t max_running_read_count = 2;

  StatusPolls(Connections& connections, Reader& reader) : connections_(connections), reader_(reader) {}

  // Thread-safe. Like Reader::read_status without options.
  void read_status(StatusQuery query, Callback<TransferAnswer> callback);

 private:
  // A backlog has dozens for each transfer, so they share the transfer's key, and allocate nothing.
  struct Poll {
    Callback<TransferAnswer> callback;  // Null once it is answered or sent.
    OpenTransfers::Handle transfer;
    TimePoint start_time;
    LogIndex min_commit_index = 0;
    bool has_created_at = false;
    bool include_receipt = false;
  };

  OpenTransfers::Handle find_transfer(const StatusQuery& query);
  // These run on the executor's thread.
  void check_polls() noexcept;
  // Returns null if the poll is answered or sent.
  Poll* find_poll(uint64_t poll_id);
  // Sends those of `poll_ids` that their transfer's receipt, if any, does not answer.
  void answer_polls(const std::vector<uint64_t>& poll_ids);
  void fail_overdue_polls(TimePoint now);
  void start_reads();
  void start_read(Poll poll, bool is_limited);

  Connections& connections_;
  Reader& reader_;
  std::atomic<size_t> poll_count_ = 0;
  const std::shared_ptr<OpenTransfers::ReceiptEvents> receipt_events_ =
      std::make_shared<OpenTransfers::ReceiptEvents>();
  std::mutex mutex_;  // Guards the next three.
  std::vector<Poll> new_polls_;
  uint64_t next_poll_id_ = 0;
  bool is_check_scheduled_ = false;
  std::deque<Poll> polls_;  // In the order of start_time, with consecutive IDs.
  uint64_t first_poll_id_ = 0;
  uint64_t first_recent_id_ = 0;      // The polls before it have waited for min_wait_duration.
  std::deque<uint64_t> overdue_ids_;  // Of those, in ascending order. Some are answered.
  size_t running_read_count_ = 0;
};

}  // namespace lemark
