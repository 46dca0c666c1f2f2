#include "presentation/key_formats.h"

#include <absl/strings/ascii.h>

namespace lemark {
namespace {

struct LimitField {
  const char* name;
  std::optional<uint64_t> CurrencyLimits::*value;
  std::string_view text;  // It precedes the amount.
};
constexpr std::array<LimitField, 3> limit_fields = {
    {{"amount_limit", &CurrencyLimits::amount_limit_minor, "each up to"},
     {"daily_limit", &CurrencyLimits::daily_limit_minor, "daily up to"},
     {"approval_threshold", &CurrencyLimits::approval_threshold_minor, "approval above"}}};

Json describe_currency_limits(const Configuration& configuration, const CurrencyLimits& limits) {
  Json output = {{"currency", limits.currency}};
  const CurrencyRecord* currency = configuration.find_currency(limits.currency);
  for (const LimitField& field : limit_fields) {
    const std::optional<uint64_t>& amount_minor = limits.*field.value;
    if (!amount_minor) continue;
    if (currency != nullptr) output[field.name] = format_amount(*amount_minor, currency->minor_digits);
    output[fmt::format("{}_minor", field.name)] = *amount_minor;
  }
  return output;
}

std::string format_currency_limits(const Json& limits) {
  std::vector<std::string> parts;
  for (const LimitField& field : limit_fields) {
    const std::string minor_name = fmt::format("{}_minor", field.name);
    if (!limits.contains(minor_name)) continue;
    parts.push_back(fmt::format("{} {}", field.text,
                                limits.value(field.name, limits[minor_name].dump() + " minor units")));
  }
  if (parts.empty()) parts.emplace_back("no limit");
  return fmt::format("{}: {}", limits["currency"].get<std::string>(), fmt::join(parts, ", "));
}

}  // namespace

KeyRoles parse_key_roles(const std::vector<std::string>& names) {
  KeyRoles roles = 0;
  for (const std::string& name : names) {
    const auto* found =
        std::ranges::find(key_role_names, absl::AsciiStrToLower(absl::StripAsciiWhitespace(name)));
    if (found == key_role_names.end())
      throw_error(ErrorCode::invalid_argument, "role {} is not one of {}", quote_text(name),
                  fmt::join(key_role_names, ", "));
    roles |= 1U << (found - key_role_names.begin());
  }
  return roles;
}

Json describe_key_grant(const Configuration& configuration, const KeyGrant& grant) {
  Json output = {{"name", grant.name},
                 {"public_key", to_base64(grant.public_key)},
                 {"roles", Json::array()},
                 {"needs_change_approval", grant.needs_change_approval},
                 {"limits", Json::array()}};
  for (size_t bit = 0; bit < key_role_names.size(); ++bit) {
    if ((grant.roles >> bit & 1U) != 0) output["roles"].push_back(key_role_names.at(bit));
  }
  for (const CurrencyLimits& limits : grant.limits)
    output["limits"].push_back(describe_currency_limits(configuration, limits));
  return output;
}

Json describe_listed_key(const Configuration& configuration, const ListedKey& key) {
  Json output = describe_key_grant(configuration, key.certificate.grant);
  output["state"] = format_key_state(key.state);
  output["issuer_key"] = to_base64(key.certificate.issuer_key);
  output["index"] = key.index;
  if (key.revocation_index != 0) output["revocation_index"] = key.revocation_index;
  return output;
}

Json describe_key_chain(const Configuration& configuration, const KeyChain& chain) {
  const std::vector<KeyCertificate>& certificates = chain.certificates;
  Json output = {
      {"public_key", to_base64(certificates.empty() ? chain.public_key : certificates.back().issuer_key)}};
  for (auto certificate = certificates.rbegin(); certificate != certificates.rend(); ++certificate) {
    Json issuer = std::exchange(output, describe_key_grant(configuration, certificate->grant));
    output["added_by"] = std::move(issuer);
  }
  return output;
}

std::string format_key_rights(const Json& grant) {
  std::string text = fmt::to_string(fmt::join(grant["roles"].get<std::vector<std::string>>(), ","));
  if (grant["needs_change_approval"].get<bool>()) text += "; changes need approval";
  for (const Json& limits : grant["limits"]) text += "; " + format_currency_limits(limits);
  return text;
}

std::string format_key_chain(const Json& chain) {
  if (!chain.contains("name")) return "the configuration key";
  return fmt::format("key {} ({}), added by {}", quote_text(chain["name"].get<std::string>()),
                     format_key_rights(chain), format_key_chain(chain["added_by"]));
}

}  // namespace lemark
