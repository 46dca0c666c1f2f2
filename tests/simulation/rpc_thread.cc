#include "simulation/rpc_thread.h"

#include "service/refusals.h"

namespace lemark::simulation {

void SimulatedRpcThread::receive_request(StreamRequest request) {
  const std::string member(request.batch->member);
  Stream& stream =
      streams_.try_emplace({member, request.stream_number}, controller_, accounts_[member]).first->second;
  stream.input.emplace_back(dependencies_.get_time(), std::move(request));
  if (!stream.admission.is_paused()) read_stream(stream);
}

void SimulatedRpcThread::read_stream(Stream& stream) {
  for (; !stream.input.empty(); stream.input.pop_front()) {
    const auto& [arrival_time, request] = stream.input.front();
    if (stream.admission.try_pause_stream(arrival_time, dependencies_.get_time())) {
      dependencies_.increment_counter("stream_paused_for_overload");
      paused_streams_.add_stream(stream.account, [this, &stream] {
        stream.admission.start_turn(dependencies_.get_time());
        read_stream(stream);
      });
      return schedule_resumption();
    }
    handle_request(stream, request, arrival_time);
  }
}

void SimulatedRpcThread::schedule_resumption() {
  if (paused_streams_.empty() || std::exchange(is_resumption_scheduled_, true)) return;
  dependencies_.schedule_task(PausedStreams::poll_interval, [this] {
    while (paused_streams_.try_resume_stream(dependencies_.get_time())) {
    }
    is_resumption_scheduled_ = false;
    schedule_resumption();
  });
}

void SimulatedRpcThread::handle_request(Stream& stream, const StreamRequest& request, Duration arrival_time) {
  using enum StreamAdmission::Decision;
  const Duration now = dependencies_.get_time();
  StreamAdmission::Request summary{
      .arrival_time = arrival_time,
      .deadline = StreamAdmission::compute_deadline(arrival_time, request.timeout),
      .find_position = [&request] { return request.batch->stream; },
      .get_age =
          [&] {
            return Duration(dependencies_.get_wall_time() - request.batch->items.front().fields.created_at);
          }};
  const StreamAdmission::Decision decision = stream.admission.decide_request(summary, now);
  const SubmitCallback send_update = [this, &stream, callback = request.callback](SubmitUpdate update) {
    stream.admission.record_update(update, dependencies_.get_time());
    callback(std::move(update));
  };
  if (decision != admitted) {
    dependencies_.increment_counter("request_refused_for_overload");
    const SubmitUpdate refusal =
        decision == overloaded ? create_refusal({ErrorCode::overloaded, "the request has waited too long"})
                               : create_out_of_order_refusal(request.batch->items.size());
    return dependencies_.schedule_task(processor_.add_operation(now, costs_.request_read),
                                       [send_update, refusal] { send_update(refusal); });
  }
  const auto is_cancelled = std::make_shared<std::atomic<bool>>();
  if (request.timeout) {
    dependencies_.schedule_task(std::max(summary.deadline - now, Duration()),
                                [is_cancelled] { *is_cancelled = true; });
  }
  const Submission submission{.batch = request.batch,
                              .callback = send_update,
                              .may_forward = true,
                              .is_cancelled = is_cancelled,
                              .stream_number = request.stream_number,
                              .ticket = std::make_shared<AdmissionController::Ticket>(
                                  controller_, &stream.account, arrival_time, now),
                              .checks_predecessor = stream.admission.checks_predecessors(now)};
  dependencies_.schedule_task(processor_.add_operation(now, costs_.request_read + costs_.request_check),
                              [this, submission] { dependencies_.submit_batch(submission); });
}

}  // namespace lemark::simulation
