#pragma once

#include <map>
#include <mutex>
#include <set>

#include "io/file_system.h"
#include "receipt/leaf.h"

namespace lemark {

// The ways in which each member's stored references differ from their normalised form. A client that does not
// normalise has only a few, so they yield every spelling under which it can have stored a reference.
// Thread-safe, except that calls of save_patterns must not overlap.
class SpellingIndex {
 public:
  // Loads the file at `path`, if it exists and `mac_key` authenticates it.
  SpellingIndex(FileSystem& file_system, std::filesystem::path path, const Digest& mac_key);

  void add_leaves(const LeafList& leaves);
  // Each element encodes a member and one of its patterns.
  std::set<Bytes> list_patterns() const;
  // `encoded` is a concatenation of such elements.
  void add_patterns(ByteView encoded);
  // Writes the file, if a pattern is not in it.
  void save_patterns();
  bool has_patterns(std::string_view member) const;
  // Returns the other spellings of the normalised `reference`.
  std::vector<std::string> list_spellings(std::string_view member, std::string_view reference) const;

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

  void add_pattern(std::string_view member, Pattern pattern);

  FileSystem& file_system_;
  const std::filesystem::path path_;
  const Digest mac_key_;
  size_t saved_pattern_count_ = 0;

  mutable std::mutex mutex_;                                        // Guards the rest.
  std::map<std::string, std::set<Pattern>, std::less<>> patterns_;  // By member.
  size_t pattern_count_ = 0;
};

}  // namespace lemark
