#include "presentation/queue_options.h"

#include "presentation/formats.h"

namespace lemark {

TransferCondition parse_queue_options(const QueueOptions& options) {
  const auto& [mode, priority, expires_at] = options;
  if (mode == "queue") {
    return {.deadline = expires_at.empty() ? std::nullopt : std::optional(parse_timestamp(expires_at)),
            .options =
                PaymentOptions{.priority = priority.empty() ? Priority::normal : parse_priority(priority)}};
  }
  if (!mode.empty() && mode != "immediate")
    throw_error(ErrorCode::invalid_argument, "mode is {}, expected immediate or queue", quote_text(mode));
  if (!priority.empty() || !expires_at.empty()) {
    throw_error(ErrorCode::invalid_argument, "a priority and an expiry require --mode queue (gateway: mode)");
  }
  return {};
}

}  // namespace lemark
