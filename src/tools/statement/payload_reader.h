#pragma once

#include <deque>
#include <future>

#include "client/client.h"

namespace lemark {

// Reads the verified payloads of a list of transfers in order, several at a time.
class PayloadReader {
 public:
  // `client` must outlive the reader.
  PayloadReader(Client& client, std::deque<LogIndex> indexes)
      : client_(client), unrequested_indexes_(std::move(indexes)) {}

  // Call it at most once per index. Returns nothing if the payload is in a lost range, and throws the Error
  // of any other failed read.
  std::optional<std::string> read_next_payload();

 private:
  Client& client_;
  std::deque<LogIndex> unrequested_indexes_;
  std::deque<std::future<Result<SignedTransfer>>> reads_;
};

}  // namespace lemark
