#include "history/spelling_index.h"

#include <sodium.h>

#include "api/reference.h"
#include "common/codec.h"

namespace lemark {
namespace {

constexpr uint8_t file_version = 1;
// Each pattern costs the member one more lookup per transfer.
constexpr size_t max_member_pattern_count = 16;
// More spaces than this are taken for the padding of a fixed-width field.
constexpr size_t max_unpadded_space_count = 2;

}  // namespace

SpellingIndex::Pattern SpellingIndex::Pattern::from_spelling(std::string_view spelling,
                                                             std::string_view reference) {
  const size_t leading_count = spelling.find_first_not_of(' ');
  Pattern pattern{static_cast<uint8_t>(leading_count),
                  static_cast<uint8_t>(spelling.size() - leading_count - reference.size()), 0,
                  spelling.substr(leading_count, reference.size()) != reference};
  uint8_t& padding_count = leading_count > 0 ? pattern.leading_space_count : pattern.trailing_space_count;
  if (padding_count > max_unpadded_space_count) {
    padding_count = 1;
    pattern.width = static_cast<uint8_t>(spelling.size());
  }
  return pattern;
}

std::string SpellingIndex::Pattern::apply_to(std::string_view reference) const {
  std::string spelling =
      std::string(leading_space_count, ' ').append(reference).append(trailing_space_count, ' ');
  if (is_upper_case && is_uuid(reference))
    std::ranges::transform(spelling, spelling.begin(), absl::ascii_toupper);
  if (width > spelling.size())
    spelling.insert(leading_space_count > 0 ? 0 : spelling.size(), width - spelling.size(), ' ');
  return spelling;
}

SpellingIndex::SpellingIndex(FileSystem& file_system, std::filesystem::path path, const Digest& mac_key)
    : file_system_(file_system),
      path_(std::move(path)),
      mac_key_(compute_sha256({to_byte_view("lemark/spellings"), mac_key, encode_fields(file_version)})) {
  if (!file_system_.has_path(path_)) return;
  const Bytes content = read_file(file_system_, path_);
  if (content.size() < sizeof(Digest)) return;
  const ByteView body = ByteView(content).subspan(sizeof(Digest));
  if (crypto_auth_verify(content.data(), body.data(), body.size(), mac_key_.data()) != 0) return;
  add_patterns(body);
  saved_pattern_count_ = pattern_count_;
}

void SpellingIndex::add_leaves(const LeafList& leaves) {
  for (size_t offset = 0; offset < leaves.size(); ++offset) {
    const Leaf leaf = parse_leaf(leaves.get_leaf(offset));
    const auto* transfer = std::get_if<TransferBody>(&leaf.body);
    if (transfer == nullptr || is_normalized_reference(transfer->fields.reference)) continue;
    const std::string reference = normalize_reference(transfer->fields.reference);
    if (!reference.empty())
      add_pattern(transfer->fields.member, Pattern::from_spelling(transfer->fields.reference, reference));
  }
}

void SpellingIndex::add_pattern(std::string_view member, Pattern pattern) {
  const std::lock_guard lock(mutex_);
  std::set<Pattern>& patterns = patterns_[std::string(member)];
  if (patterns.size() < max_member_pattern_count && patterns.insert(pattern).second) ++pattern_count_;
}

std::set<Bytes> SpellingIndex::list_patterns() const {
  const std::lock_guard lock(mutex_);
  std::set<Bytes> result;
  for (const auto& [member, patterns] : patterns_) {
    for (const Pattern& pattern : patterns) result.insert(encode_fields(member, pattern));
  }
  return result;
}

void SpellingIndex::add_patterns(ByteView encoded) {
  for (ByteReader reader(encoded); !reader.get_remaining().empty();) {
    const auto member = reader.read_value<std::string>();
    add_pattern(member, reader.read_value<Pattern>());
  }
}

void SpellingIndex::save_patterns() {
  std::unique_lock lock(mutex_);
  const size_t pattern_count = pattern_count_;
  if (pattern_count == saved_pattern_count_) return;
  lock.unlock();
  Bytes content(sizeof(Digest));
  for (const Bytes& pattern : list_patterns()) ByteWriter(content).write_raw(pattern);
  crypto_auth(content.data(), &content[sizeof(Digest)], content.size() - sizeof(Digest), mac_key_.data());
  file_system_.create_directories(path_.parent_path());
  replace_file(file_system_, path_, content);
  saved_pattern_count_ = pattern_count;
}

bool SpellingIndex::has_patterns(std::string_view member) const {
  const std::lock_guard lock(mutex_);
  return patterns_.contains(member);
}

std::vector<std::string> SpellingIndex::list_spellings(std::string_view member,
                                                       std::string_view reference) const {
  std::vector<std::string> spellings;
  const std::lock_guard lock(mutex_);
  const auto entry = patterns_.find(member);
  if (entry == patterns_.end()) return spellings;
  for (const Pattern& pattern : entry->second) {
    std::string spelling = pattern.apply_to(reference);
    if (spelling != reference && spelling.size() <= max_reference_bytes)
      spellings.push_back(std::move(spelling));
  }
  return spellings;
}

}  // namespace lemark
