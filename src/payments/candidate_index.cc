#include "payments/candidate_index.h"

#include "payments/blocking_calls.h"

namespace lemark {
namespace {

// It bounds the memory of a search, at about 300 bytes each.
constexpr size_t max_candidate_count = 1'000'000;

SearchedPayment create_searched_payment(const PaymentProbe& probe) {
  return {.identity = {.message_key = probe.message_key, .fingerprints = {probe.fingerprint}},
          .same_message_or_flagged = probe.message_key != 0 || probe.is_flagged_only};
}

// The results of one probe, split by whether one message has them, so that its transactions skip their
// siblings in constant time.
class SiblingPartition {
 public:
  SiblingPartition(const MessageSummary& message, const CandidateIndex::Candidates& payments) {
    for (const RecordedPayment* payment : payments) {
      const PaymentTransaction& transaction = payment->transaction;
      if (!message.contains_renumbered_transaction(transaction) || message.is_repeated(transaction.keys)) {
        other_payments_.push_back(payment);
      } else {
        (message.contains_transaction(transaction) ? own_payments_ : renumbered_payments_)
            .emplace(transaction.reference, payment);
      }
    }
  }

  void append_candidates(const PaymentInstruction& instruction,
                         CandidateIndex::Candidates& candidates) const {
    const auto append_payments = [&](auto range) {
      for (auto entry = range.first; entry != range.second; ++entry) candidates.push_back(entry->second);
    };
    candidates.insert(candidates.end(), other_payments_.begin(), other_payments_.end());
    append_payments(own_payments_.equal_range(instruction.transfer.reference));
    // A copy has the new InstrId of another transaction, whose payment has the old one.
    append_payments(instruction.message->is_repeated(instruction.keys)
                        ? std::pair(renumbered_payments_.begin(), renumbered_payments_.end())
                        : renumbered_payments_.equal_range(instruction.transfer.reference));
  }

 private:
  using PaymentsByReference = std::multimap<std::string_view, const RecordedPayment*>;

