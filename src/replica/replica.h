#pragma once

#include <memory>

#include "api/requests.h"
#include "api/signed_transfer.h"
#include "api/watch.h"
#include "replica/environment.h"
#include "replica/options.h"

namespace lemark {

struct ReplicaContext;

// One replica, without sockets, threads or clocks. Every method runs on the replica thread, and so do
// the callbacks of requests, which must not block.
// The environment must finish or drop all jobs and callbacks before it destroys the replica.
class Replica {
 public:
  // Loads the signer state and replays the log, synchronously.
  Replica(ReplicaOptions options, Environment& environment);
  ~Replica();

  // `sender` is authenticated. `message` is untrusted.
  void handle_message(ReplicaId sender, const SharedBytes& message);
  // True while the messages of `peer` are dropped, because it has sent too many.
  bool is_throttled(ReplicaId peer) const;
  // Reports that the control connection with `peer` closed. It is only a hint for faster failover.
  void handle_disconnect(ReplicaId peer);

  // True for the leader, and for its successor during a handover.
  bool accepts_batches() const;
  FormatVersion get_format_version() const;
  // The caller has run verify_batch_signature on `batch`. With `may_forward`, a follower passes it to the
  // leader instead of redirecting the client. With `lookup_index`, it is refused once
  // Ledger::is_lookup_stale.
  void submit_batch(SharedBatch batch, SubmitCallback callback, bool may_forward = false,
                    std::optional<LogIndex> lookup_index = {});
  // Reads are linearizable. The caller checks who may read what.
  void read_balance(BalanceQuery query, Callback<BalanceAnswer> callback);
  void read_status(StatusQuery query, Callback<StatusAnswer> callback);
  void read_feed(WatchQuery query, Callback<WatchAnswer> callback);
  void read_signed_transfer(SignedTransferQuery query, Callback<SignedTransferAnswer> callback);
  void read_consistency(const ConsistencyQuery& query, Callback<ConsistencyAnswer> callback);

  // The callback gets the link to the new configuration, once that is committed.
  void submit_proposal(const SignedProposal& signed_proposal, Callback<std::string> callback);
  std::shared_ptr<const ConfigurationHistory> get_history() const;

  // Hands leadership to `target`, or to the most advanced follower if it is no_replica. The callback
  // gets the new leader, at once if this replica does not lead.
  void transfer_leadership(ReplicaId target, Callback<ReplicaId> callback);
  ReplicaStatus get_status() const;

 private:
  std::unique_ptr<ReplicaContext> context_;
};

}  // namespace lemark
