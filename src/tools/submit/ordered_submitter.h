#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>

#include "tools/payments/instruction_submitter.h"

namespace lemark {

// Submits instructions with a bounded number in flight, and delivers their answers in the same order,
// on the calling thread. A method throws the Error of the first submission that fails.
class OrderedSubmitter {
 public:
  using AnswerHandler = std::function<void(const PaymentInstruction&, const InstructionAnswer&)>;

  // `client` must outlive the submitter.
  OrderedSubmitter(Client& client, AnswerHandler handler)
      : submitter_(client), handler_(std::move(handler)) {}

  void submit_instruction(PaymentInstruction instruction);
  void wait_for_answers();

 private:
  struct Submission {
    std::shared_ptr<const PaymentInstruction> instruction;
    size_t byte_count = 0;
    std::optional<Result<InstructionAnswer>> result;  // Guarded by SharedState::mutex.
  };
  // Callbacks share this, since they can outlive a submitter that has thrown.
  struct SharedState {
    std::mutex mutex;
    std::condition_variable answer_arrived;
    std::deque<Submission> submissions;
  };

  // Returns false if `should_wait` is false and the oldest submission has no answer yet.
  bool deliver_oldest_answer(bool should_wait);

  InstructionSubmitter submitter_;
  AnswerHandler handler_;
  std::shared_ptr<SharedState> state_ = std::make_shared<SharedState>();
  size_t in_flight_bytes_ = 0;
};

}  // namespace lemark
