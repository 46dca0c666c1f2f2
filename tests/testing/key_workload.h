#pragma once

#include <functional>
#include <map>

#include "api/member_keys.h"
#include "receipt/leaf.h"
#include "testing/test_keys.h"

namespace lemark {

// Generates one member's changes of keys, and payments that often exceed their keys' rights. From the leaves
// alone, it then checks the promises that must hold whatever the execution rules are.
class KeyWorkload {
 public:
  struct Options {
    std::string member;
    std::vector<std::string> creditors;
    uint64_t amount_unit_minor = 1;  // A payment has up to 10 of these.
    std::function<uint64_t(uint64_t)> draw_below;
  };

  explicit KeyWorkload(Options options) : options_(std::move(options)), configuration_key_(options_.member) {}

  SharedBatch draw_batch(Timestamp time, uint64_t recovery_id);
  // Call these in ledger order with check_leaf.
  void record_rotation(std::string key_name);
  void record_recovery() { is_paused_ = !keys_.empty(); }
  // Takes every leaf in order. Throws an Error if one breaks a promise. Returns a label of its result, or "".
  std::string check_leaf(const Leaf& leaf);
  // Throws an Error unless `keys` are those of the leaves so far.
  void check_list(const std::vector<ListedKey>& keys) const;

 private:
  struct Request {
    std::string signer;
    std::string approver;
    std::string target;  // The key that it adds or revokes.
    bool marks_compromised = false;
    bool is_open = false;
  };
  struct Key {
    LogIndex index = 0;
    std::string configuration_key;
    KeyState state = KeyState::active;                                  // Without the pause and rotations.
    std::map<std::pair<std::string, uint64_t>, uint64_t> daily_totals;  // By currency and day.
  };

  bool draw_percent(uint64_t percent) const { return options_.draw_below(100) < percent; }
  // Mostly one of the latest keys that have `role`.
  std::string draw_key(KeyRole role) const;
  KeyGrant draw_grant() const;
  TestTransfer draw_request(Request& request, const std::string& reference, Timestamp time,
                            uint64_t recovery_id);
  KeyState get_state(const Key& key) const;
  void require_role(const std::string& key_name, KeyRole role, LogIndex index) const;
  void check_accepted_request(const Request& request, const Leaf& leaf);
  void apply_key_change(const Request& request, const Leaf& leaf);

  Options options_;
  std::string configuration_key_;
  std::vector<KeyGrant> grants_;  // Of every add_key, executed or not.
  std::map<std::string, Request, std::less<>> requests_;
  std::map<std::string, Key> keys_;  // Those that the leaves have added.
  bool is_paused_ = false;
};

}  // namespace lemark
