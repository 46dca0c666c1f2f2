#include "client/reference_hold.h"

#include "api/reference.h"
#include "client/deadline_callback.h"
#include "client/errors.h"
#include "client/submitter.h"
#include "common/text.h"

namespace lemark {

std::string format_list_reference(std::string_view list) {
  const Digest digest = compute_sha256({to_byte_view(list)});
  return std::string(reference_list_prefix) + to_hex(std::span(digest).first<16>());
}

TransferRequest create_hold_request(std::string_view member, const TransferRequest& transfer) {
  const std::string list = normalize_reference(transfer.reference) + "\n";
  return {.operation = Operation::open_account,
          .reference = format_list_reference(list),
          // A postdated hold would not execute before its created_at.
          .created_at = std::min(transfer.created_at, get_current_timestamp()),
          .debtor_account = std::string(member),
          .currency = transfer.currency,
          .payload = list,
          .condition = {.is_checked = true}};
}

Callback<TransferAnswer> answer_after_hold(Connections& connections, Submitter& submitter,
                                           TransferRequest request, TimePoint deadline,
                                           Callback<TransferAnswer> callback) {
  return [&connections, &submitter, request = std::move(request), deadline,
          callback = std::move(callback)](Result<TransferAnswer> result) {
    auto handle_hold = [result = std::move(result), callback](const Result<TransferAnswer>& hold) {
      const auto* error = std::get_if<Error>(&hold);
      error != nullptr ? callback(mark_outcome_unknown(*error)) : callback(result);
    };
    submitter.submit_transfer(request.get_view(), request.condition,
                              create_deadline_callback(connections, deadline, std::move(handle_hold)),
                              deadline);
  };
}

}  // namespace lemark
