#pragma once

#include "client/client.h"

namespace lemark {

// Reads the verified payloads of an account's settled transfers. A call per payload would take several times
// as long, so it reads a page of the feed at a time (journal/gateway-reports.md).
class PayloadReader {
 public:
  // `client` must outlive the reader, which reads no entry after `last_index`.
  PayloadReader(Client& client, const std::string& account, const std::string& currency, LogIndex last_index);

  // It is fast for ascending indexes. Throws the Error of a failed read.
  std::string read_payload(LogIndex index);

 private:
  std::optional<size_t> find_offset(LogIndex index) const;

  Client& client_;
  WatchQuery query_;
  TransferPage page_;
};

}  // namespace lemark