  CandidateIndex::Candidates other_payments_;
  PaymentsByReference own_payments_;
  PaymentsByReference renumbered_payments_;  // The message has them with other InstrIds.
};

}  // namespace

void CandidateIndex::start_search() {
  previous_probe_results_ = std::exchange(probe_results_, {});
  previous_payments_ = std::exchange(payments_, {});
  searched_id_ = {.index = UINT64_MAX};
}

void CandidateIndex::fetch_probes(std::span<const Lookup> lookups) {
  std::vector<PaymentProbe> new_probes;
  std::vector<PaymentProbe> known_probes;
  for (const Lookup& lookup : lookups) {
    for (const PaymentProbe& probe : lookup.probes) {
      if (auto node = previous_probe_results_.extract(probe)) {
        probe_results_.insert(std::move(node));
        known_probes.push_back(probe);
      } else if (probe_results_.try_emplace(probe).second) {
        new_probes.push_back(probe);
      }
    }
  }
  for (std::span<const PaymentProbe> probes : {std::span(new_probes), std::span(known_probes)}) {
    for (size_t count = 0; !probes.empty(); probes = probes.subspan(count)) {
      count = std::min(probes.size(), max_searched_payment_count);
      fetch_collisions(probes.first(count));
    }
  }
}

void CandidateIndex::fetch_collisions(std::span<const PaymentProbe> probes) {
  PaymentQuery query{.member = reader_.get_client().get_name(), .first_index = UINT64_MAX};
  std::multimap<std::pair<ShortDigest, ShortDigest>, PaymentProbe> probes_by_key;
  for (const PaymentProbe& probe : probes) {
    query.payments.push_back(create_searched_payment(probe));
    query.first_index = std::min(query.first_index, probe_results_.at(probe).next_index);
    probes_by_key.emplace(std::pair(probe.fingerprint.value, probe.message_key), probe);
  }
  const auto add_candidate = [&](const PaymentCandidate& candidate, ShortDigest value,
                                 ShortDigest message_key) {
    for (auto [entry, end] = probes_by_key.equal_range({value, message_key}); entry != end; ++entry) {
      ProbeResult& result = probe_results_.at(entry->second);
      if (candidate.index < result.next_index || !entry->second.finds_identity(candidate.identity)) continue;
      std::vector<LogIndex>& indexes = result.indexes[candidate.identity.message_digest];
      if (indexes.empty() || indexes.back() != candidate.index) indexes.push_back(candidate.index);
    }
  };
  const PaymentAnswer answer = reader_.get_client().find_payments(std::move(query));
  for (const PaymentCandidate& candidate : answer.candidates) {
    for (const Fingerprint& fingerprint : candidate.identity.fingerprints) {
      add_candidate(candidate, fingerprint.value, 0);
      add_candidate(candidate, fingerprint.value, candidate.identity.message_key);
    }
  }
  for (const PaymentProbe& probe : probes) {
    LogIndex& next_index = probe_results_.at(probe).next_index;
    next_index = std::max(next_index, answer.searched_id.index + 1);
  }
  if (answer.searched_id.index < searched_id_.index) searched_id_ = answer.searched_id;
}

void CandidateIndex::visit_candidates(std::span<const Lookup> lookups,
                                      const std::function<void(size_t, Candidates)>& handle_candidates) {
  fetch_probes(lookups);
  const auto candidates_by_probe = load_candidates(lookups);
  absl::flat_hash_map<PaymentProbe, SiblingPartition> partitions;
  for (size_t offset = 0; offset < lookups.size(); ++offset) {
    const PaymentInstruction& instruction = *lookups[offset].instruction;
    if (offset > 0 && instruction.message != lookups[offset - 1].instruction->message) partitions.clear();
    Candidates candidates;
    for (const PaymentProbe& probe : lookups[offset].probes) {
      const Candidates& payments = candidates_by_probe.at(probe);
      if (payments.empty() || instruction.message->get_transaction_count() == 1) {
        candidates.insert(candidates.end(), payments.begin(), payments.end());
      } else {
        partitions.try_emplace(probe, *instruction.message, payments)
            .first->second.append_candidates(instruction, candidates);
      }
    }
    handle_candidates(offset, std::move(candidates));
  }
}

absl::flat_hash_map<PaymentProbe, CandidateIndex::Candidates> CandidateIndex::load_candidates(
    std::span<const Lookup> lookups) {
  // If only the unused references of one message have a probe, the payloads of that message are not read.
  absl::flat_hash_map<PaymentProbe, std::optional<ShortDigest>> skipped_digests;
  for (const Lookup& lookup : lookups) {
    const ShortDigest message_digest = lookup.instruction->get_identity().message_digest;
    for (const PaymentProbe& probe : lookup.probes) {
      std::optional<ShortDigest>& digest = skipped_digests.try_emplace(probe, message_digest).first->second;
      if (digest != message_digest || lookup.is_reference_used) digest.reset();
    }
  }
  const auto visit_indexes = [&](const auto& visit_index) {
    for (const auto& [probe, skipped_digest] : skipped_digests) {
      for (const auto& [message_digest, indexes] : probe_results_.at(probe).indexes) {
        if (message_digest == skipped_digest) continue;
        for (const LogIndex index : indexes) visit_index(probe, index);
      }
    }
  };
  std::set<LogIndex> indexes;
  visit_indexes([&](const PaymentProbe& /*probe*/, LogIndex index) { indexes.insert(index); });
  load_entries(std::move(indexes));

  absl::flat_hash_map<PaymentProbe, Candidates> candidates_by_probe;
  for (const auto& entry : skipped_digests) candidates_by_probe.try_emplace(entry.first);
  visit_indexes([&](const PaymentProbe& probe, LogIndex index) {
    for (const RecordedPayment& payment : payments_.at(index)) {
      if (probe.is_plain || payment.is_unreadable || probe.finds_transaction(payment.transaction))
        candidates_by_probe[probe].push_back(&payment);
    }
  });
  return candidates_by_probe;
}

// It also loads the original of each duplicate, which is an earlier entry.
void CandidateIndex::load_entries(std::set<LogIndex> indexes) {
  std::vector<RecordedPayment*> duplicates;
  std::vector<Receipt> opening_events;
  while (!indexes.empty()) {
    std::set<LogIndex> unread_indexes;
    std::set<LogIndex> original_indexes;
    const auto add_original = [&](std::vector<RecordedPayment>& payments) {
      if (payments.empty() || payments.front().original_index == 0) return;
      original_indexes.insert(duplicates.emplace_back(&payments.front())->original_index);
    };
    for (const LogIndex index : indexes) {
      if (auto node = previous_payments_.extract(index)) {
        add_original(payments_.insert(std::move(node)).position->second);
      } else if (!payments_.contains(index)) {
        unread_indexes.insert(index);
      }
    }
    if (payments_.size() + unread_indexes.size() > max_candidate_count) {
      throw_error(
          ErrorCode::invalid_argument,
          "over {} payments have the amounts and identifiers of these transactions, so they cannot be "
          "shown to be new; send them with a new MsgId, a TxId each and no flag",
          max_candidate_count);
    }
    reader_.read_entries(unread_indexes, [&](const PaymentEntry& entry) {
      const std::optional<RecordedPayment>& payment =
          entry.payment ? entry.payment : entry.unreadable_payment;
      if (payment && is_opening_event(entry.receipt.get_leaf())) opening_events.push_back(entry.receipt);
      add_original(payments_[entry.receipt.get_index()] =
                       payment ? std::vector{*payment} : entry.marker_records);
    });
    indexes = std::move(original_indexes);
  }
  read_final_outcomes(opening_events);
  for (RecordedPayment* duplicate : duplicates) {
    const RecordedPayment* original = find_payment(duplicate->original_index);
    if (original == nullptr) continue;
    duplicate->original_digest = original->message_digest;
    // An original that is itself a duplicate can repeat a paid entry.
    duplicate->has_unpaid_original =
        original->original_index == 0 && (original->is_rejected || original->has_ended_unpaid);
  }
}

void CandidateIndex::read_final_outcomes(const std::vector<Receipt>& opening_events) {
  auto event = opening_events.begin();
  run_calls<std::optional<TransferAnswer>>(
      opening_events.size(),
      [&](size_t offset, auto callback) {
        reader_.get_client().get_payment_status_async(opening_events[offset],
                                                      tolerate_loss<TransferAnswer>(std::move(callback)));
      },
      [&](const std::optional<TransferAnswer>& answer) {
        payments_.at(event++->get_index()).front().has_ended_unpaid =
            answer && answer->receipt && !answer->is_open() &&
            answer->receipt->get_transfer().result.outcome != Outcome::settled;
      });
}

const RecordedPayment* CandidateIndex::find_payment(LogIndex index) const {
  const std::vector<RecordedPayment>& payments = payments_.at(index);
  return payments.empty() || payments.front().is_marker_record ? nullptr : &payments.front();
}

}  // namespace lemark
