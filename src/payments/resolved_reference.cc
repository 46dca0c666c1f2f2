#include "payments/resolved_reference.h"

#include "api/reference.h"
#include "payments/blocking_calls.h"

namespace lemark {
namespace {

// Another payment can have used the ledger reference of `alias` first, and the resend itself can have
// executed under it.
bool is_payment_of_alias(std::string_view resend_reference, const AliasEntry& alias,
                         const PaymentEntry& entry) {
  if (!entry.payment || entry.payment->original_index != 0) return false;
  if (alias.payload_key == compute_payload_key(entry.receipt.get_transfer().fields.payload_digest) ||
      entry.payment->transaction.reference == resend_reference)
    return true;
  const TransactionKeys& keys = entry.payment->transaction.keys;
  return repeats_first_use({alias.ledger_reference, alias.keys}, keys) &&
         (alias.is_certain || (alias.is_expired && alias.keys.date_key == keys.date_key));
}

}  // namespace

bool ResolvedReference::has_transaction(const PaymentTransaction& request) const {
  if (first_entry.alias) return repeats_first_use(request, first_entry.alias->keys);
  return first_entry.payment && repeats_first_use(request, first_entry.payment->transaction.keys);
}

std::optional<Receipt> ResolvedReference::find_payment() const {
  if (!is_resend()) return first_entry.receipt;
  if (!original || !original->payment) return std::nullopt;
  const bool is_replay =
      first_entry.alias
          ? is_payment_of_alias(first_entry.receipt.get_transfer().fields.reference, *first_entry.alias,
                                *original)
          : first_entry.payment && is_replay_of_original(*first_entry.payment, *original->payment);
  return is_replay ? std::optional(original->receipt) : std::nullopt;
}

std::map<LogIndex, ResolvedReference> resolve_used_references(PaymentEntryReader& reader,
                                                              const std::set<LogIndex>& first_uses) {
  std::map<LogIndex, ResolvedReference> uses;
  std::multimap<LogIndex, LogIndex> resends_by_original;
  std::vector<LogIndex> alias_indexes;
  std::vector<std::string> ledger_references;
  reader.read_entries(first_uses, [&](const PaymentEntry& entry) {
    const LogIndex index = entry.receipt.get_index();
    if (entry.alias) {
      alias_indexes.push_back(index);
      ledger_references.push_back(entry.alias->ledger_reference);
    } else if (const LogIndex original_index = get_original_index(entry.receipt); original_index != 0) {
      resends_by_original.emplace(original_index, index);
    }
    uses.emplace(index, ResolvedReference{entry});
  });
  auto alias_index = alias_indexes.begin();
  for (const std::optional<Receipt>& receipt : find_first_uses(reader.get_client(), ledger_references)) {
    if (receipt) resends_by_original.emplace(receipt->get_index(), *alias_index);
    ++alias_index;
  }
  std::set<LogIndex> original_indexes;
  for (const auto& [original_index, index] : resends_by_original) original_indexes.insert(original_index);
  reader.read_entries(original_indexes, [&](const PaymentEntry& original) {
    for (auto [resend, end] = resends_by_original.equal_range(original.receipt.get_index()); resend != end;
         ++resend)
      uses.at(resend->second).original = original;
  });
  return uses;
}

}  // namespace lemark
