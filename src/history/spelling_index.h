#pragma once

#include <absl/container/btree_set.h>

#include <map>
#include <mutex>
#include <set>

#include "history/key_table.h"
#include "io/file_system.h"
#include "receipt/leaf.h"

namespace lemark {

// Before format version 4, key tables and the duplicate window stored a reference as it was spelled. This
// lists the spellings in which each member has stored such references that are not normalised, and the
// entries for which that is known. A client that does not normalise has only a few patterns. A spelling that
// none of them yields is an exception, and is listed by itself. Thread-safe.
class SpellingIndex {
 public:
  // Each exception takes about 60 bytes of memory.
  static constexpr size_t max_member_exception_count = 65'536;

  // Loads the file at `path`. If it is missing, or `mac_key` does not authenticate it, no entry is known.
  SpellingIndex(FileSystem& file_system, std::filesystem::path path, const Digest& mac_key);

  static bool has_irregular_reference(const LeafList& leaves);
  void add_leaves(const LeafList& leaves);
  // add_leaves has had every leaf of `range`.
  void add_scanned_range(IndexRange range);
  // Writes the file if it lacks a spelling or, with `includes_ranges`, a scanned range.
  void save_changes(bool includes_ranges);

  // Returns the other spellings in which `member` may have stored the normalised `reference`. The list is
  // complete through get_known_index.
  std::vector<std::string> list_spellings(std::string_view member, std::string_view reference) const;
  bool has_patterns(std::string_view member) const;
  LogIndex get_known_index(std::string_view member) const;
  bool has_max_exceptions(std::string_view member) const;
  // True if an entry with `spelling` would add an exception.
  bool is_new_exception(std::string_view member, std::string_view spelling) const;
  // Returns the ranges through `last_index` that are not known for every member, in index order. Without
  // `includes_adopted`, it omits those that are unknown only for the members that a catalog has named.
  std::vector<IndexRange> list_unscanned_ranges(LogIndex last_index, bool includes_adopted) const;

  // An element of a certified catalog encodes a member and one of its patterns. One with an empty member
  // states that the catalog names every member that has a pattern in its segments.
  using CatalogElements = std::vector<Bytes>;
  static bool is_complete(const CatalogElements& elements);
  // Returns up to `max_count` elements that extend `base`, for a catalog through `last_index`.
  CatalogElements list_new_elements(const CatalogElements& base, LogIndex last_index, size_t max_count) const;
  // Throws Error(unavailable) unless this index confirms `element` as a successor of `base`.
  void verify_new_element(const CatalogElements& base, const Bytes& element) const;
  // False if `elements` state that they are complete through `last_index`, and this index cannot confirm it.
  bool confirms_elements(const CatalogElements& elements, LogIndex last_index) const;
  void adopt_elements(const CatalogElements& elements, LogIndex last_index);

 private:
  struct Pattern {
    uint8_t leading_space_count = 0;
    uint8_t trailing_space_count = 0;
    // If not 0, spaces pad the reference to this width: before it if leading_space_count is not 0.
    uint8_t width = 0;
    bool is_upper_case = false;

    auto operator<=>(const Pattern&) const = default;
    static Pattern from_spelling(std::string_view spelling, std::string_view reference);
    std::string apply_to(std::string_view reference) const;
    static auto tie_fields(auto& self) {
      return std::tie(self.leading_space_count, self.trailing_space_count, self.width, self.is_upper_case);
    }
  };
  struct MemberSpellings {
    std::set<Pattern> patterns;
    absl::btree_set<std::pair<SearchKey, std::string>> exceptions;  // By the normalised reference's key.
    bool is_in_catalog = false;  // Then its spellings through adopted_index_ are known only from a scan.

    std::vector<std::string> list_exceptions(SearchKey key) const;
  };

  // These require the lock of mutex_.
  const MemberSpellings* find_member(std::string_view member) const;
  void add_pattern(std::string_view member, Pattern pattern);
  void add_spelling(std::string_view member, std::string_view spelling);
  LogIndex find_scanned_index(LogIndex known_index) const;
  Bytes encode_content() const;
  void decode_content(ByteView content);

  FileSystem& file_system_;
  const std::filesystem::path path_;
  const Digest mac_key_;

  std::mutex save_mutex_;  // Guards the file and these two.
  uint64_t saved_spelling_version_ = 0;
  std::vector<IndexRange> saved_ranges_;

  mutable std::mutex mutex_;  // Guards the rest.
  std::map<std::string, MemberSpellings, std::less<>> members_;
  std::vector<IndexRange> scanned_ranges_;  // In index order, and not adjacent.
  LogIndex adopted_index_ = 0;              // Through it, only members with is_in_catalog have spellings.
  uint64_t spelling_version_ = 0;           // Rises with each change of members_ or adopted_index_.
};

}  // namespace lemark
