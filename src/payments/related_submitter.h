#pragma once

#include <deque>
#include <mutex>

#include "payments/instruction_submitter.h"
#include "payments/retry_limit.h"
#include "payments/return_claims.h"

namespace lemark {

// Sends the pacs.004, camt.056 or camt.029 transactions of one file. A round reads what many of them need in
// bulk, and then answers or sends each in file order. It keeps two invariants:
// 1. A transaction's own reference is looked up first, and its first entry is the answer to every resend.
//    So each rejection is recorded, unless it follows from entries that exist.
// 2. A transaction acts only on a payment that has every identifier and party that it names.
class RelatedSubmitter : public std::enable_shared_from_this<RelatedSubmitter> {
 public:
  using SharedInstruction = std::shared_ptr<const PaymentInstruction>;
  using RowSubmitter = void (*)(Client&, const SharedInstruction&, Callback<InstructionAnswer>);

  // `client` must outlive the callbacks and the tasks.
  RelatedSubmitter(Client& client, TaskRunner run_task, ConfirmedReferences confirmed_references,
                   RowSubmitter submit_row)
      : client_(client),
        run_task_(std::move(run_task)),
        submit_row_(submit_row),
        claims_(client, std::move(confirmed_references)) {}

  void submit_instruction(SharedInstruction instruction, Callback<InstructionAnswer> callback);

 private:
  struct Call {
    SharedInstruction instruction;
    Callback<InstructionAnswer> callback;
    RetryLimit retry_limit;
  };
  struct Lookup;

  void add_call(Call call);
  void repeat_call(Call call);
  void schedule_round(std::unique_lock<std::mutex> lock);
  void run_round();
  std::vector<Lookup> look_up_calls(const std::vector<Call>& calls);
  void look_up_payments(const std::vector<Call>& calls, std::vector<Lookup>& lookups);
  void answer_call(const Call& call, const Lookup& lookup);
  void send_request(const Call& call, TransferRequest request);

  Client& client_;
  const TaskRunner run_task_;
  const RowSubmitter submit_row_;
  // Only the round uses the next two.
  ReturnClaims claims_;
  std::optional<Error> failure_;  // It also ends the later rounds, so that their timeouts do not add up.

  std::mutex mutex_;  // Guards the next two.
  std::deque<Call> calls_;
  bool has_round_ = false;
};

}  // namespace lemark
