#pragma once

#include <deque>
#include <map>

#include "ledger/ledger.h"
#include "runtime/runtime.h"
#include "service/submission.h"

namespace lemark {

// The original of an old retry has moved from memory to the stored references. Unless the origin finds it
// there, the retry is ordered and stored again. This reads those references on the pool, many batches per
// job, and releases each member's submissions in their order of arrival.
class RetryLookup : public Component {
 public:
  // `originals` is null if the call is synchronous.
  using Continuation = std::function<void(Submission submission, const BatchLookup* originals)>;

  RetryLookup(Runtime& runtime, const Ledger& ledger) : Component(runtime), ledger_(ledger) {}

  // Calls `continuation` at once unless the batch may be an old retry, or follows one of its member.
  void look_up_originals(Submission submission, Continuation continuation);
  void make_progress() override;

 private:
  struct Lookup;
  using LookupQueue = std::deque<std::shared_ptr<Lookup>>;
  struct Lookup {
    Submission submission;
    Continuation continuation;
    LookupQueue* queue = nullptr;
    bool is_finished = false;
    BatchLookup originals;
  };

  bool may_have_stored_originals(const SignedBatch& batch) const;
  void start_job();

  const Ledger& ledger_;
  std::map<std::string, LookupQueue, std::less<>> queues_;  // By member. The first of each is unfinished.
  LookupQueue unstarted_lookups_;
};

}  // namespace lemark
