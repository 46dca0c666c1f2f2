#include "tools/submit/file_approval.h"

#include "client/key_commands.h"
#include "common/text.h"

namespace lemark {

FileApproval::FileApproval(Client& client, const std::string& token)
    : list_(client.get_context().get_configuration()->origin, client.get_name()) {
  if (!token.empty()) {
    token_ = parse_approval_token(token);
  } else if (const std::optional<ListedKey> key = find_own_key(client)) {
    grant_ = key->certificate.grant;
  }
}

void FileApproval::add_transfer(const TransferRequest& transfer) {
  if (token_) return list_.add_request(transfer);
  if (grant_ && grant_->needs_approval(transfer.operation, transfer.currency, transfer.amount_minor)) {
    throw_error(
        ErrorCode::invalid_argument,
        "transfer {} exceeds the approval threshold of key {}; pass the token of `lemark approve file` "
        "as --approval",
        quote_text(transfer.reference), quote_text(grant_->name));
  }
}

void FileApproval::finish_file() {
  if (token_) list_.accept_token(*token_);
}

void FileApproval::attach_approval(size_t offset, TransferRequest& transfer) const {
  if (token_) transfer.condition.approval = list_.build_approval(offset);
}

}  // namespace lemark
