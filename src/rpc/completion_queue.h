#pragma once

#include <grpcpp/completion_queue.h>

#include <functional>

namespace lemark {

// Returns the tag of one gRPC operation. The thread of its queue calls `handle_completion` with its result.
void* create_completion_tag(std::function<void(bool is_ok)> handle_completion);
// Runs the completions of `queue` until it shuts down.
void run_completion_queue(grpc::CompletionQueue& queue);

}  // namespace lemark
