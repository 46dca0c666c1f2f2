#pragma once

// The binary encoding of every Lemark format:
//   integer, enum        fixed width, little-endian
//   bool                 one byte, 0 or 1
//   std::array<byte, N>  N bytes
//   other std::array     the elements
//   string, string_view  u8 length, then the bytes
//   Bytes, ByteView      u32 length, then the bytes (also SharedBytes)
//   std::vector          u32 count, then the elements
//   std::optional        bool, then the value if present
//   std::variant         u8 alternative index, then the value
//   struct               the members that its static tie_fields(self) lists, in that order,
//                        or what its write_to(writer) writes and its read_from(reader) reads

#include <algorithm>
#include <bit>
#include <cstring>
#include <optional>
#include <tuple>
#include <type_traits>
#include <variant>

#include "common/bytes.h"
#include "common/error.h"

namespace lemark {

static_assert(std::endian::native == std::endian::little);

template <typename Value>
concept ScalarField = std::is_integral_v<Value> || std::is_enum_v<Value>;
template <typename Value>
concept RecordField = requires(Value& value) {
  Value::tie_fields(value);
};

class ByteReader;
template <typename Value>
concept CustomField = requires(Value& value, ByteReader& reader) {
  value.read_from(reader);
};

// An output on the stack, for an encoding whose size has a known bound.
template <size_t Capacity>
class FixedBuffer {
 public:
  [[gnu::always_inline]] void append_bytes(ByteView bytes) {
    if (bytes.size() > Capacity - size_) abort_on_overflow();
    std::copy_n(bytes.data(), bytes.size(), bytes_.data() + size_);
    size_ += bytes.size();
  }
  ByteView get_view() const { return {bytes_.data(), size_}; }

 private:
  // Without the message, append_bytes is inlined, and a field of constant size is one store.
  [[noreturn, gnu::cold, gnu::noinline]] static void abort_on_overflow() {
    abort_on_failed_check("size <= Capacity", __FILE__, __LINE__,
                          fmt::format("encoding exceeds capacity {}", Capacity));
  }

  size_t size_ = 0;
  std::array<uint8_t, Capacity> bytes_;
};

// Appends encoded values to `output`, a Bytes or FixedBuffer that must outlive the writer.
template <typename Output>
class BasicByteWriter {
 public:
  explicit BasicByteWriter(Output& output) : output_(output) {}

  [[gnu::always_inline]] void write_raw(ByteView bytes) {
    if constexpr (std::is_same_v<Output, Bytes>) {
      output_.insert(output_.end(), bytes.begin(), bytes.end());
    } else {
      output_.append_bytes(bytes);
    }
  }

  template <typename... Values>
  void write_fields(const Values&... values) {
    (write_field(values), ...);
  }

 private:
  template <ScalarField Value>
  void write_field(Value value) {
    write_raw({reinterpret_cast<const uint8_t*>(&value), sizeof value});
  }
  template <size_t Size>
  void write_field(const std::array<uint8_t, Size>& bytes) {
    write_raw(bytes);
  }
  template <typename Element, size_t Size>
  void write_field(const std::array<Element, Size>& elements) {
    for (const Element& element : elements) write_field(element);
  }
  void write_field(std::string_view text) {
    if (text.size() > UINT8_MAX) {
      throw_error(ErrorCode::invalid_argument, "string length {} exceeds 255 bytes", text.size());
    }
    write_field(static_cast<uint8_t>(text.size()));
    write_raw(to_byte_view(text));
  }
  void write_field(const std::string& text) { write_field(std::string_view(text)); }
  void write_field(ByteView bytes) {
    write_field(static_cast<uint32_t>(bytes.size()));
    write_raw(bytes);
  }
  void write_field(const Bytes& bytes) { write_field(ByteView(bytes)); }
  void write_field(const SharedBytes& bytes) { write_field(bytes.get_view()); }
  template <typename Element>
  void write_field(const std::vector<Element>& elements) {
    write_field(static_cast<uint32_t>(elements.size()));
    for (const Element& element : elements) write_field(element);
  }
  template <typename Value>
  void write_field(const std::optional<Value>& value) {
    write_field(value.has_value());
    if (value) write_field(*value);
  }
  template <typename... Alternatives>
  void write_field(const std::variant<Alternatives...>& value) {
    write_field(static_cast<uint8_t>(value.index()));
    std::visit([this](const auto& alternative) { this->write_field(alternative); }, value);
  }
  template <RecordField Value>
  void write_field(const Value& value) {
    std::apply([this](const auto&... fields) { this->write_fields(fields...); }, Value::tie_fields(value));
  }
  template <CustomField Value>
  void write_field(const Value& value) {
    value.write_to(*this);
  }

