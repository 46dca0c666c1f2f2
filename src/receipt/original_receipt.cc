#include "receipt/original_receipt.h"

#include "common/text.h"
#include "receipt/line_reader.h"
#include "receipt/receipt.h"

namespace lemark {

OriginalReceipt::OriginalReceipt(std::string text) {
  if (text.size() > max_original_receipt_bytes) {
    throw_error(ErrorCode::invalid_argument, "the original's receipt has {} bytes, the limit is {}",
                text.size(), max_original_receipt_bytes);
  }
  // verify_receipt then reads the same leaf.
  if (normalize_text_file(text) != text)
    throw_error(ErrorCode::invalid_argument, "the original's receipt is not in the form that Lemark writes");
  LineReader reader(text);
  reader.expect_line("receipt header", receipt_header);
  const Bytes encoded_leaf = parse_base64(reader.read_line("extra", "extra "));
  const Leaf leaf = parse_leaf(encoded_leaf);
  if (leaf.kind != EntryKind::transfer)
    throw_error(ErrorCode::invalid_argument, "the original's receipt is not that of a transfer");
  // Each signature line has a space after its dash, and one after its key name.
  const auto signature_count = static_cast<uint32_t>(std::ranges::count(reader.get_remaining(), ' ') / 2);
  const Digest transfer_digest = compute_transfer_digest(std::get<TransferBody>(leaf.body).fields);
  value_ = std::make_shared<const Value>(Value{std::move(text), transfer_digest, signature_count});
}

}  // namespace lemark
