#include "payments/payment_search.h"

#include "payments/blocking_calls.h"

namespace lemark {
namespace {

// It bounds the memory of a search, at about 300 bytes each.
constexpr size_t max_candidate_count = 1'000'000;

SearchedPayment create_searched_payment(const PaymentProbe& probe) {
  return {.identity = {.message_key = probe.message_key, .fingerprints = {probe.fingerprint}},
          .same_message_or_flagged = probe.message_key != 0 || probe.is_flagged_only};
}

std::vector<PaymentProbe> list_query_probes(const PaymentSearch::Query& query) {
  if (!query.is_reference_used) return list_payment_probes(query.instruction->get_transaction());
  const PaymentIdentity& identity = query.instruction->get_identity();
  return {{{identity.fingerprints[0].kind, identity.fingerprints[0].value}, identity.message_key}};
}

bool is_recorded_in(const PaymentTransaction& transaction, const RecordedPayment* payment) {
  return payment->transaction.reference == transaction.reference &&
         TransactionKeys::tie_fields(payment->transaction.keys) ==
             TransactionKeys::tie_fields(transaction.keys);
}

}  // namespace

std::vector<PaymentSearch::Match> PaymentSearch::find_matches(const std::vector<Query>& queries) {
  if (queries.empty()) return {};
  previous_payments_ = std::exchange(payments_, {});
  std::vector<std::vector<PaymentProbe>> probe_lists;
  std::ranges::transform(queries, std::back_inserter(probe_lists), list_query_probes);
  update_probes(probe_lists);

  std::vector<Match> matches(queries.size());
  Candidates originals(queries.size());
  const auto match_query = [&](size_t index, const Candidates& candidates) {
    const PaymentTransaction transaction = queries[index].instruction->get_transaction();
    if (queries[index].is_reference_used) {
      matches[index].is_recorded =
          std::ranges::any_of(candidates, std::bind_front(is_recorded_in, transaction));
    } else {
      originals[index] = find_original(transaction, candidates);
    }
  };
  // All payments without identifiers share their instruction fingerprint. It alone never makes a replay, so
  // its candidates matter only if there is no other match.
  std::vector<std::vector<PaymentProbe>> selective_lists = probe_lists;
  for (std::vector<PaymentProbe>& probes : selective_lists) {
    std::erase_if(probes, [](const PaymentProbe& probe) {
      return probe.fingerprint.kind == FingerprintKind::instruction;
    });
  }
  visit_candidates(queries, selective_lists, match_query);
  for (size_t index = 0; index < queries.size(); ++index) {
    if (originals[index] != nullptr || queries[index].is_reference_used) probe_lists[index].clear();
  }
  visit_candidates(queries, probe_lists, match_query);

  const std::vector<LogIndex> original_indexes = resolve_originals(originals);
  for (size_t index = 0; index < queries.size(); ++index) {
    if (originals[index] == nullptr) continue;
    const PaymentInstruction& instruction = *queries[index].instruction;
    matches[index].duplicate_of = original_indexes[index];
    matches[index].is_late_original =
        !instruction.get_identity().is_flagged &&
        originals[index]->transaction.keys.message_key != instruction.keys.message_key;
  }
  previous_payments_.clear();
  return matches;
}

void PaymentSearch::update_probes(const std::vector<std::vector<PaymentProbe>>& probe_lists) {
  auto previous_results = std::exchange(probe_results_, {});
  std::vector<PaymentProbe> new_probes;
  std::vector<PaymentProbe> known_probes;
  for (const std::vector<PaymentProbe>& probes : probe_lists) {
    for (const PaymentProbe& probe : probes) {
      if (auto node = previous_results.extract(probe)) {
        probe_results_.insert(std::move(node));
        known_probes.push_back(probe);
      } else if (probe_results_.try_emplace(probe).second) {
        new_probes.push_back(probe);
      }
    }
  }
  searched_id_ = {.index = UINT64_MAX};
  for (std::span<const PaymentProbe> probes : {std::span(new_probes), std::span(known_probes)}) {
    for (size_t count = 0; !probes.empty(); probes = probes.subspan(count)) {
      count = std::min(probes.size(), max_searched_payment_count);
      fetch_collisions(probes.first(count));
    }
  }
}

void PaymentSearch::fetch_collisions(std::span<const PaymentProbe> probes) {
  PaymentQuery query{.member = client_.get_name(), .first_index = UINT64_MAX};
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
  const PaymentAnswer answer = client_.find_payments(std::move(query));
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

void PaymentSearch::visit_candidates(const std::vector<Query>& queries,
                                     const std::vector<std::vector<PaymentProbe>>& probe_lists,
                                     const std::function<void(size_t, const Candidates&)>& handler) {
  const auto candidates_by_probe = load_candidates(queries, probe_lists);
  // The candidates of one probe, split by whether the current message has them.
  struct Partition {
    Candidates foreign_payments;
    std::multimap<std::string_view, const RecordedPayment*> own_payments;  // By reference.
  };
  absl::flat_hash_map<PaymentProbe, Partition> partitions;
  for (size_t index = 0; index < queries.size(); ++index) {
    const PaymentInstruction& instruction = *queries[index].instruction;
    if (index > 0 && instruction.message != queries[index - 1].instruction->message) partitions.clear();
    Candidates candidates;
    for (const PaymentProbe& probe : probe_lists[index]) {
      const Candidates& payments = candidates_by_probe.at(probe);
      if (payments.empty() || instruction.message->get_transaction_count() == 1) {
        candidates.insert(candidates.end(), payments.begin(), payments.end());
        continue;
      }
      const auto [entry, is_new] = partitions.try_emplace(probe);
      auto& [foreign_payments, own_payments] = entry->second;
      for (const RecordedPayment* payment : std::span(payments).first(is_new ? payments.size() : 0)) {
        const PaymentTransaction& transaction = payment->transaction;
        if (instruction.message->contains_transaction(transaction.reference, transaction.keys)) {
          own_payments.emplace(transaction.reference, payment);
        } else {
          foreign_payments.push_back(payment);
        }
      }
      candidates.insert(candidates.end(), foreign_payments.begin(), foreign_payments.end());
      for (auto [own, end] = own_payments.equal_range(instruction.transfer.reference); own != end; ++own)
        candidates.push_back(own->second);
    }
    if (!candidates.empty()) handler(index, candidates);
  }
}

absl::flat_hash_map<PaymentProbe, PaymentSearch::Candidates> PaymentSearch::load_candidates(
    const std::vector<Query>& queries, const std::vector<std::vector<PaymentProbe>>& probe_lists) {
  // If only the unused references of one message have a probe, the payloads of that message are not read.
  absl::flat_hash_map<PaymentProbe, std::optional<ShortDigest>> skipped_digests;
  for (size_t index = 0; index < queries.size(); ++index) {
    const ShortDigest message_digest = queries[index].instruction->get_identity().message_digest;
    for (const PaymentProbe& probe : probe_lists[index]) {
      std::optional<ShortDigest>& digest = skipped_digests.try_emplace(probe, message_digest).first->second;
      if (digest != message_digest || queries[index].is_reference_used) digest.reset();
    }
  }
  const auto visit_indexes = [&](const PaymentProbe& probe, const auto& visitor) {
    for (const auto& [message_digest, indexes] : probe_results_.at(probe).indexes) {
      if (message_digest != skipped_digests.at(probe)) std::ranges::for_each(indexes, visitor);
    }
  };
  std::set<LogIndex> indexes;
  for (const auto& entry : skipped_digests)
    visit_indexes(entry.first, [&](LogIndex index) { indexes.insert(index); });
  load_payments(std::move(indexes));

  absl::flat_hash_map<PaymentProbe, Candidates> candidates_by_probe;
  for (const auto& entry : skipped_digests) {
    const PaymentProbe& probe = entry.first;
    Candidates& candidates = candidates_by_probe[probe];
    visit_indexes(probe, [&](LogIndex index) {
      for (const RecordedPayment& payment : payments_.at(index)) {
        if (probe.finds_transaction(payment.transaction)) candidates.push_back(&payment);
      }
    });
  }
  return candidates_by_probe;
}

void PaymentSearch::load_payments(std::set<LogIndex> indexes) {
  std::erase_if(indexes, [this](LogIndex index) {
    payments_.insert(previous_payments_.extract(index));
    return payments_.contains(index);
  });
  if (payments_.size() + indexes.size() > max_candidate_count) {
    throw_error(ErrorCode::invalid_argument,
                "over {} payments have the amounts and identifiers of these transactions, so they cannot be "
                "shown to be new; send them with a new MsgId, a TxId each and no flag",
                max_candidate_count);
  }
  reader_.read_entries(indexes, [this](const PaymentEntry& entry) {
    payments_[entry.receipt.get_index()] = entry.payment ? Payments{*entry.payment} : entry.marker_records;
  });
}

std::vector<LogIndex> PaymentSearch::resolve_originals(const Candidates& originals) {
  std::vector<std::string> ledger_references;
  for (const RecordedPayment* original : originals) {
    if (original != nullptr && original->is_marker_record)
      ledger_references.push_back(original->ledger_reference);
  }
  const std::vector<std::optional<Receipt>> first_uses = find_first_uses(client_, ledger_references);
  auto next_use = first_uses.begin();
  std::vector<LogIndex> indexes;
  for (const RecordedPayment* original : originals) {
    indexes.push_back(original == nullptr ? 0 : original->index);
    if (original == nullptr || !original->is_marker_record) continue;
    if (const std::optional<Receipt>& use = *next_use++) indexes.back() = use->get_index();
  }
  for (bool has_duplicate = true; std::exchange(has_duplicate, false);) {
    std::set<LogIndex> entry_indexes(indexes.begin(), indexes.end());
    entry_indexes.erase(0);
    load_payments(std::move(entry_indexes));
    for (LogIndex& index : indexes) {
      if (index == 0 || payments_.at(index).empty() || payments_.at(index).front().original_index == 0)
        continue;
      index = payments_.at(index).front().original_index;
      has_duplicate = true;
    }
  }
  return indexes;
}

}  // namespace lemark
