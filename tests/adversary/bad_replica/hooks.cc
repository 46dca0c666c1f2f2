#include "adversary/bad_replica/hooks.h"

#include "adversary/bad_replica/bad_replica.h"

namespace lemark::adversary {
namespace {

struct Installation {
  std::shared_ptr<BadReplica> bad_replica;
  // After the replica has stopped, these are only compared.
  ReplicaComponents* components = nullptr;
  const Messenger* messenger = nullptr;
};

Installation& get_installation() {
  static Installation installation;
  return installation;
}

}  // namespace

void install_bad_replica(std::shared_ptr<BadReplica> bad_replica) {
  get_installation() = {std::move(bad_replica)};
}

void record_start(ReplicaComponents& components, bool is_finished) {
  Installation& installation = get_installation();
  const std::shared_ptr<BadReplica> bad_replica = installation.bad_replica;
  if (is_finished && bad_replica && bad_replica->get_id() == components.runtime.get_self()) {
    installation = {bad_replica, &components, &components.messenger};
  } else if (installation.components == &components) {
    installation = {bad_replica};
  }
}

bool intercept_message(const Messenger& messenger, ReplicaId peer, bool is_outgoing,
                       const PeerMessage& message) {
  const Installation& installation = get_installation();
  return installation.messenger == &messenger &&
         installation.bad_replica->intercept_message(*installation.components, peer, is_outgoing, message);
}

bool intercept_batch(const ReplicaComponents& components, const SubmitCallback& callback) {
  const Installation& installation = get_installation();
  return installation.components == &components &&
         installation.bad_replica->intercept_batch(*installation.components, callback);
}

bool intercept_proposal(const ReplicaComponents& components, const Callback<std::string>& callback) {
  const Installation& installation = get_installation();
  return installation.components == &components &&
         installation.bad_replica->intercept_proposal(*installation.components, callback);
}

void forge_answer(const ReplicaComponents& components, ReadResult result) {
  const Installation& installation = get_installation();
  if (installation.components == &components)
    installation.bad_replica->forge_answer(*installation.components, result);
}

bool intercept_submission(const ReplicaComponents& components, Submission& submission) {
  const Installation& installation = get_installation();
  return installation.components == &components &&
         installation.bad_replica->intercept_submission(*installation.components, submission);
}

}  // namespace lemark::adversary
