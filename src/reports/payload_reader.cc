#include "reports/payload_reader.h"

#include "client/feed_payload.h"

namespace lemark {

PayloadReader::PayloadReader(Client& client, const std::string& account, const std::string& currency,
                             LogIndex last_index)
    : client_(client),
      query_{.member = std::string(get_account_owner(account)), .account = account, .currency = currency} {
  query_.is_settled_only = true;
  query_.includes_payloads = true;
  query_.last_index = last_index;
}

std::string PayloadReader::read_payload(LogIndex index) {
  if (!find_offset(index)) {
    query_.cursor = CursorCodec(*client_.get_context().get_configurations()).encode_index(index - 1);
    page_ = client_.read_transfers(query_);
  }
  const std::optional<size_t> offset = find_offset(index);
  if (const auto payload = offset ? find_payload(page_, *offset) : std::nullopt)
    return std::string(to_string_view(*payload));
  // For a lost payload, this throws the replicas' error.
  return std::string(to_string_view(client_.get_signed_transfer(index).payload));
}

std::optional<size_t> PayloadReader::find_offset(LogIndex index) const {
  const auto receipt = std::ranges::lower_bound(page_.receipts, index, {}, &Receipt::get_index);
  if (receipt == page_.receipts.end() || receipt->get_index() != index) return std::nullopt;
  return receipt - page_.receipts.begin();
}

}  // namespace lemark
