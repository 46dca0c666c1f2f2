#include "tools/submit/ordered_submitter.h"

#include <atomic>

namespace lemark {
namespace {

// Twice the client's limit on unanswered batches, so that it always has full batches to send.
constexpr size_t max_in_flight_bytes = size_t{16} << 20;
constexpr size_t chunk_bytes = size_t{128} << 10;
// An estimate of the memory of one submission without its payload.
constexpr size_t submission_overhead_bytes = 512;

}  // namespace

struct OrderedSubmitter::Chunk {
  std::shared_ptr<SharedState> state;
  std::vector<PaymentInstruction> instructions;
  std::vector<Result<InstructionAnswer>> results;
  size_t byte_count = 0;
  std::atomic<size_t> unanswered_count = 0;
};

OrderedSubmitter::OrderedSubmitter(Client& client, ConfirmedReferences confirmed_references,
                                   AnswerHandler handler)
    : handler_(std::move(handler)),
      submitter_(client, std::bind_front(post_task, std::weak_ptr(state_)), std::move(confirmed_references)),
      delivery_thread_(std::bind_front(&OrderedSubmitter::deliver_chunks, this)) {}

void OrderedSubmitter::post_task(const std::weak_ptr<SharedState>& weak_state, std::function<void()> task) {
  const std::shared_ptr<SharedState> state = weak_state.lock();
  if (!state) return;
  const std::lock_guard lock(state->mutex);
  LEMARK_CHECK(!state->task, "the previous task has not started");
  state->task = std::move(task);
  state->changed.notify_all();
}

void OrderedSubmitter::submit_instruction(PaymentInstruction instruction,
                                          std::optional<InstructionAnswer> known_answer) {
  known_answers_.push_back(std::move(known_answer));
  unsent_bytes_ += instruction.transfer.payload.size() + submission_overhead_bytes;
  unsent_instructions_.push_back(std::move(instruction));
  if (unsent_bytes_ >= chunk_bytes) submit_chunk();
}

void OrderedSubmitter::wait_for_answers() {
  if (unsent_bytes_ > 0) submit_chunk();
  wait_until_in_flight_below(1);
}

void OrderedSubmitter::submit_chunk() {
  wait_until_in_flight_below(max_in_flight_bytes);
  const auto chunk = std::make_shared<Chunk>();
  const size_t count = unsent_instructions_.size();
  chunk->state = state_;
  chunk->instructions.reserve(count);
  chunk->instructions.swap(unsent_instructions_);
  chunk->results.resize(count);
  chunk->byte_count = std::exchange(unsent_bytes_, 0);
  chunk->unanswered_count = count;
  {
    const std::lock_guard lock(state_->mutex);
    chunks_.push_back(chunk);
    in_flight_bytes_ += chunk->byte_count;
  }
  std::vector<std::optional<InstructionAnswer>> known_answers = std::exchange(known_answers_, {});
  for (size_t index = 0; index < count; ++index) {
    auto callback = [chunk, index](Result<InstructionAnswer> result) {
      chunk->results[index] = std::move(result);
      if (--chunk->unanswered_count > 0) return;
      const std::lock_guard lock(chunk->state->mutex);
      chunk->state->changed.notify_all();
    };
    if (std::optional<InstructionAnswer>& known_answer = known_answers[index]) {
      callback(std::move(*known_answer));
    } else {
      submitter_.submit_instruction({chunk, &chunk->instructions[index]}, std::move(callback));
    }
  }
}

void OrderedSubmitter::wait_until_in_flight_below(size_t byte_count) {
  std::unique_lock lock(state_->mutex);
  state_->changed.wait(lock, [&] { return failure_ || in_flight_bytes_ < byte_count; });
  if (failure_) std::rethrow_exception(failure_);
}

void OrderedSubmitter::deliver_chunks(const std::stop_token& stop_token) try {
  std::unique_lock lock(state_->mutex);
  const auto has_answered_chunk = [this] {
    return !chunks_.empty() && chunks_.front()->unanswered_count == 0;
  };
  while (!stop_token.stop_requested() &&
         state_->changed.wait(lock, stop_token, [&] { return has_answered_chunk() || state_->task; })) {
    if (!has_answered_chunk()) {
      std::function<void()> task = std::exchange(state_->task, nullptr);
      lock.unlock();
      std::exchange(task, nullptr)();
      lock.lock();
      continue;
    }
    std::shared_ptr<const Chunk> chunk = std::move(chunks_.front());
    chunks_.pop_front();
    lock.unlock();
    for (size_t index = 0; index < chunk->results.size(); ++index) {
      const PaymentInstruction& instruction = chunk->instructions[index];
      if (const auto* error = std::get_if<Error>(&chunk->results[index]))
        throw_error(error->get_code(), "transfer {}: {}", instruction.transfer.reference, error->what());
      handler_(instruction, std::get<InstructionAnswer>(chunk->results[index]));
    }
    const size_t byte_count = std::exchange(chunk, nullptr)->byte_count;
    lock.lock();
    in_flight_bytes_ -= byte_count;
    state_->changed.notify_all();
  }
} catch (...) {
  const std::lock_guard lock(state_->mutex);
  failure_ = std::current_exception();
  state_->changed.notify_all();
}

}  // namespace lemark
