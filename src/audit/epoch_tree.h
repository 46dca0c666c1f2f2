#pragma once

#include <deque>
#include <set>

#include "receipt/recovery.h"
#include "wire/frame.h"

namespace lemark {

// The ledger from genesis or from one disaster recovery, until its replicas stopped.
struct Epoch {
  std::vector<Recovery> recoveries;           // Those that lead to it from genesis.
  ConfigurationHistory history;               // The longest known one with exactly these recoveries.
  std::optional<Timestamp> last_ledger_time;  // Of the entries that the sources hold.

  Term get_first_term() const { return recoveries.empty() ? Term() : recoveries.back().get_base_term(); }
  // Whether `epoch` is this one, or follows from it by further recoveries.
  bool is_ancestor_of(const Epoch& epoch) const {
    return count_common_recoveries(recoveries, epoch.recoveries) == recoveries.size();
  }
  // Whether the entry `id`, which the replicas of `signer` have committed, is part of this epoch's ledger.
  bool keeps_entry(const Epoch& signer, EntryId id) const;
  // An upper bound of the entries that the ledgers of both epochs have.
  LogIndex get_last_shared_index(const Epoch& other) const;
};

// As compare_epochs of their recoveries, and where that gives no order, by ledger time.
std::partial_ordering compare_epochs(const Epoch& first, const Epoch& second);
std::partial_ordering compare_ledger_times(const Epoch& first, const Epoch& second);

// The proposal of the disaster recovery that `frame` executes.
std::optional<SignedProposal> find_recovery_proposal(const Frame& frame);

// Every epoch that some input proves. A link names the digest of the configuration before it, so the links of
// all inputs form a tree from genesis. A replica's key belongs to one epoch, so a signed root names its
// branch of that tree, even where two branches have equal terms, indexes and configuration numbers.
class EpochTree {
 public:
  explicit EpochTree(const ConfigurationHistory& known) : known_epoch_(&add_history(known)) {}
  EpochTree(const EpochTree&) = delete;
  EpochTree& operator=(const EpochTree&) = delete;

  // `history` is verified. Returns its last epoch.
  Epoch& add_history(const ConfigurationHistory& history);
  // Adds the links in the control entries of `frame`. One whose base is unknown waits for a later call.
  void add_links(const Frame& frame);

  // The epoch whose voters have made `certificate`, or nullptr.
  const Epoch* find_certifying_epoch(const CommitCertificate& certificate) const;
  // Also accepts one signature by a replica of an epoch's last known configuration, since the certificate may
  // follow a change that no input has.
  const Epoch* find_signing_epoch(const CommitCertificate& certificate) const;
  const Epoch* find_epoch(const Recovery& last_recovery) const;
  // The epoch in which `history` ends.
  const Epoch* find_epoch(const ConfigurationHistory& history) const;

  // The last epoch of the history that the user has given.
  const Epoch& get_known_epoch() const { return *known_epoch_; }
  // False for a drill if the user's history is production's, and for production after the start of that
  // drill.
  bool is_eligible(const Epoch& epoch) const;
  std::vector<const Epoch*> list_eligible_epochs() const;
  const std::deque<Epoch>& get_epochs() const { return epochs_; }
  std::set<PublicKey> list_replica_keys() const;
  size_t get_epoch_count() const { return epochs_.size(); }

 private:
  Epoch& insert_history(const ConfigurationHistory& history);
  bool try_attach_link(const std::string& link);
  void attach_pending_links();

  std::deque<Epoch> epochs_;
  std::vector<std::string> pending_links_;
  const Epoch* known_epoch_;
};

}  // namespace lemark
