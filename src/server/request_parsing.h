#pragma once

#include <optional>

// Protobuf builds up to 100 bytes of objects from 2 bytes of input, so fields are counted before it runs.

#include "common/bytes.h"
#include "common/types.h"
#include "lemark/v1/ledger.pb.h"
#include "receipt/payment_identity.h"

namespace lemark {

// Throws Error(invalid_argument) if `message` is malformed, or has more than `max_field_count` fields at its
// top level.
void require_field_count(ByteView message, size_t max_field_count);

struct ParsedSubmitRequest {
  v1::SubmitRequest request;  // Without further_requests.
  // False if further_requests was too long or nested.
  bool is_well_formed = true;
};

// Returns the request in `message`, followed by its further requests if it is well-formed. Throws
// Error(invalid_argument) if `message` is not a SubmitRequest.
std::vector<ParsedSubmitRequest> parse_submit_message(ByteView message);

// Returns the created_at of the first transfer of an encoded batch, without validating any other field.
std::optional<Timestamp> peek_created_at(ByteView batch);

struct BatchPosition {
  StreamPosition position;
  uint32_t transfer_count = 0;
};

// Returns nothing if the encoded batch has no position, or is malformed before it. Verifies nothing.
std::optional<BatchPosition> peek_batch_position(ByteView batch);

}  // namespace lemark
