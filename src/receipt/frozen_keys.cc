#include "receipt/frozen_keys.h"

#include <algorithm>

#include "common/error.h"
#include "receipt/shortcut.h"

namespace lemark {

bool is_key_frozen(const ConfigurationHistory& history, const PublicKey& public_key) {
  return std::ranges::any_of(history.list_configurations(), [&](const Configuration* base) {
    const Configuration* next = history.find_configuration(base->number + 1);
    if (next == nullptr) return false;
    const auto member = std::ranges::find(next->members, public_key, &MemberRecord::public_key);
    if (member == next->members.end() || !member->is_suspended) return false;
    const MemberRecord* previous = base->find_member(member->name);
    // Governors can sign the same change.
    return previous != nullptr && !previous->is_suspended &&
           find_freezing_member(*base, get_link_proposal(history, next->number)) != nullptr;
  });
}

Error create_frozen_key_error(const MemberRecord& member) {
  return {ErrorCode::invalid_argument,
          fmt::format("the key of {} was frozen, so it may be stolen; pass --rotate-key with a new key too",
                      member.name)};
}

void reject_frozen_keys(const ConfigurationHistory& history, const Configuration& next) {
  for (const MemberRecord& member : next.members) {
    const MemberRecord* previous = history.get_latest().find_member(member.name);
    const bool was_active =
        previous != nullptr && !previous->is_suspended && previous->public_key == member.public_key;
    if (!member.is_suspended && !was_active && is_key_frozen(history, member.public_key))
      throw create_frozen_key_error(member);
  }
}

}  // namespace lemark
