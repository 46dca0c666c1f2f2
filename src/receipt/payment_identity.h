#pragma once

// What a batch of version 4 signs beside its transfers. docs/execution.md has the rules that read it.

#include <algorithm>
#include <array>
#include <optional>

#include "common/codec.h"
#include "common/error.h"
#include "common/types.h"
#include "operations/payment_options.h"

namespace lemark {

// The width of the hashes in the markers of release 1.2.0, which are compared with these.
using ShortDigest = uint64_t;

enum class FingerprintKind : uint8_t {
  transaction_id = 0,  // TxId.
  instruction = 1,     // InstrId and EndToEndId.
  values = 2,          // The values that no resend changes.
};
constexpr size_t max_fingerprint_count = 3;

// A hash of some fields of an ISO 20022 transaction. `value` covers `kind` and the amount, and is never 0.
struct Fingerprint {
  FingerprintKind kind = FingerprintKind::transaction_id;
  ShortDigest value = 0;
  bool is_weak = false;

  bool collides_with(const Fingerprint& other) const {
    return value == other.value && !(is_weak && other.is_weak);
  }
  bool operator==(const Fingerprint&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.kind, self.value, self.is_weak); }
};

// Up to max_fingerprint_count fingerprints, without an allocation. Unused slots are zero, and are encoded.
class FingerprintList {
 public:
  FingerprintList() = default;
  FingerprintList(std::initializer_list<Fingerprint> fingerprints) {
    for (const Fingerprint& fingerprint : fingerprints) push_back(fingerprint);
  }

  void push_back(const Fingerprint& fingerprint) {
    LEMARK_CHECK(size() < max_fingerprint_count && fingerprint.value != 0,
                 "cannot append the fingerprint {} to {} others", fingerprint.value, size());
    slots_[size()] = fingerprint;
  }
  const Fingerprint* begin() const { return slots_.data(); }
  const Fingerprint* end() const { return begin() + size(); }
  size_t size() const {
    return std::ranges::find(slots_, ShortDigest{0}, &Fingerprint::value) - slots_.begin();
  }
  bool empty() const { return size() == 0; }
  const Fingerprint& operator[](size_t index) const { return slots_[index]; }

  bool operator==(const FingerprintList&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.slots_); }

 private:
  std::array<Fingerprint, max_fingerprint_count> slots_;
};

// Lets execution recognise that an ISO 20022 transaction may repeat one with another reference.
struct PaymentIdentity {
  ShortDigest message_key = 0;     // The hash of MsgId, or 0 without one.
  ShortDigest message_digest = 0;  // Covers message_key, and the message's references and fingerprints.
  bool is_flagged = false;         // The transaction has PssblDplct or DUPL.
  bool is_ambiguous = false;       // Each of its fingerprints occurs again in its message.
  FingerprintList fingerprints;    // At least one, of distinct kinds.

  bool operator==(const PaymentIdentity&) const = default;
  static auto tie_fields(auto& self) {
    return std::tie(self.message_key, self.message_digest, self.is_flagged, self.is_ambiguous,
                    self.fingerprints);
  }
};

// Execution skips a transfer whose condition does not hold.
struct TransferCondition {
  bool is_checked = false;  // No entry has ever used the reference.
  // Each of these requires the field before it.
  std::optional<PaymentIdentity> identity;
  std::optional<EntryId> searched_id;    // The sender has searched history through this entry.
  std::optional<LogIndex> duplicate_of;  // The search found this entry, so the transfer must move no money.
  // Execution rejects the transfer with AB03 at any later ledger time. It requires is_checked.
  std::optional<Timestamp> deadline;
  // With them, the transfer may stay open, until `deadline` at the latest. They require is_checked.
  std::optional<PaymentOptions> options;

  bool operator==(const TransferCondition&) const = default;

  // The first byte has two flags, so that options cost the other transfers nothing.
  static constexpr uint8_t checked_flag = 1;
  static constexpr uint8_t options_flag = 2;
  void write_to(auto& writer) const {
    writer.write_fields(static_cast<uint8_t>((is_checked ? checked_flag : 0) | (options ? options_flag : 0)),
                        identity, searched_id, duplicate_of, deadline);
    if (options) writer.write_fields(*options);
  }
  void read_from(ByteReader& reader) {
    const auto flags = reader.read_value<uint8_t>();
    if (flags > (checked_flag | options_flag))
      throw_error(ErrorCode::invalid_argument, "the flags of a condition are {}, expected 0 to 3", flags);
    is_checked = (flags & checked_flag) != 0;
    reader.read_fields(identity, searched_id, duplicate_of, deadline);
    options.reset();
    if ((flags & options_flag) != 0) reader.read_fields(options.emplace());
  }
};

// The position of a batch among those of one sender.
struct StreamPosition {
  uint64_t stream_id = 0;         // Random.
  uint64_t sequence = 0;          // From 1.
  bool follows_previous = false;  // The batch with sequence - 1 must have executed.

  bool operator==(const StreamPosition&) const = default;
  static auto tie_fields(auto& self) {
    return std::tie(self.stream_id, self.sequence, self.follows_previous);
  }
};

// Both throw Error(invalid_argument) if a field breaks a requirement above.
void validate_payment_identity(const PaymentIdentity& identity);
void validate_transfer_condition(const TransferCondition& condition);

}  // namespace lemark
