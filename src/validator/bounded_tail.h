#pragma once

#include "common/types.h"
#include "model/rules.h"

namespace lemark {

// A lost tail that follows the last save of the signer state. A replica signs only what it has saved, so its
// checked state at the start of the tail limits what the tail can have sent.
class BoundedTail {
 public:
  BoundedTail() = default;
  // `state` is the replica's before the event `next_event_number`.
  BoundedTail(uint64_t next_event_number, const model::ReplicaState& state);

  uint64_t get_next_event_number() const { return next_event_number_; }
  // Excludes the promises that the next process did not find in `saved_signer`.
  void limit_promises(const model::SignerState& saved_signer);
  bool may_have_cosigned(EntryId checkpoint) const;
  // Lets spec/gaps.m rebuild the tail's messages.
  void add_to_model(model::GlobalState& state, ReplicaId replica) const;

  static auto tie_fields(auto& self) {
    return std::tie(self.next_event_number_, self.term_, self.signer_, self.commit_index_, self.may_lead_,
                    self.checkpoint_term_, self.last_index_, self.quorum_);
  }

 private:
  LogIndex get_signed_index() const { return signer_.signed_term == term_ ? signer_.signed_index : 0; }

  uint64_t next_event_number_ = 0;
  model::Value term_ = 0;
  model::SignerState signer_;
  LogIndex commit_index_ = 0;
  bool may_lead_ = false;
  model::Value checkpoint_term_ = 0;
  LogIndex last_index_ = 0;  // Of the log that it has or would have as the leader.
  model::Quorum quorum_;
};

}  // namespace lemark
