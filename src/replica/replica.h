#pragma once

#include <memory>

#include "api/fork_report.h"
#include "api/open_payments.h"
#include "api/payment_search.h"
#include "api/requests.h"
#include "api/signed_transfer.h"
#include "api/unused_references.h"
#include "api/watch.h"
#include "runtime/environment.h"
#include "runtime/options.h"
#include "service/submission.h"

namespace lemark {

struct ReplicaComponents;

// One replica, without sockets, threads or clocks. Every method runs on the replica thread, and so do
// the callbacks of requests, which must not block.
// The environment must finish or drop all jobs and callbacks before it destroys the replica.
class Replica {
 public:
  // Loads the signer state.
  Replica(ReplicaOptions options, Environment& environment);
  ~Replica();
  // Loads the snapshot and replays the log, synchronously. Call it once, before any other method. Jobs can
  // still be running when it throws.
  void load_ledger();

  // `sender` is authenticated. `message` is untrusted.
  void handle_message(ReplicaId sender, const SharedBytes& message);
  // True while the messages of `peer` are dropped, because it has sent too many.
  bool is_throttled(ReplicaId peer) const;
  // Reports that the control connection with `peer` closed. It is only a hint for faster failover.
  void handle_disconnect(ReplicaId peer);
  // Reports a connection that proved possession of `public_key`, and was refused.
  void handle_refused_key(const PublicKey& public_key);
  // Reports a new connection to `peer`, whose latest configuration is `number`.
  void handle_peer_configuration(ReplicaId peer, uint64_t number);
  // Anyone may have sent `message`. Only the links in it count.
  void handle_unauthenticated_message(const SharedBytes& message);

  // Whether a submission with `may_forward` would be served now, and not redirected.
  bool accepts_batches(bool may_forward) const;
  bool has_write_backlog() const;
  // See StorageStatus.
  Duration get_sync_allowance() const;
  FormatVersion get_format_version() const;
  // Moves from `submissions`. One call with many costs less than many calls.
  void submit_batches(std::span<Submission> submissions);
  void submit_batch(Submission submission) { submit_batches({&submission, 1}); }
  void check_references(std::string member, ReferenceQuery query, Callback<ReferenceAnswer> callback);
  // Reads are linearizable. The caller checks who may read what.
  void read_balance(BalanceQuery query, Callback<BalanceAnswer> callback);
  void read_status(StatusQuery query, Callback<StatusAnswer> callback);
  void read_feed(WatchQuery query, Callback<WatchAnswer> callback);
  // Its updates pass no read barrier.
  void add_feed_subscriber(SharedFeedSubscriber subscriber);
  void read_signed_transfer(SignedTransferQuery query, Callback<SignedTransferAnswer> callback);
  void find_payments(PaymentQuery query, Callback<PaymentAnswer> callback);
  size_t count_open_payments(std::string_view member) const;
  void list_open_payments(OpenPaymentsQuery query, Callback<OpenPaymentsAnswer> callback);
  void read_consistency(const ConsistencyQuery& query, Callback<ConsistencyAnswer> callback);
  // Checks the report of `party` in the background, and returns the proof that the replica has, if any.
  ForkReport exchange_fork_report(const std::string& party, const ForkReport& report);
  // `callback` gets no error if get_configurations has every configuration that had committed before this
  // call.
  void wait_for_barrier(LogIndex min_commit_index, std::function<void(const std::optional<Error>&)> callback);
  // The committed freezes of suspended members, which get_configurations does not show.
  const std::vector<PublicKey>& get_recorded_frozen_keys() const;
  // Reports that a response differs from the answer that it encodes. That is an illegal step.
  void report_misencoded_answer();

  // The callback gets the link to the new configuration, once that is committed.
  void submit_proposal(const SignedProposal& signed_proposal, const Callback<std::string>& callback);
  std::shared_ptr<const ConfigurationHistory> get_configurations() const;

  // Hands leadership to `target`, or to the most advanced follower if it is no_replica. The callback
  // gets the new leader, at once if this replica does not lead.
  void hand_over_leadership(ReplicaId target, Callback<ReplicaId> callback);
  // No leader selects a draining replica as its successor while another is healthy.
  void set_draining(bool is_draining);
  // An operator states that no disk of this replica was restored. `callback` gets false unless the signer
  // state was unconfirmed and intact.
  void vouch_for_signer(Callback<bool> callback);
  // Whether the replica would count toward the commit of a new transfer, if it is a voter.
  bool can_cosign() const;
  ReplicaStatus get_status() const;
  // The request for an archive's refill that every later status counts. Absent until the replica has read it.
  std::optional<std::string> get_refill_request_id() const;
  std::string get_write_problem() const;

 private:
  std::unique_ptr<ReplicaComponents> components_;
};

}  // namespace lemark
