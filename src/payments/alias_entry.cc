#include "payments/alias_entry.h"

namespace lemark {

bool may_be_alias_entry(const Receipt& receipt) {
  const TransferFields fields = receipt.get_transfer().fields;
  return fields.amount_minor == 0 && has_payload(fields);
}

std::optional<AliasEntry> parse_alias_entry(const SignedTransfer& entry) {
  constexpr std::string_view header = "lemark-alias/1\n";
  std::optional<AliasEntry> alias;
  if (!may_be_alias_entry(entry.receipt) || !to_string_view(entry.payload).starts_with(header)) return alias;
  ByteReader reader(ByteView(entry.payload).subspan(header.size()));
  describe_failure([&] { alias = reader.read_value<AliasEntry>(); });
  return alias;
}

}  // namespace lemark
