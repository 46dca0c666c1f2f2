#include "tools/statement/payload_reader.h"

#include "api/lost_entries.h"

namespace lemark {
namespace {

constexpr size_t max_concurrent_read_count = 32;

}  // namespace

std::optional<std::string> PayloadReader::read_next_payload() {
  for (; !unrequested_indexes_.empty() && reads_.size() < max_concurrent_read_count;
       unrequested_indexes_.pop_front()) {
    const auto promise = std::make_shared<std::promise<Result<SignedTransfer>>>();
    reads_.push_back(promise->get_future());
    client_.get_signed_transfer_async(unrequested_indexes_.front(), [promise](Result<SignedTransfer> result) {
      promise->set_value(std::move(result));
    });
  }
  const Result<SignedTransfer> result = reads_.front().get();
  reads_.pop_front();
  if (const auto* error = std::get_if<Error>(&result)) {
    if (is_lost_entries_error(*error)) return std::nullopt;
    throw *error;
  }
  return std::string(to_string_view(std::get<SignedTransfer>(result).payload));
}

}  // namespace lemark
