#pragma once

#include "api/unused_references.h"
#include "client/connections.h"

namespace lemark {

// Has replicas check the references of one batch, so that no single replica decides that one is unused.
// Every method runs on the executor's thread.
//
// It asks two replicas, and one more whenever a call fails, is slow, or the answers disagree.
class ReferenceQuorum : public std::enable_shared_from_this<ReferenceQuorum> {
 public:
  // Two replicas have confirmed each reference that the result does not list, through its check_time. Or two
  // have reported its format_version, which is below 3. The only error is a final permission_denied.
  using ResultCallback = Callback<ReferenceAnswer>;

  ReferenceQuorum(Connections& connections, const ReferenceQuery& query, TimePoint deadline,
                  ResultCallback callback);

  // It retries until it has a result or is destroyed. `callback` never runs inside this call.
  void start_calls(ReplicaId first_replica);
  std::string describe_failure() const;

 private:
  struct Vote {
    Timestamp check_time = 0;
    std::map<uint32_t, std::string> spellings;  // Of the used references, by offset.
  };

  size_t get_required_count() const;
  // Returns false if every voter has answered or has an open call.
  bool call_next_replica();
  void call_replica(ReplicaId replica);
  void handle_response(ReplicaId replica, const Result<ByteView>& response);
  void handle_failure(ReplicaId replica, const Error& error);
  void add_answer(ReferenceAnswer answer);
  // Returns nothing while another answer could change the result, unless `accepts_disagreement`.
  std::optional<ReferenceAnswer> combine_votes(bool accepts_disagreement) const;
  // Returns true if it has delivered the result.
  bool try_finish(bool accepts_disagreement);
  void schedule_timeout(Duration delay);
  void handle_timeout();

  Connections& connections_;
  const std::string request_;
  const size_t item_count_;
  const TimePoint deadline_;
  ResultCallback callback_;
  const TimePoint start_time_ = Clock::now();
  uint64_t configuration_number_ = 0;  // At the start of the latest call.
  ReplicaSet open_replicas_ = 0;
  ReplicaSet overdue_replicas_ = 0;  // A part of open_replicas_.
  ReplicaSet denying_replicas_ = 0;
  ReplicaSet answered_replicas_ = 0;
  ReplicaSet failed_replicas_ = 0;  // In the current round.
  std::vector<Vote> votes_;
  size_t earlier_version_count_ = 0;
  uint64_t timer_number_ = 0;  // Only the latest timer takes effect.
  Duration timeout_{};
  Backoff backoff_{std::chrono::milliseconds(5), std::chrono::milliseconds(100)};
  std::string last_failure_;
};

}  // namespace lemark
