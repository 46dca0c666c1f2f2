#include "operations/key_grant.h"

#include <algorithm>
#include <utility>

#include "common/text.h"
#include "operations/operation_table.h"

namespace lemark {
namespace {

void validate_currency_limits(const CurrencyLimits& limits, std::string_view previous_currency) {
  const auto is_letter = [](char character) { return character >= 'A' && character <= 'Z'; };
  if (limits.currency.size() != 3 || !std::ranges::all_of(limits.currency, is_letter) ||
      limits.currency <= previous_currency) {
    throw_error(ErrorCode::invalid_argument,
                "the currency {} of a key's limits must have three upper-case letters, and sort after {}",
                quote_text(limits.currency), quote_text(previous_currency));
  }
  for (const auto& limit :
       {limits.amount_limit_minor, limits.daily_limit_minor, limits.approval_threshold_minor}) {
    if (limit.value_or(0) > max_amount_minor)
      throw_error(ErrorCode::invalid_argument, "a limit in {} exceeds {} minor units", limits.currency,
                  max_amount_minor);
  }
}

}  // namespace

const CurrencyLimits* KeyGrant::find_limits(std::string_view currency) const {
  const auto found = std::ranges::find(limits, currency, &CurrencyLimits::currency);
  return found != limits.end() ? &*found : nullptr;
}

bool KeyGrant::permits_amount(std::string_view currency, uint64_t amount_minor) const {
  const CurrencyLimits* found = find_limits(currency);
  return found != nullptr ? amount_minor <= found->amount_limit_minor.value_or(UINT64_MAX) : limits.empty();
}

bool KeyGrant::needs_approval(Operation operation, std::string_view currency, uint64_t amount_minor) const {
  if (get_operation_definition(operation).role == KeyRole::administer) return needs_change_approval;
  const CurrencyLimits* found = find_limits(currency);
  return found != nullptr && amount_minor > found->approval_threshold_minor.value_or(UINT64_MAX);
}

void validate_key_grant(const KeyGrant& grant) {
  validate_text_field("the key's name", grant.name, max_key_name_bytes);
  if (grant.roles == 0 || grant.roles > all_key_roles)
    throw_error(ErrorCode::invalid_argument, "roles is {}, expected 1 to {}", grant.roles, all_key_roles);
  if (grant.needs_change_approval && !grant.has_role(KeyRole::administer))
    throw_error(ErrorCode::invalid_argument, "the approval of key changes requires the role administer");
  if (!grant.limits.empty() && !grant.has_role(KeyRole::submit))
    throw_error(ErrorCode::invalid_argument, "limits and approval thresholds require the role submit");
  if (grant.limits.size() > max_key_currency_count) {
    throw_error(ErrorCode::invalid_argument, "the key has limits in {} currencies, expected at most {}",
                grant.limits.size(), max_key_currency_count);
  }
  std::string_view previous_currency;
  for (const CurrencyLimits& limits : grant.limits)
    validate_currency_limits(limits, std::exchange(previous_currency, limits.currency));
}

}  // namespace lemark
