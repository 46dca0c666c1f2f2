#include "server/request_parsing.h"

#include <utility>

#include "common/codec.h"
#include "rpc/conversions.h"

namespace lemark {
namespace {

// Besides further_requests and reference_checks. It leaves room for the fields of later versions.
constexpr size_t max_submit_field_count = 32;
constexpr size_t max_varint_bytes = 10;

enum WireType : uint8_t { varint = 0, fixed64 = 1, length_delimited = 2, fixed32 = 5 };

struct Field {
  uint64_t number = 0;
  ByteView encoded;
  ByteView content;  // Without the tag and the length.
};

// Removes the first field from `message`.
Field take_field(ByteView& message) {
  google::protobuf::io::CodedInputStream input(message.data(), static_cast<int>(message.size()));
  const uint32_t tag = input.ReadTag();
  const uint32_t wire_type = tag & 7U;
  uint64_t value = wire_type == fixed64 ? 8 : 4;
  const bool is_valid =
      wire_type == fixed64 || wire_type == fixed32 ||
      ((wire_type == varint || wire_type == length_delimited) && input.ReadVarint64(&value));
  const auto offset = static_cast<size_t>(input.CurrentPosition());
  const uint64_t size = wire_type == varint ? 0 : value;
  if (tag == 0 || !is_valid || size > message.size() - offset) {
    throw_error(ErrorCode::invalid_argument, "the message has a malformed field with the tag {}", tag);
  }
  const Field field{tag >> 3U, message.first(offset + size), message.subspan(offset, size)};
  message = message.subspan(field.encoded.size());
  return field;
}

// Created before any thread starts, because ThreadSanitizer cannot see the library's own synchronization.
[[maybe_unused]] const auto& empty_field_set = google::protobuf::UnknownFieldSet::default_instance();

void merge_fields(ByteView fields, v1::SubmitRequest& request) {
  if (fields.empty()) return;
  google::protobuf::io::CodedInputStream input(fields.data(), static_cast<int>(fields.size()));
  if (!request.MergeFromCodedStream(&input))
    throw_error(ErrorCode::invalid_argument, "the message is not a SubmitRequest");
  // The call visits every field by reflection.
  static const auto* const reflection = v1::SubmitRequest::GetReflection();
  if (!reflection->GetUnknownFields(request).empty()) request.DiscardUnknownFields();
}

// The list may be packed, in several parts, or have a field per element.
void merge_reference_checks(const Field& field, v1::SubmitRequest& request) {
  const bool is_short = field.content.size() <= max_batch_transfer_count * max_varint_bytes;
  if (is_short) merge_fields(field.encoded, request);
  if (!is_short || std::cmp_greater(request.reference_checks_size(), max_batch_transfer_count)) {
    throw_error(ErrorCode::invalid_argument, "reference_checks has more than {} elements",
                max_batch_transfer_count);
  }
}

// Stores up to `max_further_count` encoded further requests in `further_requests`. A waiting request is
// charged for its batch and a constant, so it keeps nothing else that is large.
ParsedSubmitRequest parse_submit_request(ByteView message, size_t max_further_count,
                                         std::vector<ByteView>& further_requests) {
  ParsedSubmitRequest parsed;
  bool has_batch = false;
  // Consecutive fields that need no check of their content are merged with one call.
  const uint8_t* unmerged_start = message.data();
  for (size_t field_count = 0; !message.empty() && parsed.is_well_formed;) {
    const Field field = take_field(message);
    const bool is_further_request = field.number == v1::SubmitRequest::kFurtherRequestsFieldNumber;
    const bool is_reference_check = field.number == v1::SubmitRequest::kReferenceChecksFieldNumber;
    if (is_further_request || is_reference_check)
      merge_fields({std::exchange(unmerged_start, message.data()), field.encoded.data()}, parsed.request);
    if (is_further_request) {
      parsed.is_well_formed = further_requests.size() < max_further_count;
      if (parsed.is_well_formed) further_requests.push_back(field.content);
      continue;
    }
    const int check_count = parsed.request.reference_checks_size();
    if (is_reference_check) merge_reference_checks(field, parsed.request);
    // A shorter batch would keep the memory of the one that it replaces.
    if (field.number == v1::SubmitRequest::kBatchFieldNumber &&
        std::exchange(has_batch, !field.content.empty()))
      throw_error(ErrorCode::invalid_argument, "the SubmitRequest has several batches");
    if (parsed.request.reference_checks_size() == check_count && ++field_count > max_submit_field_count)
      throw_error(ErrorCode::invalid_argument, "the message is not a SubmitRequest");
  }
  merge_fields({unmerged_start, message.data()}, parsed.request);
  return parsed;
}

// Returns the transfer count.
uint32_t read_batch_header(ByteReader& reader) {
  reader.read_value<uint8_t>();
  reader.read_value<std::string_view>();
  reader.read_value<PublicKey>();
  reader.read_value<Signature>();
  return reader.read_value<uint32_t>();
}

}  // namespace

void require_field_count(ByteView message, size_t max_field_count) {
  for (size_t field_count = 0; !message.empty(); take_field(message)) {
    if (++field_count > max_field_count) {
      throw_error(ErrorCode::invalid_argument, "the message has more than {} fields", max_field_count);
    }
  }
}

std::vector<ParsedSubmitRequest> parse_submit_message(ByteView message) {
  std::vector<ByteView> further_requests;
  std::vector<ParsedSubmitRequest> requests;
  requests.push_back(parse_submit_request(message, max_submit_group_count - 1, further_requests));
  if (!requests.front().is_well_formed) return requests;
  for (const ByteView encoded : further_requests)
    requests.push_back(parse_submit_request(encoded, 0, further_requests));
  return requests;
}

std::optional<Timestamp> peek_created_at(ByteView batch) {
  const Result<Timestamp> result = capture_error([&] {
    ByteReader reader(batch);
    read_batch_header(reader);
    return reader.read_value<Transfer>().created_at;
  });
  const auto* created_at = std::get_if<Timestamp>(&result);
  return created_at != nullptr ? std::optional(*created_at) : std::nullopt;
}

std::optional<BatchPosition> peek_batch_position(ByteView batch) {
  if (batch.empty() || batch.front() != format_version_4) return std::nullopt;
  const auto result = capture_error([&]() -> std::optional<BatchPosition> {
    ByteReader reader(batch);
    const uint32_t transfer_count = read_batch_header(reader);
    if (transfer_count == 0 || transfer_count > max_batch_transfer_count) return std::nullopt;
    for (uint32_t offset = 0; offset < transfer_count; ++offset) reader.read_value<Transfer>();
    reader.read_value<SaltSeed>();
    const auto position = reader.read_value<std::optional<StreamPosition>>();
    return position ? std::optional(BatchPosition{*position, transfer_count}) : std::nullopt;
  });
  const auto* position = std::get_if<std::optional<BatchPosition>>(&result);
  return position != nullptr ? *position : std::nullopt;
}

}  // namespace lemark
