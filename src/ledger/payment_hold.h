#pragma once

// An ISO 20022 transaction that has expired or is refused must not use up its reference, since it may still
// be owed, and must not be forgotten, since its resends would then pay twice. So its sender records it in a
// hold: an entry that moves no money, under a reference that names the transaction's own. Execution then lets
// only a transfer with a later search use that reference.

#include <fmt/format.h>

#include "common/types.h"

namespace lemark {

constexpr std::string_view hold_reference_prefix = "lemark-message/held/";
// An entry with this reference says that its member has completed `import-payments`.
constexpr std::string_view import_completion_reference = "lemark-message/import";
// The same for `reconcile`. The number of the recovery's configuration follows it.
constexpr std::string_view reconciliation_reference_prefix = "lemark-message/reconciled/";

// The holds of one `reference` are numbered from 0, without gaps.
inline std::string format_hold_reference(std::string_view reference, size_t number) {
  return fmt::format("{}{}/{}", hold_reference_prefix, number, reference);
}

// Returns the reference that the entry with the normalised `hold_reference` holds, or "" if it is no hold.
constexpr std::string_view parse_held_reference(std::string_view hold_reference) {
  if (!hold_reference.starts_with(hold_reference_prefix)) return {};
  const size_t offset = hold_reference.find('/', hold_reference_prefix.size());
  return offset == std::string_view::npos ? std::string_view() : hold_reference.substr(offset + 1);
}

}  // namespace lemark
