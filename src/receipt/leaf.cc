#include "receipt/leaf.h"

#include "common/codec.h"
#include "common/text.h"

namespace lemark {
namespace {

constexpr std::string_view leaf_tag = "lemark/leaf/v1";
// Bounds a transfer's leaf, since each of its five strings has at most 256 bytes.
constexpr size_t max_transfer_leaf_bytes = 1536;

struct OutcomeText {
  std::string_view reason_code;
  std::string_view description;
};

// Indexed by Outcome.
constexpr std::array<OutcomeText, static_cast<size_t>(max_outcome) + 1> outcome_texts = {{
    {"", "settled"},
    {"AM01", "zero amount"},
    {"AM03", "currency not allowed"},
    {"AM04", "insufficient funds"},
    {"AM05", "duplicate reference"},
    {"AM12", "invalid amount"},
    {"AC01", "unknown account"},
    {"AC06", "blocked account"},
    {"AG01", "transaction forbidden"},
    {"AG03", "account limit reached"},
    {"AB03", "deadline passed"},
}};

const OutcomeText& get_outcome_text(Outcome outcome) {
  const auto index = static_cast<size_t>(outcome);
  if (index >= outcome_texts.size()) throw_error(ErrorCode::invalid_argument, "unknown outcome {}", index);
  return outcome_texts[index];
}

}  // namespace

std::string_view get_reason_code(Outcome outcome) { return get_outcome_text(outcome).reason_code; }

std::string_view describe_outcome(Outcome outcome) { return get_outcome_text(outcome).description; }

void append_leaf(const Leaf& leaf, Bytes& output) {
  const auto* transfer_body = std::get_if<TransferBody>(&leaf.body);
  LEMARK_CHECK((transfer_body != nullptr) == (leaf.kind == EntryKind::transfer),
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
  if (leaf.kind > EntryKind::key_import) {
    throw_error(ErrorCode::invalid_argument, "unknown entry kind {}", static_cast<unsigned>(leaf.kind));
  }
  if (leaf.kind == EntryKind::transfer) {
    auto& body = leaf.body.emplace<TransferBody>();
    reader.read_fields(body);
    if (body.fields.operation < Operation::transfer || body.fields.operation > Operation::close_statement) {
      throw_error(ErrorCode::invalid_argument, "unknown operation {}",
                  static_cast<unsigned>(body.fields.operation));
    }
    get_outcome_text(body.result.outcome);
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
