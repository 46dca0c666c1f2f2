#include "payments/bic_changes.h"

#include <set>

#include "payments/member_directory.h"
#include "receipt/leaf.h"
#include "receipt/receipt.h"

namespace lemark {
namespace {

// It exceeds the time by which a created_at can be ahead of its entry.
constexpr Duration max_created_at_lead = std::chrono::minutes(1);

// Returns the institution of each BIC that only one of the lists has, or that has changed its member.
std::set<std::string> list_changed_institutions(std::span<const MemberRecord> previous,
                                                std::span<const MemberRecord> next) {
  const auto [previous_start, next_start] =
      std::ranges::mismatch(previous, next, [](const MemberRecord& left, const MemberRecord& right) {
        return left.name == right.name && left.bic == right.bic;
      });
  std::map<std::pair<std::string_view, std::string_view>, int> counts;
  for (const MemberRecord& member : std::span(previous_start, previous.end()))
    ++counts[{member.bic, member.name}];
  for (const MemberRecord& member : std::span(next_start, next.end())) --counts[{member.bic, member.name}];
  std::set<std::string> institutions;
  for (const auto& [key, count] : counts) {
    if (count != 0 && !key.first.empty()) institutions.insert(get_institution_bic(key.first));
  }
  return institutions;
}

Timestamp get_activation_time(const ConfigurationHistory& history, uint64_t number) {
  if (history.find_resume_checkpoint(number - 1) != nullptr) return UINT64_MAX - max_created_at_lead.count();
  const VerifiedReceipt receipt = verify_receipt(history, history.get_link(number));
  return parse_leaf(receipt.leaf).ledger_time;
}

std::map<std::string, Timestamp, std::less<>> read_change_times(const ConfigurationHistory& history) {
  std::map<std::string, Timestamp, std::less<>> change_times;
  std::set<std::string> known_institutions;
  std::span<const MemberRecord> previous_members;
  for (const Configuration* configuration : history.list_configurations()) {
    for (const std::string& institution :
         list_changed_institutions(previous_members, configuration->members)) {
      // The first BIC of an institution had no meaning before.
      if (known_institutions.insert(institution).second) continue;
      Timestamp& time = change_times[institution];
      time = std::max(time, get_activation_time(history, configuration->number));
    }
    previous_members = configuration->members;
  }
  return change_times;
}

}  // namespace

bool BicChanges::may_precede_change(const std::shared_ptr<const ConfigurationHistory>& history,
                                    std::string_view institution_bic, Timestamp created_at) {
  const std::lock_guard lock(mutex_);
  if (history != history_) {
    change_times_ = read_change_times(*history);
    history_ = history;
  }
  const auto change = change_times_.find(institution_bic);
  return change != change_times_.end() && created_at <= change->second + max_created_at_lead.count();
}

}  // namespace lemark
