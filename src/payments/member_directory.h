#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "receipt/configuration.h"

namespace lemark {

constexpr size_t institution_bic_size = 8;

// Converts to upper case, and removes the branch code XXX, which names the primary office.
std::string normalize_bic(std::string_view bic);
// The BIC in upper case, without its branch code.
std::string get_institution_bic(std::string_view bic);

// Finds the members that a payment file names. Building it takes time linear in the members, so a gateway
// shares one among its requests. Thread-safe.
class MemberDirectory {
 public:
  // `configuration` must outlive the directory. Throws Error(invalid_argument) if `bic_aliases` maps a BIC
  // to a name that is no member's.
  MemberDirectory(const Configuration& configuration, const std::map<std::string, std::string>& bic_aliases);

  const Configuration& get_configuration() const { return configuration_; }
  // Accepts a member's name or BIC in any letter case. Returns nullptr for any other text.
  const MemberRecord* find_member(std::string_view name_or_bic) const;
  const MemberRecord* find_by_exact_name(std::string_view name) const;

 private:
  using MemberMap = absl::flat_hash_map<std::string, const MemberRecord*>;

  const Configuration& configuration_;
  MemberMap members_by_name_;
  MemberMap members_by_uppercase_name_;
  MemberMap members_by_bic_;
  MemberMap members_by_institution_;  // By the first 8 characters of a BIC.
};

}  // namespace lemark
