#pragma once

#include <string>
#include <string_view>

namespace lemark {

// Compares the references of ledger entries with one that a user typed.
class ReferenceMatcher {
 public:
  explicit ReferenceMatcher(std::string_view query);

  // True if `reference` differs from the query at most in letter case and punctuation.
  bool is_similar(std::string_view reference) const;
  // True if it differs only in surrounding white space, or is another spelling of the same UUID.
  bool is_same(std::string_view reference) const;

 private:
  std::string normalized_query_;
  std::string search_key_;
};

}  // namespace lemark
