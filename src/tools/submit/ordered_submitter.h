#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "payments/instruction_submitter.h"

namespace lemark {

// Submits instructions with a bounded number in flight, and delivers their answers in the same order, on a
// thread of its own. A method throws the exception of the first submission or handler that fails.
class OrderedSubmitter {
 public:
  using AnswerHandler = std::function<void(const PaymentInstruction&, const InstructionAnswer&)>;

  // `client` must outlive the submitter.
  OrderedSubmitter(Client& client, ConfirmedReferences confirmed_references, AnswerHandler handler);

  // The instruction waits until it fills a chunk, or until wait_for_answers.
  // One with a `known_answer` is not sent, and gets that.
  void submit_instruction(PaymentInstruction instruction, std::optional<InstructionAnswer> known_answer);
  void wait_for_answers();

 private:
  struct Chunk;
  // Callbacks share this, since they can outlive a submitter that has thrown.
  struct SharedState {
    std::mutex mutex;
    std::condition_variable_any changed;
    std::function<void()> task;  // Of submitter_, which has at most one. The delivery thread runs it.
  };

  static void post_task(const std::weak_ptr<SharedState>& weak_state, std::function<void()> task);
  void submit_chunk();
  void wait_until_in_flight_below(size_t byte_count);
  void deliver_chunks(const std::stop_token& stop_token);

  AnswerHandler handler_;
  std::vector<PaymentInstruction> unsent_instructions_;
  std::vector<std::optional<InstructionAnswer>> known_answers_;  // Of unsent_instructions_.
  size_t unsent_bytes_ = 0;

  std::shared_ptr<SharedState> state_ = std::make_shared<SharedState>();  // Its mutex guards the next three.
  std::deque<std::shared_ptr<Chunk>> chunks_;
  size_t in_flight_bytes_ = 0;
  std::exception_ptr failure_;
  InstructionSubmitter submitter_;
  std::jthread delivery_thread_;
};

}  // namespace lemark
