#include "tools/governance/governance_client.h"

#include <future>
#include <thread>

#include "api/proposal_forwarding.h"
#include "client/errors.h"
#include "common/codec.h"
#include "receipt/shortcut.h"
#include "rpc/conversions.h"
#include "tools/common/call_replica.h"

namespace lemark {
namespace {

using namespace std::chrono_literals;

constexpr auto history_call_timeout = 1s;
constexpr auto submit_call_timeout = 3s;
constexpr auto retry_delay = 50ms;

}  // namespace

bool GovernanceClient::fetch_page(ReplicaId replica) {
  ClientContext& context = client_.get_context();
  v1::GetHistoryRequest request;
  request.set_first_number(context.get_configuration()->number + 1);
  const LinkPage page = from_proto(call_replica<v1::GetHistoryResponse>(
      client_, replica, history_call_timeout, "Ledger/GetHistory", request));
  context.extend_configurations(request.first_number(), page);
  return page.latest_number <= context.get_configuration()->number;
}

ConfigurationHistory GovernanceClient::fetch_configurations() {
  std::string last_failure = "no majority answered";
  for (const TimePoint deadline = Clock::now() + timeout_; Clock::now() < deadline;) {
    const auto history = client_.get_context().get_configurations();
    std::map<ReplicaId, std::future<bool>> calls;
    for (const ReplicaRecord& replica : history->get_latest().replicas) {
      calls[replica.id] = std::async(std::launch::async, &GovernanceClient::fetch_page, this, replica.id);
    }
    ReplicaSet responders = 0;
    ReplicaSet refusers = 0;
    for (auto& [replica, call] : calls) {
      try {
        if (call.get()) responders |= to_replica_set(replica);
      } catch (const Error& error) {
        last_failure = error.what();
        if (!is_retryable(error)) refusers |= to_replica_set(replica);
        if (contains_majority(refusers, history->get_latest().get_voters())) throw;
      }
    }
    if (client_.get_context().get_configurations() != history) continue;
    responsive_replicas_ = responders;
    if (contains_majority(responders, history->get_latest().get_voters())) return *history;
    std::this_thread::sleep_for(retry_delay);
  }
  throw create_timeout_error(timeout_, last_failure);
}

bool GovernanceClient::call_submit(ReplicaId replica, const SignedProposal& step) {
  v1::SubmitProposalRequest request;
  request.set_signed_proposal(std::string(to_string_view(encode_fields(step))));
  const auto response = call_replica<v1::SubmitProposalResponse>(client_, replica, submit_call_timeout,
                                                                 "Ledger/SubmitProposal", request);
  if (response.link().empty()) return false;
  client_.get_context().extend_configurations(step.proposal.configuration.number,
                                              {{to_bytes(to_byte_view(response.link()))}});
  return true;
}

bool GovernanceClient::is_applied(const SignedProposal& step) const {
  const Configuration& proposed = step.proposal.configuration;
  const auto history = client_.get_context().get_configurations();
  if (has_executed(*history, step.proposal)) return true;
  if (history->find_configuration(proposed.number) != nullptr) {
    throw_error(ErrorCode::invalid_argument,
                "another proposal has created configuration {}; propose the change again", proposed.number);
  }
  return false;
}

// Every replica gets every attempt, so that the followers can replace a leader that omits the proposal, and
// no replica can end the submission with a false answer.
void GovernanceClient::submit_proposal(const SignedProposal& step,
                                       const std::function<void(std::string_view)>& report_delay) {
  std::string last_failure = "no leader answered";
  ReplicaSet confirming_replicas = 0;  // Of a suspended member's freeze, which no link proves.
  for (const TimePoint deadline = Clock::now() + timeout_; Clock::now() < deadline;
       std::this_thread::sleep_for(retry_delay)) {
    const ConfigurationHistory history = fetch_configurations();
    const Configuration& configuration = history.get_latest();
    if (is_applied(step)) return;
    std::optional<Error> refusal;
    ReplicaSet refusing_replicas = 0;
    bool is_forwarded = false;
    // Each silent replica costs submit_call_timeout.
    std::vector<ReplicaRecord> replicas = configuration.replicas;
    std::stable_partition(replicas.begin(), replicas.end(), [this](const ReplicaRecord& replica) {
      return contains_replica(responsive_replicas_, replica.id);
    });
    for (const ReplicaRecord& replica : replicas) {
      try {
        if (!call_submit(replica.id, step) && verify_suspended_freeze(configuration, step) != nullptr)
          confirming_replicas |= to_replica_set(replica.id);
      } catch (const Error& error) {
        is_forwarded |= std::string_view(error.what()).ends_with(proposal_forwarding_notice);
        if (!is_retryable(error)) {
          last_failure = refusal.emplace(error).what();
          if (std::popcount(refusing_replicas |= to_replica_set(replica.id)) > 1) break;
        } else if (error.get_code() == ErrorCode::overloaded &&
                   std::exchange(last_failure, error.what()) != error.what() && report_delay) {
          report_delay(last_failure);  // It has the reason why the change must wait.
        }
      }
      if (is_applied(step) ||
          std::popcount(confirming_replicas) >= std::min(2, std::popcount(configuration.get_voters())))
        return;
    }
    if (!refusal || (is_forwarded && std::popcount(refusing_replicas) == 1)) continue;
    // The refusal may be that of a replica which has seen the proposal execute.
    if (fetch_configurations().get_latest().number == configuration.number) throw Error(*refusal);
  }
  throw create_timeout_error(timeout_, last_failure);
}

}  // namespace lemark
