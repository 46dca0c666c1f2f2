#include "operations/request.h"

#include "common/error.h"
#include "common/text.h"

namespace lemark {

void validate_text_field(std::string_view field_name, std::string_view text, size_t max_bytes) {
  if (text.empty() || text.size() > max_bytes || !is_printable_ascii(text)) {
    throw_error(ErrorCode::invalid_argument, "{} {} must have 1 to {} printable ASCII characters", field_name,
                quote_text(text), max_bytes);
  }
}

void validate_account_request(const Transfer& request) {
  if (!request.creditor_account.empty() || request.amount_minor != 0) {
    throw_error(ErrorCode::invalid_argument,
                "operation {} requires an empty creditor_account and amount_minor 0",
                static_cast<unsigned>(request.operation));
  }
}

void validate_payload_size(const Transfer& request, size_t expected_bytes) {
  if (request.payload.size() != expected_bytes) {
    throw_error(ErrorCode::invalid_argument, "the payload of operation {} has {} bytes, expected {}",
                static_cast<unsigned>(request.operation), request.payload.size(), expected_bytes);
  }
}

}  // namespace lemark
