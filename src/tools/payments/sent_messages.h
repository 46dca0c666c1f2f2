#pragma once

#include <filesystem>
#include <mutex>
#include <span>

#include "tools/payments/reference_claims.h"

struct sqlite3;

namespace lemark {

// Records under which reference this host has sent each ISO 20022 transaction, by its MsgId, its identifiers
// and its money. The ledger knows only the reference, so it cannot recognise a message with another UETR.
//
// Threads and processes can share it. Methods throw Error(io_failure).
class SentMessages {
 public:
  // The state of one submission of one file.
  class Run {
   public:
    explicit Run(ReferenceClaims& claims);

   private:
    friend class SentMessages;
    int64_t id_ = 0;
    ReferenceClaims& claims_;
  };

  // If `get_state_directory` throws, or its result is not writable, prints a warning and keeps the records
  // only while the process runs.
  SentMessages(const std::function<std::filesystem::path()>& get_state_directory,
               const Configuration& genesis);

  // Records `instructions`, and sets the earlier_reference of those that another run has recorded under
  // another reference. Call it before sending them.
  void record_instructions(Run& run, std::span<PaymentInstruction> instructions);
  // If `answer` is the replay of an original under another reference, the instruction's own reference names
  // that original from now on, in any message. Call it before reporting the answer.
  void record_answer(const PaymentInstruction& instruction, const InstructionAnswer& answer);

 private:
  void open_database(const std::string& path);
  void index_chunks(const Run& run, int64_t message_key);
  void record_message(Run& run, std::span<PaymentInstruction> instructions);

  std::mutex mutex_;
  std::shared_ptr<sqlite3> database_;
};

}  // namespace lemark
