#pragma once

#include <map>

#include "service/paused_streams.h"
#include "service/stream_admission.h"
#include "service/submission.h"
#include "simulation/operation_costs.h"

namespace lemark::simulation {

// One message of a Submit stream.
struct StreamRequest {
  SharedBatch batch;
  SubmitCallback callback;
  uint8_t stream_number = 0;  // Among the streams of the batch's member.
  std::optional<Duration> timeout;
};

// Stands in for the SubmitSessions of a process, with the production admission control.
class SimulatedRpcThread {
 public:
  struct Dependencies {
    std::function<Duration()> get_time;
    std::function<Timestamp()> get_wall_time;
    std::function<void(Duration delay, std::function<void()> task)> schedule_task;
    std::function<void(std::string_view name)> increment_counter;
    std::function<void(const Submission&)> submit_batch;
  };

  SimulatedRpcThread(Dependencies dependencies, const OperationCosts& costs)
      : dependencies_(std::move(dependencies)), costs_(costs) {}

  void receive_request(StreamRequest request);
  const AdmissionController& get_controller() const { return controller_; }

 private:
  struct Stream {
    Stream(AdmissionController& controller, AdmissionController::Account& member_account)
        : account(member_account), admission(controller, member_account) {}

    AdmissionController::Account& account;
    StreamAdmission admission;
    std::deque<std::pair<Duration, StreamRequest>> input;  // With the times of arrival.
  };

  void read_stream(Stream& stream);
  void handle_request(Stream& stream, const StreamRequest& request, Duration arrival_time);
  void schedule_resumption();

  const Dependencies dependencies_;
  const OperationCosts costs_;
  SimulatedProcessor processor_;
  AdmissionController controller_;
  std::map<std::string, AdmissionController::Account> accounts_;
  std::map<std::pair<std::string, uint8_t>, Stream> streams_;
  PausedStreams paused_streams_{controller_};
  bool is_resumption_scheduled_ = false;
};

}  // namespace lemark::simulation
