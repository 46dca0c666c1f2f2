#include "execution_model/identity_model.h"

namespace lemark {

void IdentityModel::check_collision(const IdentityUse& use, const NameKey& colliding_key) const {
  const auto entry = keys_.find(colliding_key);
  if (entry == keys_.end()) return;
  const KeyHistory& history = entry->second;
  if (use.searched_index == no_search && history.is_permanent)
    throw ModelViolation(use.index, "collides with a flagged payment, but has no search");
  const LogIndex index =
      history.message_digest == use.message_digest ? history.other_index : history.last_index;
  if (index > use.searched_index)
    throw ModelViolation(use.index, fmt::format("collides with entry {}, which follows its search", index));
}

void IdentityModel::check_use(const IdentityUse& use) {
  if (use.index == 0) {
    keys_[use.key] = {use.message_digest, use.searched_index, use.horizon_index, use.is_permanent};
    return;
  }
  if (!use.is_message_key) {
    check_collision(use, {use.key[0], use.key[1] & ~uint64_t{1}});
    if (use.key[1] % 2 == 0) check_collision(use, {use.key[0], use.key[1] + 1});
  }
  KeyHistory& history = keys_[use.key];
  const bool has_left_horizon = use.is_message_key && history.last_index <= use.horizon_index;
  if (history.message_digest != use.message_digest || has_left_horizon)
    history.other_index = history.last_index;
  if (use.is_message_key && use.searched_index == no_search && history.other_index != 0) {
    throw ModelViolation(
        use.index, fmt::format("reuses the message key of entry {}, but has no search", history.other_index));
  }
  history.message_digest = use.message_digest;
  history.last_index = use.index;
  history.is_permanent |= use.is_permanent;
}

std::vector<IdentityUse> IdentityModel::summarize_uses(const IdentityUse& last_use) const {
  std::vector<IdentityUse> summaries;
  for (const auto& [key, history] : keys_) {
    if (history.last_index > last_use.horizon_index ||
        (history.is_permanent && history.last_index + remembered_entry_count > last_use.index))
      summaries.push_back({key, 0, history.message_digest, history.last_index, history.other_index, false,
                           history.is_permanent});
  }
  return summaries;
}

}  // namespace lemark
