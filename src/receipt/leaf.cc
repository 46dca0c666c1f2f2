#include "receipt/leaf.h"

#include "common/codec.h"
#include "common/text.h"
#include "operations/operation_table.h"

namespace lemark {
namespace {

constexpr std::string_view leaf_tag = "lemark/leaf/v1";
// Bounds a transfer's leaf, since each of its five strings has at most 256 bytes.
constexpr size_t max_transfer_leaf_bytes = 1536;

}  // namespace

EntryKind get_entry_kind(const TransferBody& body) {
  return get_operation_definition(body.fields.operation).is_command || body.result.outcome == Outcome::queued
             ? EntryKind::event
             : EntryKind::transfer;
}

void append_leaf(const Leaf& leaf, Bytes& output) {
  const auto* transfer_body = std::get_if<TransferBody>(&leaf.body);
  LEMARK_CHECK((transfer_body != nullptr) == has_transfer_body(leaf.kind),
               "body does not match entry kind {}", static_cast<unsigned>(leaf.kind));
  FixedBuffer<max_transfer_leaf_bytes> buffer;
  BasicByteWriter writer(buffer);
  writer.write_fields(leaf_tag, leaf.kind, leaf.id, leaf.ledger_time);
  if (transfer_body != nullptr) writer.write_fields(*transfer_body);
  ByteWriter(output).write_raw(buffer.get_view());
  if (transfer_body == nullptr) ByteWriter(output).write_fields(std::get<ByteView>(leaf.body));
}

Leaf parse_leaf(ByteView encoded) {
  ByteReader reader(encoded);
  if (const auto tag = reader.read_value<std::string_view>(); tag != leaf_tag) {
    throw_error(ErrorCode::invalid_argument, "leaf tag is {}, expected {}", quote_text(tag), leaf_tag);
  }
  Leaf leaf;
  reader.read_fields(leaf.kind, leaf.id, leaf.ledger_time);
  if (leaf.kind > EntryKind::event) {
    throw_error(ErrorCode::invalid_argument, "unknown entry kind {}", static_cast<unsigned>(leaf.kind));
  }
  if (has_transfer_body(leaf.kind)) {
    auto& body = leaf.body.emplace<TransferBody>();
    reader.read_fields(body);
    get_reason_code(body.result.outcome);  // Throws for an unknown value.
    if (leaf.kind != get_entry_kind(body) ||
        (body.result.outcome == Outcome::queued && body.fields.operation != Operation::transfer)) {
      throw_error(ErrorCode::invalid_argument, "entry kind {} cannot have operation {} with outcome {}",
                  static_cast<unsigned>(leaf.kind), static_cast<unsigned>(body.fields.operation),
                  static_cast<unsigned>(body.result.outcome));
    }
  } else {
    leaf.body = reader.read_value<ByteView>();
  }
  reader.expect_end();
  return leaf;
}

Bytes encode_genesis_leaf(const Digest& genesis_digest) {
  Bytes leaf;
  append_leaf({.kind = EntryKind::genesis, .body = ByteView(genesis_digest)}, leaf);
  return leaf;
}

std::string format_transaction_id(EntryId id) { return fmt::format("{}.{}", id.term, id.index); }

EntryId parse_transaction_id(std::string_view text) {
  const size_t point_offset = text.find('.');
  if (point_offset == std::string_view::npos) {
    throw_error(ErrorCode::invalid_argument, "transaction ID {} is not term.index, such as 2.1045",
                quote_text(text));
  }
  return {Term(parse_decimal("transaction ID term", text.substr(0, point_offset))),
          parse_decimal("transaction ID index", text.substr(point_offset + 1))};
}

}  // namespace lemark
