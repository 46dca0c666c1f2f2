#pragma once

#include <list>

#include "http2/event_loop.h"
#include "lemark/v1/ledger.pb.h"
#include "server/callers.h"

namespace lemark {

struct SubmitJob;
using SharedSubmitJob = std::shared_ptr<SubmitJob>;

// What SubmitQueue reports to the stream of a job, on the RPC thread.
class SubmitJobOwner {
 public:
  virtual ~SubmitJobOwner() = default;
  // The job has left the queue. The jobs of one stream leave in order.
  virtual void handle_dequeued_job(const SharedSubmitJob& job) = 0;
  // Follows that, in any order. job.batch is verified, unless there is an `error`.
  virtual void handle_checked_job(SubmitJob& job, const std::optional<Error>& error) = 0;
};

// One request of a Submit stream, from its arrival until its final response.
struct SubmitJob {
  std::shared_ptr<SubmitJobOwner> owner;
  std::list<SharedSubmitJob>::iterator position;  // In the owner's list.
  SharedCaller caller;
  v1::SubmitRequest request;
  http2::TimePoint arrival_time;
  http2::TimePoint deadline = http2::TimePoint::max();
  size_t waiting_bytes = 0;   // The charge while it is queued.
  size_t admitted_bytes = 0;  // The credit that it holds.
  std::optional<AdmissionController::Ticket> ticket;
  std::optional<Duration> retry_delay;  // Set if the AdmissionController has refused the request.
  SharedBatch batch;
  bool is_probe = false;
  bool is_checked = false;
  std::atomic<bool> is_cancelled = false;
};

}  // namespace lemark
