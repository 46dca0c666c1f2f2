#include "server/service_loop.h"

namespace lemark {

void ServiceLoop::post_request(ReplicaHost::Request request) {
  get_handoff().requests.push_back(std::move(request));
}

void ServiceLoop::post_submission(Submission submission, http2::TimePoint arrival_time) {
  Handoff& handoff = get_handoff();
  if (handoff.submissions.empty()) handoff.arrival_time = arrival_time;
  handoff.submissions.push_back(std::move(submission));
}

ServiceLoop::Handoff& ServiceLoop::get_handoff() {
  if (handoff_) return *handoff_;
  handoff_ = std::make_shared<Handoff>();
  event_loop_.defer_task([this] {
    const bool only_submits =
        handoff_->requests.empty() && handoff_->reads.empty() && handoff_->polls.empty();
    ReplicaHost::Request run_handoff = [&context = context_,
                                        handoff = std::exchange(handoff_, nullptr)](Replica& replica) {
      context.format_version.store(replica.get_format_version(), std::memory_order_relaxed);
      context.submit_credits.set_sync_allowance(replica.get_sync_allowance());
      if (!handoff->submissions.empty()) {
        context.metrics.record_stage("intake", get_elapsed_time(handoff->arrival_time));
        replica.submit_batches(handoff->submissions);
      }
      for (const ReplicaHost::Request& request : handoff->requests) request(replica);
      context.read_scheduler.add_reads(handoff->reads);
      context.poll_scheduler.add_reads(handoff->polls);
    };
    if (only_submits) return context_.host.post_submissions(std::move(run_handoff));
    context_.host.post_request(std::move(run_handoff));
  });
  return *handoff_;
}

}  // namespace lemark
