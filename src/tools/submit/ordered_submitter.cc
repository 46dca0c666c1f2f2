#include "tools/submit/ordered_submitter.h"

namespace lemark {
namespace {

// Twice the client's limit on unanswered batches, so that it always has full batches to send.
constexpr size_t max_in_flight_bytes = size_t{16} << 20;
// An estimate of the memory of one submission without its payload.
constexpr size_t submission_overhead_bytes = 512;

}  // namespace

void OrderedSubmitter::submit_instruction(PaymentInstruction instruction) {
  while (!state_->submissions.empty() && deliver_oldest_answer(in_flight_bytes_ >= max_in_flight_bytes)) {
  }
  const size_t byte_count = instruction.transfer.payload.size() + submission_overhead_bytes;
  // Only this thread changes the deque, which never moves its elements.
  Submission& submission = state_->submissions.emplace_back(Submission{
      std::make_shared<const PaymentInstruction>(std::move(instruction)), byte_count, std::nullopt});
  in_flight_bytes_ += byte_count;
  submitter_.submit_instruction(submission.instruction,
                                [state = state_, &submission](Result<InstructionAnswer> result) {
                                  const std::lock_guard lock(state->mutex);
                                  submission.result = std::move(result);
                                  state->answer_arrived.notify_one();
                                });
}

void OrderedSubmitter::wait_for_answers() {
  while (!state_->submissions.empty()) deliver_oldest_answer(true);
}

bool OrderedSubmitter::deliver_oldest_answer(bool should_wait) {
  const Submission& submission = state_->submissions.front();
  {
    std::unique_lock lock(state_->mutex);
    if (!submission.result && !should_wait) return false;
    state_->answer_arrived.wait(lock, [&submission] { return submission.result.has_value(); });
  }
  if (const auto* error = std::get_if<Error>(&*submission.result)) {
    throw_error(error->get_code(), "transfer {}: {}", submission.instruction->transfer.reference,
                error->what());
  }
  handler_(*submission.instruction, std::get<InstructionAnswer>(*submission.result));
  in_flight_bytes_ -= submission.byte_count;
  state_->submissions.pop_front();
  return true;
}

}  // namespace lemark
