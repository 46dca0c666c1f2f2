#include "snapshot/key_page.h"

#include "common/codec.h"

namespace lemark {
namespace {

using KeyNumber = __uint128_t;

struct KeyPageHeader {
  PermanentKey first_key;
  uint16_t delta_count = 0;
  uint8_t delta_bits = 0;

  static auto tie_fields(auto& self) { return std::tie(self.first_key, self.delta_count, self.delta_bits); }
};
constexpr size_t key_page_header_bytes = 15;
// A delta is accessed as a whole KeyNumber, which must end within the page.
constexpr size_t key_page_capacity_bits = 8 * (key_page_bytes - key_page_header_bytes - sizeof(KeyNumber));

KeyNumber to_key_number(const PermanentKey& key) { return KeyNumber{key.high} << 32 | key.low; }

size_t count_significant_bits(KeyNumber number) {
  const auto high = static_cast<uint64_t>(number >> 64);
  return high != 0 ? 64 + std::bit_width(high) : std::bit_width(static_cast<uint64_t>(number));
}

// Calls `visit_number` with each key until it returns false.
void visit_page_keys(ByteView page, const auto& visit_number) {
  const auto header = ByteReader(page).read_value<KeyPageHeader>();
  const KeyNumber mask = (KeyNumber{1} << header.delta_bits) - 1;
  const size_t end_bit = size_t{header.delta_count} * header.delta_bits;
  LEMARK_CHECK(page.size() == key_page_bytes && end_bit <= key_page_capacity_bits,
               "a key page of {} bytes has {} bits of deltas", page.size(), end_bit);
  KeyNumber number = to_key_number(header.first_key);
  for (size_t bit = 0; visit_number(number) && bit < end_bit; bit += header.delta_bits) {
    KeyNumber word = 0;
    std::memcpy(&word, &page[key_page_header_bytes + bit / 8], sizeof word);
    number += word >> bit % 8 & mask;
  }
}

}  // namespace

size_t append_key_page(std::span<const PermanentKey> keys, Bytes& output) {
  const auto get_delta = [keys](size_t index) {
    return to_key_number(keys[index + 1]) - to_key_number(keys[index]);
  };
  size_t delta_count = 0;
  size_t delta_bits = 0;
  // The width of the union changes rarely, unlike that of each delta, so its branches are predictable.
  for (KeyNumber delta_union = 0; delta_count + 1 < keys.size(); ++delta_count) {
    delta_union |= get_delta(delta_count);
    const size_t required_bits = count_significant_bits(delta_union);
    if ((delta_count + 1) * required_bits > key_page_capacity_bits) break;
    delta_bits = required_bits;
  }
  const size_t page_offset = output.size();
  ByteWriter(output).write_fields(
      KeyPageHeader{keys.front(), static_cast<uint16_t>(delta_count), static_cast<uint8_t>(delta_bits)});
  output.resize(page_offset + key_page_bytes);
  uint8_t* position = &output[page_offset + key_page_header_bytes];
  KeyNumber pending = 0;
  size_t pending_bits = 0;
  for (size_t index = 0; index < delta_count; ++index) {
    pending |= get_delta(index) << pending_bits;
    pending_bits += delta_bits;
    std::memcpy(position, &pending, sizeof pending);
    position += pending_bits / 8;
    pending >>= pending_bits / 8 * 8;
    pending_bits %= 8;
  }
  return delta_count + 1;
}

void decode_key_page(ByteView page, std::vector<PermanentKey>& output) {
  visit_page_keys(page, [&](KeyNumber number) {
    PermanentKey& key = output.emplace_back();
    key.high = static_cast<uint64_t>(number >> 32);
    key.low = static_cast<uint32_t>(number);
    return true;
  });
}

bool has_key_in_page(ByteView page, const PermanentKey& key) {
  const KeyNumber expected = to_key_number(key);
  KeyNumber last_number = 0;
  visit_page_keys(page, [&](KeyNumber number) {
    last_number = number;
    return number < expected;
  });
  return last_number == expected;
}

}  // namespace lemark
