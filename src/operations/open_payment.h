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

  RecordKey key;          // get_payment_key of its transfer digest.
  LogIndex index = 0;     // Of its opening event.
  LogIndex position = 0;  // The index of the entry that gave it its priority.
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

  std::string_view get_member() const { return get_account_owner(debtor_account.get_view()); }
  // If true, it can neither settle nor be changed.
  bool has_ended_by(Timestamp ledger_time) const { return cancelled_flag != 0 || ledger_time > expires_at; }
  bool exceeds_max_lifetime() const { return expires_at > opened_at + max_payment_lifetime.count(); }
};

// A member has one from its first open payment or pause on.
struct MemberQueue {
  static constexpr TableNumber table_number = 5;

  RecordKey key;              // compute_queue_key of the member.
  uint64_t pause_id = 0;      // Of its last pause, or 0.
  LogIndex resume_index = 0;  // The entry that ended that pause, or 0.

  bool is_paused_at(LogIndex index = UINT64_MAX) const {
    return pause_id != 0 && (resume_index == 0 || resume_index > index);
  }
};

RecordKey get_payment_key(const Digest& transfer_digest);
RecordKey compute_queue_key(std::string_view member);

// Returns the payment that a command names, if it is in the command's account and can still settle.
const OpenPayment* find_command_target(OperationState& state, const OperationFields& command,
                                       const Digest& transfer_digest);

}  // namespace lemark
