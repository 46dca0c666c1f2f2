#include "history/leaf_block.h"

#include "common/varint.h"
#include "history/manifest.h"

namespace lemark {
namespace {

constexpr uint8_t block_version = 1;
constexpr size_t block_leaf_count = size_t{1} << block_level;
constexpr size_t max_transfer_string_bytes = UINT8_MAX;

// Bounds the differences of a leaf apart from a control body: five strings, two digests and the varints.
constexpr size_t max_difference_bytes = 1536;

// Writes into a buffer that is known to be large enough.
struct UncheckedOutput {
  void append_varint(uint64_t value) {
    for (; value >= 0x80; value >>= 7) *next++ = static_cast<uint8_t>(value | 0x80);
    *next++ = static_cast<uint8_t>(value);
  }
  void append_bytes(ByteView bytes) { next = std::copy_n(bytes.data(), bytes.size(), next); }

  uint8_t* next;
};

// Each write_difference appends nothing and returns false if the values are equal.
template <typename Value>
concept IntegerField = ScalarField<Value> || std::same_as<Value, Term>;

template <IntegerField Value>
bool write_difference(Value& previous, Value value, UncheckedOutput& output) {
  if (value == previous) return false;
  const uint64_t difference =
      static_cast<uint64_t>(value) - static_cast<uint64_t>(std::exchange(previous, value));
  output.append_varint(encode_zigzag(static_cast<int64_t>(difference)));
  return true;
}

bool write_difference(Digest& previous, const Digest& value, UncheckedOutput& output) {
  if (value == previous) return false;
  output.append_bytes(previous = value);
  return true;
}

size_t get_common_prefix_size(std::string_view left, std::string_view right) {
  const size_t size = std::min(left.size(), right.size());
  uint64_t left_word = 0;
  uint64_t right_word = 0;
  if (size < sizeof left_word) return std::ranges::mismatch(left, right).in1 - left.begin();
  for (size_t begin = 0; begin < size; begin += sizeof left_word) {
    const size_t offset = std::min(begin, size - sizeof left_word);
    std::memcpy(&left_word, &left[offset], sizeof left_word);
    std::memcpy(&right_word, &right[offset], sizeof right_word);
    if (left_word != right_word) return offset + std::countr_zero(left_word ^ right_word) / 8;
  }
  return size;
}

bool write_difference(std::string& previous, std::string_view value, UncheckedOutput& output) {
  const size_t prefix_size = get_common_prefix_size(value, previous);
  if (prefix_size == value.size() && prefix_size == previous.size()) return false;
  output.append_varint(prefix_size);
  output.append_varint(value.size() - prefix_size);
  output.append_bytes(to_byte_view(value.substr(prefix_size)));
  previous = value;
  return true;
}

template <IntegerField Value>
void read_difference(ByteReader& reader, Value& value) {
  value = static_cast<Value>(static_cast<uint64_t>(value) + decode_zigzag(read_varint(reader)));
}

void read_difference(ByteReader& reader, Digest& value) { reader.read_fields(value); }

void read_difference(ByteReader& reader, std::string& value) {
  value.resize(std::min<uint64_t>(read_varint(reader), value.size()));
  value += to_string_view(reader.read_raw(read_varint(reader)));
}

TransferBody get_transfer_body(const LeafFields& fields) {
  const size_t max_size =
      std::max({fields.member.size(), fields.reference.size(), fields.debtor_account.size(),
                fields.creditor_account.size(), fields.currency.size()});
  if (max_size > max_transfer_string_bytes) {
    throw_error(ErrorCode::invalid_argument, "leaf {} has a string of {} bytes", fields.index, max_size);
  }
  return {{.member = fields.member,
           .operation = fields.operation,
           .reference = fields.reference,
           .created_at = fields.created_at,
           .debtor_account = fields.debtor_account,
           .creditor_account = fields.creditor_account,
           .amount_minor = fields.amount_minor,
           .currency = fields.currency,
           .payload_digest = fields.payload_digest},
          fields.signature_commitment,
          {fields.outcome, fields.debtor_sequence, fields.creditor_sequence, fields.detail}};
}

}  // namespace

void LeafBlockWriter::reset_block() {
  previous_ = {};
  block_.assign(1, block_version);
}

void LeafBlockWriter::append_leaf(const Leaf& leaf) {
  const auto* transfer = std::get_if<TransferBody>(&leaf.body);
  const TransferBody& body = transfer != nullptr ? *transfer : get_transfer_body(previous_);
  const std::string_view control_body =
      transfer != nullptr ? previous_.control_body : to_string_view(std::get<ByteView>(leaf.body));
  const TransferFields& fields = body.fields;
  const ExecutionResult& result = body.result;
  ++previous_.index;
  differences_.resize(max_difference_bytes + control_body.size());
  UncheckedOutput output{differences_.data()};
  uint64_t mask = 0;
  const auto write_differences = [&](const auto&... values) {
    std::apply(
        [&](auto&... previous) {
          unsigned bit = 0;
          ((mask |= uint64_t{write_difference(previous, values, output)} << bit++), ...);
        },
        LeafFields::tie_fields(previous_));
  };
  write_differences(fields.reference, fields.created_at, fields.debtor_account, fields.creditor_account,
                    fields.amount_minor, fields.payload_digest, result.debtor_sequence,
                    result.creditor_sequence, fields.currency, body.signature_commitment, fields.member,
                    leaf.ledger_time, leaf.kind, result.outcome, fields.operation, result.detail,
                    leaf.id.term, leaf.id.index, control_body);
  append_varint(mask, block_);
  ByteWriter(block_).write_raw(ByteView(differences_.data(), output.next));
}

LeafList decode_leaf_block(ByteView block) {
  ByteReader reader(block);
  if (const auto version = reader.read_value<uint8_t>(); version != block_version) {
    throw_error(ErrorCode::invalid_argument, "leaf block version is {}, expected {}", version, block_version);
  }
  LeafList leaves;
  leaves.reserve(block_leaf_count, block_leaf_count * typical_leaf_bytes);
  LeafFields fields;
  while (!reader.get_remaining().empty() && leaves.size() < block_leaf_count) {
    ++fields.index;
    const uint64_t mask = read_varint(reader);
    std::apply(
        [&](auto&... values) {
          unsigned bit = 0;
          (((mask >> bit++) % 2 == 1 ? read_difference(reader, values) : void()), ...);
        },
        LeafFields::tie_fields(fields));
    Leaf leaf{
        fields.kind, {fields.term, fields.index}, fields.ledger_time, to_byte_view(fields.control_body)};
    if (has_transfer_body(fields.kind)) leaf.body = get_transfer_body(fields);
    leaves.append(leaf);
  }
  reader.expect_end();
  return leaves;
}

}  // namespace lemark
