#pragma once

#include <absl/container/flat_hash_set.h>

#include <filesystem>
#include <mutex>
#include <span>

#include "tools/payments/instruction.h"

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
    Run();

   private:
    friend class SentMessages;
    int64_t id_ = 0;
    // Two transactions of a message can have equal identifiers. Each record matches only one of them.
    absl::flat_hash_set<size_t> matched_reference_hashes_;
  };

  // If `get_state_directory` throws, or its result is not writable, prints a warning and keeps the records
  // only while the process runs.
  SentMessages(const std::function<std::filesystem::path()>& get_state_directory,
               const Configuration& genesis);

  // Records `instructions`, and sets the earlier_reference of those that another run has recorded under
  // another reference. Call it before sending them.
  void record_instructions(Run& run, std::span<PaymentInstruction> instructions);

 private:
  void open_database(const std::string& path);
  void index_chunks(const Run& run, int64_t message_key);
  void record_message(Run& run, std::span<PaymentInstruction> instructions);

  std::mutex mutex_;
  std::shared_ptr<sqlite3> database_;
};

}  // namespace lemark
