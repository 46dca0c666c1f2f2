#pragma once

#include <deque>
#include <mutex>

#include "client/client.h"

namespace lemark {

// Reads payloads with a bounded concurrency, since each is a call of its own that reads a whole frame.
// Thread-safe.
class PayloadReadQueue : public std::enable_shared_from_this<PayloadReadQueue> {
 public:
  explicit PayloadReadQueue(Client& client) : client_(client) {}

  // An error also fails the waiting reads, so that their timeouts do not add up.
  void read_payload(LogIndex index, Callback<SignedTransfer> callback);

 private:
  struct Read {
    LogIndex index = 0;
    Callback<SignedTransfer> callback;
  };

  void start_read(Read read);
  void finish_read(const Error* error);

  Client& client_;
  std::mutex mutex_;
  std::deque<Read> waiting_reads_;
  size_t running_read_count_ = 0;
};

}  // namespace lemark
