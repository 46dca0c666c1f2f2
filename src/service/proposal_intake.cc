#include "service/proposal_intake.h"

#include "service/checked_entries.h"

namespace lemark {

void ProposalIntake::check_time_reset(const TimeReset& reset, std::optional<Timestamp> forgotten_time) const {
  Timestamp time = runtime_.environment.get_wall_time();
  if (consensus_.is_leader()) {
    // Its own clock may be slow, and the followers answer `expired` by theirs.
    const Timestamp majority_time = leadership_.get_majority_time();
    if (majority_time == 0) throw_error(ErrorCode::overloaded, "no majority has reported its clocks");
    time = std::max(time, majority_time);
  }
  // A transfer that is created before the reset commits is answered `expired`, which is final.
  if (reset.time <= time + max_clock_skew.count()) {
    throw_error(ErrorCode::invalid_argument,
                "the new ledger time must be more than {} s in the future; propose a later one",
                max_clock_skew / std::chrono::seconds(1));
  }
  if (forgotten_time) {
    throw_error(ErrorCode::invalid_argument,
                "a transfer whose created_at, or ledger time if it was checked, is {} s after the new ledger "
                "time has "
                "left the duplicate window, so its retry would pay again; propose a later time",
                Duration(*forgotten_time - reset.time) / std::chrono::seconds(1));
  }
}

void ProposalIntake::submit_proposal(const SignedProposal& signed_proposal,
                                     const Callback<std::string>& callback) {
  const auto* reset = std::get_if<TimeReset>(&signed_proposal.proposal.recovery);
  // Governance answers an invalid proposal, which may be one that has already executed.
  if (reset == nullptr || !describe_failure([&] {
                             validate_governance(*ledger_.get_configuration_state(), signed_proposal);
                           }).empty())
    return governance_.submit_proposal(signed_proposal, callback);

  const Timestamp horizon = ledger_.get_committed_retention_horizon();
  history_queries_.run_query<std::optional<Timestamp>>(
      HistoryQueries::unnamed_party, consensus_.get_commit_id().index,
      [range = TimeRange{reset->time, horizon - 1}, is_horizon_lowered = reset->time < horizon,
       state =
           ledger_.get_committed_configuration_state()](const History& history) -> std::optional<Timestamp> {
        if (!is_horizon_lowered) return std::nullopt;
        // Replicas drop expired records at different moments, so a lower horizon must retain none again.
        const std::optional<Timestamp> created_at = history.find_latest_created_at(range);
        return std::max(created_at, find_latest_checked_time(history, state->history, range));
      },
      [=, this, reset = *reset](const Result<std::optional<Timestamp>>& result) {
        try {
          if (const auto* error = std::get_if<Error>(&result))
            throw Error(ErrorCode::overloaded, error->what());
          if (reset.time < ledger_.get_retention_horizon() && ledger_.get_retention_horizon() != horizon)
            throw_error(ErrorCode::overloaded, "ledger time still advances; correct the replicas' clocks");
          check_time_reset(reset, std::get<0>(result));
        } catch (const Error& error) {
          // A follower must not end the submission, because the leader may have appended the reset in time.
          return callback(consensus_.is_leader() ? error : Error(ErrorCode::unavailable, error.what()));
        }
        governance_.submit_proposal(signed_proposal, callback);
      });
}

}  // namespace lemark
