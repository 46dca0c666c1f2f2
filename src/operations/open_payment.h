#pragma once

// The records of the liquidity queue.

#include <array>

#include "operations/operation_table.h"
#include "operations/payment_options.h"

namespace lemark {

// These are execution rules, so every replica and auditor must use the same values.
constexpr Duration default_payment_lifetime = std::chrono::hours(24);
constexpr Duration max_payment_lifetime = std::chrono::days(400);

// A string within a record. The unused bytes are 0, which no valid text contains.
template <size_t Capacity>
struct RecordText {
  std::array<char, Capacity> characters{};

  static RecordText from_view(std::string_view text) {
    RecordText result;
    text.copy(result.characters.data(), Capacity);
    return result;
  }
  std::string_view get_view() const {
    const std::string_view text(characters.data(), Capacity);
    return text.substr(0, text.find('\0'));
  }
};

// A payment between its opening event and its final leaf, with everything that the final leaf needs.
struct OpenPayment {
  static constexpr TableNumber table_number = 4;

  RecordKey key;                      // get_payment_key of its transfer digest.
  LogIndex index = 0;                 // Of its opening event.
  LogIndex position = 0;              // The index of the entry that gave it its priority.
  uint64_t configuration_number = 0;  // Of its opening event.
  Timestamp opened_at = 0;
  Timestamp expires_at = 0;  // The latest ledger time at which it may settle.
  Timestamp created_at = 0;
  uint64_t amount_minor = 0;
  AccountId debtor_id = 0;
  AccountId creditor_id = 0;
  Digest payload_digest{};
  Digest signature_commitment{};
  RecordText<max_reference_bytes> reference;
  RecordText<max_account_name_bytes> debtor_account;
  RecordText<max_account_name_bytes> creditor_account;
  RecordText<3> currency;
  Priority priority = Priority::normal;
  uint32_t cancelled_flag = 0;
  // The compute_key_id of its signer and its approver, each zero unless that is a delegated key.
  std::array<RecordKey, 2> key_ids{};

  std::string_view get_member() const { return get_account_owner(debtor_account.get_view()); }
  // If true, it can neither settle nor be changed.
  bool has_ended_by(Timestamp ledger_time) const { return cancelled_flag != 0 || ledger_time > expires_at; }
  bool exceeds_max_lifetime() const { return expires_at > opened_at + max_payment_lifetime.count(); }
};

// A disaster recovery may have lost the cancellation of any payment, and its opening too. So after one, a
// payment with options settles only if
// - its member has resumed with a pause ID that only this epoch has, and that its opening precedes, or
// - it is dated after such a command, which the member cannot have signed before the recovery.
// No recovery writes these records. A member without one of the current epoch is paused, whenever it was
// admitted and whatever format the recovery had.
struct MemberQueue {
  static constexpr TableNumber table_number = 5;

  RecordKey key;  // compute_queue_key of the member.
  uint32_t epoch_tag = 0;
  uint32_t pause_number = 0;  // The openings in this epoch that were dated before resumed_at.
  uint64_t paused_flag = 0;
  Timestamp resumed_at = 0;  // The earliest time of a resume_payments that names this epoch.
  LogIndex index = 0;        // The entry that has stored this record.

  // Returns 0 unless the member is paused.
  uint64_t get_pause_id() const { return paused_flag != 0 ? uint64_t{epoch_tag} << 32 | pause_number : 0; }
};

// Returns the state of a member whose record is `stored`, which may be nullptr. The caller sets the key.
inline MemberQueue get_current_queue(const MemberQueue* stored, uint32_t epoch_tag) {
  if (stored != nullptr && stored->epoch_tag == epoch_tag) return *stored;
  if (epoch_tag == 0) return {};
  return {.epoch_tag = epoch_tag, .paused_flag = 1, .resumed_at = UINT64_MAX};
}

RecordKey get_payment_key(const Digest& transfer_digest);
RecordKey compute_queue_key(std::string_view member);

// Returns the payment that a command names, if it is in the command's account and can still settle.
const OpenPayment* find_command_target(OperationState& state, const OperationFields& command,
                                       const Digest& transfer_digest);

}  // namespace lemark
