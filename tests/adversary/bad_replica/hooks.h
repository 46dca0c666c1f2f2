#pragma once

// The calls that hooks.toml inserts into the adversary's copies of the replica's sources.

#include "api/unused_references.h"
#include "api/watch.h"
#include "wire/messages.h"

namespace lemark {
class Messenger;
struct ReplicaComponents;
struct Submission;
}  // namespace lemark

namespace lemark::adversary {

// No attack runs until a replica has replayed its log.
void record_start(ReplicaComponents& components, bool is_finished);
bool intercept_message(const Messenger& messenger, ReplicaId peer, bool is_outgoing,
                       const PeerMessage& message);
bool intercept_batch(const ReplicaComponents& components, const SubmitCallback& callback);
bool intercept_proposal(const ReplicaComponents& components, const Callback<std::string>& callback);
bool intercept_submission(const ReplicaComponents& components, Submission& submission);

using ReadResult = std::variant<Result<BalanceAnswer>*, Result<StatusAnswer>*, Result<WatchAnswer>*>;
void forge_answer(const ReplicaComponents& components, ReadResult result);

template <typename Answer>
void intercept_read(const ReplicaComponents& components, Callback<Answer>& callback) {
  callback = [&components, callback](Result<Answer> result) {
    forge_answer(components, &result);
    callback(std::move(result));
  };
}

}  // namespace lemark::adversary
