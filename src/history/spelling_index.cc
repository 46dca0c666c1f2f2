#include "history/spelling_index.h"

#include <sodium.h>

#include "api/reference.h"
#include "common/codec.h"
#include "io/unreadable_blocks.h"

namespace lemark {
namespace {

constexpr uint8_t spelling_file_version = 2;
// Each pattern costs the member one more lookup per transfer.
constexpr size_t max_member_pattern_count = 16;
// A further spelling of one reference is not listed.
constexpr size_t max_reference_exception_count = 16;
// More spaces than this are taken for the padding of a fixed-width field.
constexpr size_t max_unpadded_space_count = 2;

std::string parse_member(const Bytes& element) { return ByteReader(element).read_value<std::string>(); }

std::set<std::string> list_members(const SpellingIndex::CatalogElements& elements) {
  std::set<std::string> members;
  for (const Bytes& element : elements) members.insert(parse_member(element));
  return members;
}

std::vector<TransferFields> list_irregular_transfers(const LeafList& leaves) {
  std::vector<TransferFields> transfers;
  for (size_t offset = 0; offset < leaves.size(); ++offset) {
    const Leaf leaf = parse_leaf(leaves.get_leaf(offset));
    const auto* transfer = std::get_if<TransferBody>(&leaf.body);
    if (transfer != nullptr && !is_normalized_reference(transfer->fields.reference))
      transfers.push_back(transfer->fields);
  }
  return transfers;
}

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
      mac_key_(
          compute_sha256({to_byte_view("lemark/spellings"), mac_key, encode_fields(spelling_file_version)})) {
  if (!file_system_.has_path(path_)) return;
  saved_spelling_version_ = spelling_version_ - 1;  // The next save replaces a damaged file.
  const Bytes content = read_file_around_damage(file_system_, path_);
  if (content.size() < sizeof(Digest)) return;
  const ByteView body = ByteView(content).subspan(sizeof(Digest));
  if (crypto_auth_verify(content.data(), body.data(), body.size(), mac_key_.data()) != 0) return;
  decode_content(body);
  saved_spelling_version_ = spelling_version_;
  saved_ranges_ = scanned_ranges_;
}

Bytes SpellingIndex::encode_content() const {
  Bytes content = encode_fields(adopted_index_, scanned_ranges_);
  ByteWriter writer(content);
  for (const auto& [name, member] : members_) {
    std::vector<std::string> exceptions;
    for (const auto& [key, spelling] : member.exceptions) exceptions.push_back(spelling);
    writer.write_fields(name, member.is_in_catalog,
                        std::vector(member.patterns.begin(), member.patterns.end()), exceptions);
  }
  return content;
}

void SpellingIndex::decode_content(ByteView content) {
  ByteReader reader(content);
  reader.read_fields(adopted_index_, scanned_ranges_);
  while (!reader.get_remaining().empty()) {
    const auto name = reader.read_value<std::string>();
    members_[name].is_in_catalog = reader.read_value<bool>();
    for (const Pattern& pattern : reader.read_value<std::vector<Pattern>>()) add_pattern(name, pattern);
    for (const std::string& spelling : reader.read_value<std::vector<std::string>>())
      add_spelling(name, spelling);
  }
}

void SpellingIndex::save_changes(bool includes_ranges) {
  const std::lock_guard save_lock(save_mutex_);
  std::unique_lock lock(mutex_);
  const uint64_t version = spelling_version_;
  std::vector<IndexRange> ranges = scanned_ranges_;
  if (version == saved_spelling_version_ && (!includes_ranges || ranges == saved_ranges_)) return;
  const Bytes body = encode_content();
  lock.unlock();
  Bytes content(sizeof(Digest));
  crypto_auth(content.data(), body.data(), body.size(), mac_key_.data());
  ByteWriter(content).write_raw(body);
  file_system_.create_directories(path_.parent_path());
  replace_file(file_system_, path_, content);
  saved_spelling_version_ = version;
  saved_ranges_ = std::move(ranges);
}

bool SpellingIndex::has_irregular_reference(const LeafList& leaves) {
  return !list_irregular_transfers(leaves).empty();
}

void SpellingIndex::add_leaves(const LeafList& leaves) {
  for (const TransferFields& fields : list_irregular_transfers(leaves)) {
    const std::lock_guard lock(mutex_);
    add_spelling(fields.member, fields.reference);
  }
}

void SpellingIndex::add_spelling(std::string_view member, std::string_view spelling) {
  const std::string reference = normalize_reference(spelling);
  if (reference.empty()) return;
  const Pattern pattern = Pattern::from_spelling(spelling, reference);
  add_pattern(member, pattern);
  MemberSpellings& spellings = members_.find(member)->second;
  if (spellings.patterns.contains(pattern) && pattern.apply_to(reference) == spelling) return;
  const SearchKey key = compute_reference_key(member, reference);
  if (spellings.list_exceptions(key).size() < max_reference_exception_count &&
      spellings.exceptions.emplace(key, spelling).second) {
    ++spelling_version_;
  }
}

void SpellingIndex::add_pattern(std::string_view member, Pattern pattern) {
  std::set<Pattern>& patterns = members_[std::string(member)].patterns;
  if (patterns.size() < max_member_pattern_count && patterns.insert(pattern).second) ++spelling_version_;
}

void SpellingIndex::add_scanned_range(IndexRange range) {
  const std::lock_guard lock(mutex_);
  std::erase_if(scanned_ranges_, [&](IndexRange other) {
    if (other.first_index > range.last_index + 1 || range.first_index > other.last_index + 1) return false;
    range = {std::min(range.first_index, other.first_index), std::max(range.last_index, other.last_index)};
    return true;
  });
  scanned_ranges_.insert(
      std::ranges::lower_bound(scanned_ranges_, range.first_index, {}, &IndexRange::first_index), range);
}

const SpellingIndex::MemberSpellings* SpellingIndex::find_member(std::string_view member) const {
  const auto entry = members_.find(member);
  return entry == members_.end() ? nullptr : &entry->second;
}

std::vector<std::string> SpellingIndex::MemberSpellings::list_exceptions(SearchKey key) const {
  std::vector<std::string> spellings;
  for (auto entry = exceptions.lower_bound({key, ""}); entry != exceptions.end() && entry->first == key;
       ++entry)
    spellings.push_back(entry->second);
  return spellings;
}

std::vector<std::string> SpellingIndex::list_spellings(std::string_view member,
                                                       std::string_view reference) const {
  const std::lock_guard lock(mutex_);
  const MemberSpellings* entry = find_member(member);
  if (entry == nullptr) return {};
  std::vector<std::string> spellings;
  if (!entry->exceptions.empty())
    spellings = entry->list_exceptions(compute_reference_key(member, reference));
  std::erase_if(spellings, [&](const std::string& text) { return normalize_reference(text) != reference; });
  for (const Pattern& pattern : entry->patterns) {
    std::string spelling = pattern.apply_to(reference);
    if (spelling != reference && spelling.size() <= max_reference_bytes)
      spellings.push_back(std::move(spelling));
  }
  return spellings;
}

bool SpellingIndex::has_patterns(std::string_view member) const {
  const std::lock_guard lock(mutex_);
  return members_.contains(member);
}

bool SpellingIndex::has_max_exceptions(std::string_view member) const {
  const std::lock_guard lock(mutex_);
  const MemberSpellings* entry = find_member(member);
  return entry != nullptr && entry->exceptions.size() >= max_member_exception_count;
}

bool SpellingIndex::is_new_exception(std::string_view member, std::string_view spelling) const {
  const std::string reference = normalize_reference(spelling);
  return reference != spelling && std::ranges::count(list_spellings(member, reference), spelling) == 0;
}

// Returns the end of the scanned range that continues the entries through `known_index`.
LogIndex SpellingIndex::find_scanned_index(LogIndex known_index) const {
  for (const IndexRange range : scanned_ranges_) {
    if (range.contains_index(known_index + 1)) return range.last_index;
  }
  return known_index;
}

LogIndex SpellingIndex::get_known_index(std::string_view member) const {
  const std::lock_guard lock(mutex_);
  const MemberSpellings* entry = find_member(member);
  return find_scanned_index(entry != nullptr && entry->is_in_catalog ? 0 : adopted_index_);
}

std::vector<IndexRange> SpellingIndex::list_unscanned_ranges(LogIndex last_index,
                                                             bool includes_adopted) const {
  const std::lock_guard lock(mutex_);
  const auto is_in_catalog = [](const auto& entry) { return entry.second.is_in_catalog; };
  LogIndex next_index =
      includes_adopted && std::ranges::any_of(members_, is_in_catalog) ? 1 : adopted_index_ + 1;
  std::vector<IndexRange> ranges;
  const auto add_range_before = [&](LogIndex end_index) {
    if (next_index < end_index && next_index <= last_index)
      ranges.push_back({next_index, std::min(end_index - 1, last_index)});
  };
  for (const IndexRange scanned : scanned_ranges_) {
    add_range_before(scanned.first_index);
    next_index = std::max(next_index, scanned.last_index + 1);
  }
  add_range_before(last_index + 1);
  return ranges;
}

bool SpellingIndex::is_complete(const CatalogElements& elements) {
  return list_members(elements).contains("");
}

SpellingIndex::CatalogElements SpellingIndex::list_new_elements(const CatalogElements& base,
                                                                LogIndex last_index, size_t max_count) const {
  const std::set<std::string> base_members = list_members(base);
  const std::lock_guard lock(mutex_);
  CatalogElements elements;
  for (const auto& [name, member] : members_) {
    if (!base_members.contains(name)) elements.push_back(encode_fields(name, *member.patterns.begin()));
  }
  if (!is_complete(base) && find_scanned_index(adopted_index_) >= last_index)
    elements.push_back(encode_fields(std::string(), Pattern()));
  elements.resize(std::min(elements.size(), max_count));
  return elements;
}

// Which patterns a replica has depends on the order of its scan, so any may be a member's first.
void SpellingIndex::verify_new_element(const CatalogElements& base, const Bytes& element) const {
  ByteReader reader(element);
  const auto name = reader.read_value<std::string>();
  const auto pattern = reader.read_value<Pattern>();
  const bool is_first = !list_members(base).contains(name);
  const std::lock_guard lock(mutex_);
  const MemberSpellings* member = find_member(name);
  const bool is_known = member != nullptr ? is_first || member->patterns.contains(pattern)
                                          : is_first && name.empty() && pattern == Pattern();
  if (!is_known || !reader.get_remaining().empty() || std::ranges::count(base, element) > 0)
    throw_error(ErrorCode::unavailable, "a spelling pattern is repeated, or unknown to this replica");
}

bool SpellingIndex::confirms_elements(const CatalogElements& elements, LogIndex last_index) const {
  const std::set<std::string> names = list_members(elements);
  const std::lock_guard lock(mutex_);
  return !is_complete(elements) ||
         (find_scanned_index(adopted_index_) >= last_index &&
          std::ranges::all_of(members_, [&](const auto& entry) { return names.contains(entry.first); }));
}

void SpellingIndex::adopt_elements(const CatalogElements& elements, LogIndex last_index) {
  const bool names_all_members = is_complete(elements);
  const std::lock_guard lock(mutex_);
  for (const Bytes& element : elements) {
    ByteReader reader(element);
    const auto name = reader.read_value<std::string>();
    if (name.empty()) continue;
    add_pattern(name, reader.read_value<Pattern>());
    members_[name].is_in_catalog |= names_all_members;
  }
  if (names_all_members) adopted_index_ = std::max(adopted_index_, last_index);
  ++spelling_version_;
}

}  // namespace lemark
