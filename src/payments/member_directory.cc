#include "payments/member_directory.h"

#include <absl/strings/ascii.h>

#include "common/error.h"

namespace lemark {
namespace {

constexpr size_t branch_bic_size = 11;

std::string to_uppercase(std::string_view text) { return absl::AsciiStrToUpper({text.data(), text.size()}); }

}  // namespace

std::string normalize_bic(std::string_view bic) {
  std::string key = to_uppercase(bic);
  if (key.size() == branch_bic_size && key.ends_with("XXX")) key.resize(institution_bic_size);
  return key;
}

std::string get_institution_bic(std::string_view bic) {
  return to_uppercase(bic.substr(0, institution_bic_size));
}

MemberDirectory::MemberDirectory(const Configuration& configuration,
                                 const std::map<std::string, std::string>& bic_aliases)
    : configuration_(configuration) {
  // A key that two members share identifies neither.
  const auto add_member = [](MemberMap& members, const std::string& key, const MemberRecord& member) {
    if (!members.emplace(key, &member).second) members[key] = nullptr;
  };
  for (const MemberRecord& member : configuration.members) {
    members_by_name_[member.name] = &member;
    add_member(members_by_uppercase_name_, to_uppercase(member.name), member);
    if (!member.bic.empty()) add_member(members_by_bic_, normalize_bic(member.bic), member);
  }
  for (const auto& [bic, name] : bic_aliases) {
    const MemberRecord* member = configuration.find_member(name);
    if (member == nullptr) {
      throw_error(ErrorCode::invalid_argument, "BIC {} is mapped to {}, which is not a member", bic, name);
    }
    members_by_bic_[normalize_bic(bic)] = member;
  }
  for (const auto& [bic, member] : members_by_bic_) {
    const auto position = members_by_institution_.emplace(bic.substr(0, institution_bic_size), member).first;
    if (position->second != member) position->second = nullptr;
  }
}

const MemberRecord* MemberDirectory::find_by_exact_name(std::string_view name) const {
  const auto match = members_by_name_.find(std::string(name));
  return match == members_by_name_.end() ? nullptr : match->second;
}

const MemberRecord* MemberDirectory::find_member(std::string_view name_or_bic) const {
  if (const MemberRecord* member = find_by_exact_name(name_or_bic)) return member;
  const std::string bic = normalize_bic(name_or_bic);
  auto match = members_by_bic_.find(bic);
  // An unlisted branch belongs to the member that has the BIC of its primary office. If another member is a
  // branch of that institution, the code can as well be that member's, mistyped.
  if (match == members_by_bic_.end() && bic.size() == branch_bic_size) {
    const std::string institution = bic.substr(0, institution_bic_size);
    if (members_by_bic_.contains(institution)) return members_by_institution_.at(institution);
  }
  if (match != members_by_bic_.end()) return match->second;
  match = members_by_uppercase_name_.find(to_uppercase(name_or_bic));
  return match == members_by_uppercase_name_.end() ? nullptr : match->second;
}

}  // namespace lemark
