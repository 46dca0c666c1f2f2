#pragma once

#include "tools/common/feed_reader.h"

namespace lemark {

// Reads an account's entries, and continues after a lost range. The account's sequence numbers show the
// caller whether that range had a settled transfer.
class AccountFeed {
 public:
  // `client` must outlive the feed, which starts after `previous_index`.
  AccountFeed(Client& client, const std::string& account, const std::string& currency,
              LogIndex previous_index, bool is_settled_only = false);

  TransferPage read_page();
  // The error of the last lost range that the feed has passed.
  const std::optional<Error>& get_loss() const { return loss_; }

 private:
  void start_after(LogIndex index);

  Client& client_;
  WatchQuery query_;
  LogIndex scanned_index_ = 0;
  std::unique_ptr<FeedReader> reader_;
  std::optional<Error> loss_;
};

}  // namespace lemark
