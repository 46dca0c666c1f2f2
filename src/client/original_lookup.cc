#include "client/original_lookup.h"

#include "api/lost_entries.h"

namespace lemark {

void read_original(Reader& reader, ReferenceKey key, TimePoint deadline, Callback<TransferAnswer> callback) {
  const Reader::StatusOptions options{.wait_while_pending = true, .deadline = deadline};
  StatusQuery query{.key = ReferenceKey{key.member, key.reference}, .include_receipt = true};
  auto handle_latest_use = [&reader, key = std::move(key), options,
                            callback = std::move(callback)](Result<TransferAnswer> latest_use) {
    const auto* error = std::get_if<Error>(&latest_use);
    if (error == nullptr || !is_lost_entries_error(*error) || !key.created_at)
      return callback(std::move(latest_use));
    reader.read_status({.key = key, .include_receipt = true}, options,
                       [loss = *error, callback](Result<TransferAnswer> dated_use) {
                         const auto* answer = std::get_if<TransferAnswer>(&dated_use);
                         if (answer != nullptr && !answer->receipt) return callback(loss);
                         callback(std::move(dated_use));
                       });
  };
  reader.read_status(std::move(query), options, std::move(handle_latest_use));
}

}  // namespace lemark
