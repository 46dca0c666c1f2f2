#pragma once

#include "client/approval_list.h"

namespace lemark {

// The approval of one payment file. A rejection uses its reference up, so a file that needs an approval and
// has none, or has that of another file, is refused before anything is sent.
class FileApproval {
 public:
  // `token` may be empty.
  FileApproval(Client& client, const std::string& token);

  // Call these in this order, with the file's transfers in theirs. The first two throw
  // Error(invalid_argument).
  void add_transfer(const TransferRequest& transfer);
  void finish_file();
  void attach_approval(size_t offset, TransferRequest& transfer) const;

 private:
  std::optional<ApprovalToken> token_;
  std::optional<KeyGrant> grant_;  // Of the client's key, if that is delegated.
  ApprovalList list_;
};

}  // namespace lemark
