#pragma once

// A page of permanent keys, in increasing order:
//   the first key, u16 count of the other keys, u8 bit width, and the difference of each from its predecessor
// Among n uniform keys, a difference takes about 99 - log2(n) bits.

#include "common/bytes.h"
#include "ledger/stored_keys.h"

namespace lemark {

constexpr size_t key_page_bytes = 4096;

// Appends one page with the longest prefix of `keys` that fits, and returns its length. `keys` is sorted,
// distinct and not empty.
size_t append_key_page(std::span<const PermanentKey> keys, Bytes& output);

// Both require a `page` that is verified against its digest.
void decode_key_page(ByteView page, std::vector<PermanentKey>& output);
bool has_key_in_page(ByteView page, const PermanentKey& key);

}  // namespace lemark