  Output& output_;
};
using ByteWriter = BasicByteWriter<Bytes>;

// Decodes untrusted input. Every method throws Error(invalid_argument) on malformed data.
// Decoded views point into the input. The caller checks the range of decoded enums.
class ByteReader {
 public:
  explicit ByteReader(ByteView input) : remaining_(input) {}
  // Decoded SharedBytes fields share the buffer of `input` instead of copying.
  explicit ByteReader(const SharedBytes& input) : remaining_(input.get_view()), owner_(&input) {}

  ByteView read_raw(size_t size) {
    if (size > remaining_.size()) throw_truncation_error(size, remaining_.size());
    const ByteView bytes = remaining_.first(size);
    remaining_ = remaining_.subspan(size);
    return bytes;
  }
  template <typename... Values>
  void read_fields(Values&... values) {
    (read_field(values), ...);
  }
  template <typename Value>
  Value read_value() {
    Value value{};
    read_field(value);
    return value;
  }
  ByteView get_remaining() const { return remaining_; }
  void expect_end() const {
    if (!remaining_.empty()) throw_error(ErrorCode::invalid_argument, "{} trailing bytes", remaining_.size());
  }

 private:
  // Without the message, read_raw is inlined.
  [[noreturn, gnu::cold, gnu::noinline]] static void throw_truncation_error(size_t expected_size,
                                                                            size_t actual_size) {
    throw_error(ErrorCode::invalid_argument, "truncated input: expected {} bytes, found {}", expected_size,
                actual_size);
  }
  template <ScalarField Value>
  void read_field(Value& value) {
    std::memcpy(&value, read_raw(sizeof value).data(), sizeof value);
  }
  void read_field(bool& value) {
    const auto byte = read_value<uint8_t>();
    if (byte > 1) throw_error(ErrorCode::invalid_argument, "boolean byte is {}, expected 0 or 1", byte);
    value = byte == 1;
  }
  template <size_t Size>
  void read_field(std::array<uint8_t, Size>& bytes) {
    std::memcpy(bytes.data(), read_raw(Size).data(), Size);
  }
  template <typename Element, size_t Size>
  void read_field(std::array<Element, Size>& elements) {
    for (Element& element : elements) read_field(element);
  }
  void read_field(std::string_view& text) { text = to_string_view(read_raw(read_value<uint8_t>())); }
  void read_field(std::string& text) { text = read_value<std::string_view>(); }
  void read_field(ByteView& bytes) { bytes = read_raw(read_value<uint32_t>()); }
  void read_field(Bytes& bytes) { bytes = to_bytes(read_value<ByteView>()); }
  void read_field(SharedBytes& bytes) {
    const auto view = read_value<ByteView>();
    bytes = owner_ != nullptr ? owner_->share_slice(view) : SharedBytes(to_bytes(view));
  }
  // The vector grows only as elements decode, so a forged count allocates nothing.
  template <typename Element>
  void read_field(std::vector<Element>& elements) {
    elements.clear();
    for (auto count = read_value<uint32_t>(); count > 0; --count) read_field(elements.emplace_back());
  }
  template <typename Value>
  void read_field(std::optional<Value>& value) {
    value.reset();
    if (read_value<bool>()) value = read_value<Value>();
  }
  template <typename... Alternatives>
  void read_field(std::variant<Alternatives...>& value) {
    const auto selected_index = read_value<uint8_t>();
    size_t index = 0;
    if (!((index++ == selected_index && (value = read_value<Alternatives>(), true)) || ...)) {
      throw_error(ErrorCode::invalid_argument, "unknown type tag {}", selected_index);
    }
  }
  template <RecordField Value>
  void read_field(Value& value) {
    std::apply([this](auto&... fields) { this->read_fields(fields...); }, Value::tie_fields(value));
  }
  template <CustomField Value>
  void read_field(Value& value) {
    value.read_from(*this);
  }

  ByteView remaining_;
  const SharedBytes* owner_ = nullptr;
};

template <typename... Values>
Bytes encode_fields(const Values&... values) {
  Bytes output;
  ByteWriter(output).write_fields(values...);
  return output;
}

// Decodes all of `input` (a ByteView, Bytes or SharedBytes) as one Value.
template <typename Value, typename Input>
Value decode_value(const Input& input) {
  ByteReader reader(input);
  auto value = reader.read_value<Value>();
  reader.expect_end();
  return value;
}

}  // namespace lemark
