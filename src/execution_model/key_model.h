#pragma once

// The rules of docs/execution.md on keys. It shares only the decoders of the payloads with the ledger.

#include <map>
#include <set>

#include "execution_model/keyed_leaf.h"
#include "receipt/configuration.h"

namespace lemark {

class KeyModel {
 public:
  // The signer and the approver of an open payment, each zero unless that is a delegated key.
  using PaymentKeys = std::array<NameKey, 2>;

  // Takes any table piece of a snapshot.
  void restore_piece(ByteView piece);
  void apply_recovery(uint64_t recovery_id) { recovery_id_ = recovery_id; }
  // For an entry that gives `member` another configuration key.
  void apply_rotation(std::string_view member, LogIndex index);

  // In these, `member` is that of the leaf, which has a batch.
  // Throws ModelViolation unless the batch's key may create an entry.
  void check_signer(const KeyedLeaf& leaf, const MemberRecord& member) const;
  std::optional<Outcome> find_rejection(const KeyedLeaf& leaf, const MemberRecord& member) const;
  // For a transfer that has settled or opened.
  void add_usage(const KeyedLeaf& leaf, const MemberRecord& member);
  Outcome execute_command(const KeyedLeaf& leaf, const MemberRecord& member);
  static PaymentKeys get_payment_keys(const KeyedLeaf& leaf, const MemberRecord& member);

  const std::set<NameKey>& get_compromised_keys() const { return compromised_keys_; }

 private:
  struct Key {
    KeyGrant grant;
    std::string member;
    LogIndex index = 0;
    bool is_revoked = false;
  };
  struct Member {
    LogIndex rotation_index = 0;
    uint64_t key_count = 0;
    uint64_t confirmed_recovery_id = 0;
  };
  struct Usage {
    uint64_t day = 0;
    uint64_t amount_minor = 0;
  };

  bool has_role(const PublicKey& public_key, const MemberRecord& member, KeyRole role) const;
  // The limits of the leaf's signer in its currency, and their key in `usages_`.
  std::optional<std::pair<CurrencyLimits, uint64_t>> find_limits(const KeyedLeaf& leaf) const;
  uint64_t get_used_amount(uint64_t usage_key, Timestamp ledger_time) const;
  Outcome add_key(const KeyedLeaf& leaf, const MemberRecord& member);

  std::map<PublicKey, Key> keys_;
  std::set<NameKey> compromised_keys_;
  std::map<uint64_t, Usage> usages_;
  std::map<NameKey, Member> members_;
  uint64_t recovery_id_ = 0;
};

}  // namespace lemark
