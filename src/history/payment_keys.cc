#include "history/payment_keys.h"

#include "common/codec.h"
#include "common/sort_unique.h"
#include "io/checksum.h"
#include "ledger/key_import.h"

namespace lemark {
namespace {

constexpr uint64_t weak_key_flag = tree_key_flag << 1;
constexpr uint64_t flagged_key_flag = tree_key_flag << 2;

}  // namespace

PaymentKeys::PaymentKeys(std::string_view member) : seed_(compute_checksum(to_byte_view(member))) {}

SearchKey PaymentKeys::compute_key(char domain, ShortDigest value) const {
  FixedBuffer<sizeof domain + sizeof value> input;
  BasicByteWriter(input).write_fields(domain, value);
  return (compute_checksum(input.get_view(), seed_) & ~(key_value_mask | weak_key_flag | flagged_key_flag)) |
         tree_key_flag;
}

SearchKey PaymentKeys::compute_fingerprint_key(ShortDigest value, bool is_weak, bool is_flagged) const {
  return compute_key('F', value) | (is_weak ? weak_key_flag : 0) | (is_flagged ? flagged_key_flag : 0);
}

SearchKey PaymentKeys::compute_message_key(ShortDigest message_key) const {
  return compute_key('M', message_key);
}

SearchKey PaymentKeys::compute_import_key() const { return compute_key('I', 0); }

std::vector<EntryPayment> list_imported_payments(const ControlEntry& entry) {
  std::optional<KeyImport> key_import = parse_key_import(entry);
  return key_import ? std::move(key_import->content.payments) : std::vector<EntryPayment>();
}

std::vector<SearchKey> list_import_keys(const ControlEntry& entry) {
  std::vector<SearchKey> keys;
  for (const EntryPayment& payment : list_imported_payments(entry)) {
    const PaymentKeys member_keys(payment.member);
    keys.push_back(member_keys.compute_import_key());
    member_keys.visit_keys(payment.identity, [&](SearchKey key) { keys.push_back(to_imported_key(key)); });
  }
  sort_unique(keys);
  return keys;
}

}  // namespace lemark
