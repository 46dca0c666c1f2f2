#pragma once

#include "history/key_table.h"
#include "ledger/entry_payments.h"

namespace lemark {

// The keys under which segments index the payment identities of one member. All have tree_key_flag.
class PaymentKeys {
 public:
  explicit PaymentKeys(std::string_view member);

  // The four keys of one `value` are in one bucket, so a search for several costs one read.
  SearchKey compute_fingerprint_key(ShortDigest value, bool is_weak, bool is_flagged) const;
  SearchKey compute_message_key(ShortDigest message_key) const;
  // It names the blocks with a key import that has payments of the member.
  SearchKey compute_import_key() const;

  void visit_keys(const PaymentIdentity& identity, const auto& visit_key) const {
    for (const Fingerprint& fingerprint : identity.fingerprints)
      visit_key(compute_fingerprint_key(fingerprint.value, fingerprint.is_weak, identity.is_flagged));
    if (identity.message_key != 0) visit_key(compute_message_key(identity.message_key));
  }

 private:
  SearchKey compute_key(char domain, ShortDigest value) const;

  uint64_t seed_;
};

// No key table has the payments of a frame below version 4. The key import that covers the frame repeats
// them, and they are indexed at its block. One import has thousands, and would overflow a table of the
// reference tree, so their keys stay in the segment.
constexpr SearchKey to_imported_key(SearchKey key) { return key & ~tree_key_flag; }
// Both return nothing unless `entry` is a key import.
std::vector<EntryPayment> list_imported_payments(const ControlEntry& entry);
std::vector<SearchKey> list_import_keys(const ControlEntry& entry);

}  // namespace lemark
