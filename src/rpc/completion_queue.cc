#include "rpc/completion_queue.h"

#include <atomic>
#include <memory>

#include "common/error.h"

namespace lemark {
namespace {

struct CompletionTag {
  std::function<void(bool)> handle_completion;
  // gRPC is not instrumented, so ThreadSanitizer sees the hand-off only through this flag.
  std::atomic<bool> is_published = false;
};

}  // namespace

void* create_completion_tag(std::function<void(bool is_ok)> handle_completion) {
  auto* tag = new CompletionTag{std::move(handle_completion)};
  tag->is_published.store(true, std::memory_order_release);
  return tag;
}

void run_completion_queue(grpc::CompletionQueue& queue) {
  void* pointer = nullptr;
  bool is_ok = false;
  while (queue.Next(&pointer, &is_ok)) {
    const std::unique_ptr<CompletionTag> tag(static_cast<CompletionTag*>(pointer));
    LEMARK_CHECK(tag->is_published.load(std::memory_order_acquire), "unpublished completion tag");
    tag->handle_completion(is_ok);
  }
}

}  // namespace lemark
