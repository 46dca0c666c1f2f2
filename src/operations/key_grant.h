#pragma once

// What a member can permit its delegated keys (docs/execution.md, "Keys"). Its configuration key has every
// role and no limit.

#include <bit>
#include <optional>
#include <string>
#include <vector>

#include "crypto/signature.h"
#include "operations/request.h"

namespace lemark {

// The first rules_version with delegated keys and approvals.
constexpr uint32_t key_rules_version = 2;
constexpr size_t max_key_name_bytes = 32;
constexpr size_t max_key_currency_count = 16;

enum class KeyRole : uint8_t {
  read = 1,        // Authenticates TLS connections.
  submit = 2,      // Signs every operation but the changes of keys.
  administer = 4,  // Signs those.
  approve = 8,     // Signs approvals.
};
using KeyRoles = uint8_t;  // A sum of distinct KeyRole values.
constexpr KeyRoles all_key_roles = 15;
constexpr std::array<std::string_view, 4> key_role_names = {"read", "submit", "administer", "approve"};

inline std::string_view format_key_role(KeyRole role) {
  return key_role_names.at(std::countr_zero(static_cast<KeyRoles>(role)));
}

struct CurrencyLimits {
  std::string currency;
  std::optional<uint64_t> amount_limit_minor;        // Of one transfer.
  std::optional<uint64_t> daily_limit_minor;         // Of the key's transfers in one UTC day of ledger time.
  std::optional<uint64_t> approval_threshold_minor;  // A larger transfer needs an approval.

  bool operator==(const CurrencyLimits&) const = default;
  static auto tie_fields(auto& self) {
    return std::tie(self.currency, self.amount_limit_minor, self.daily_limit_minor,
                    self.approval_threshold_minor);
  }
};

// The rights of one key. They never change: a public key has at most one grant on a ledger.
struct KeyGrant {
  PublicKey public_key{};
  std::string name;  // For people. It need not be unique.
  KeyRoles roles = 0;
  bool needs_change_approval = false;  // Its changes of keys need an approval.
  // In the order of their codes. A key with any limits transfers no other currency.
  std::vector<CurrencyLimits> limits;

  bool has_role(KeyRole role) const { return (roles & static_cast<KeyRoles>(role)) != 0; }
  const CurrencyLimits* find_limits(std::string_view currency) const;
  // For a transfer. The daily limit needs the ledger's state.
  bool permits_amount(std::string_view currency, uint64_t amount_minor) const;
  bool needs_approval(Operation operation, std::string_view currency, uint64_t amount_minor) const;

  bool operator==(const KeyGrant&) const = default;
  static auto tie_fields(auto& self) {
    return std::tie(self.public_key, self.name, self.roles, self.needs_change_approval, self.limits);
  }
};

// A grant with the signature of the key that has added it. It proves the grant without the ledger's history.
struct KeyCertificate {
  KeyGrant grant;
  PublicKey issuer_key{};
  Signature signature{};

  bool operator==(const KeyCertificate&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.grant, self.issuer_key, self.signature); }
};

// The payload of add_key.
struct KeyAddition {
  KeyCertificate certificate;
  // That of the last disaster recovery, or 0. So a request that a recovery has lost, together with the key's
  // revocation, cannot execute again.
  uint64_t recovery_id = 0;

  static auto tie_fields(auto& self) { return std::tie(self.certificate, self.recovery_id); }
};

// The payload of revoke_key.
struct KeyRevocation {
  PublicKey public_key{};
  bool is_compromised = false;  // Also cancels the open payments that the key has signed or approved.

  static auto tie_fields(auto& self) { return std::tie(self.public_key, self.is_compromised); }
};

// Throws Error(invalid_argument) that names the offending field.
void validate_key_grant(const KeyGrant& grant);

}  // namespace lemark
