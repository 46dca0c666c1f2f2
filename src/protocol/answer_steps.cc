#include "protocol/answer_steps.h"

#include <spdlog/spdlog.h>

namespace lemark {

void AnswerSteps::report_withheld_answer(std::string_view reason) {
  constexpr Duration min_log_interval = std::chrono::seconds(10);
  ++withheld_count_;
  runtime_.environment.increment_counter("answer_withheld");
  if (runtime_.get_time() < next_log_time_) return;
  next_log_time_ = runtime_.get_time() + min_log_interval;
  spdlog::error("withheld an answer that failed its check ({} since the start): {}", withheld_count_, reason);
}

Error AnswerSteps::create_withheld_error() const {
  return {ErrorCode::unavailable,
          fmt::format("{} has withheld its answer, which failed the replica's own check",
                      format_replica_name(runtime_.get_self()))};
}

}  // namespace lemark
