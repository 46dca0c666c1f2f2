#include "client/read_confirmation.h"

#include "api/reference.h"

namespace lemark {
namespace {

// These bound the receipts that a replica can make a client read by claiming an old state.
constexpr size_t max_comparison_page_count = 16;
constexpr uint64_t max_sequence_distance = max_comparison_page_count * max_page_transfer_count;

LogIndex get_end_index(const TransferPage& page) { return page.cursor_codec.decode_cursor(page.next_cursor); }

// Whether `other` has an entry that `page` has skipped.
bool omits_entry_of(const TransferPage& page, const TransferPage& other) {
  const auto end = std::ranges::upper_bound(other.receipts, get_end_index(page), {}, &Receipt::get_index);
  return !std::ranges::includes(page.receipts, std::span(other.receipts.begin(), end), {},
                                &Receipt::get_index, &Receipt::get_index);
}

bool names_one_use(const StatusQuery& query, const ReferenceKey& key) {
  return !query.first_use &&
         (key.created_at || (!key.created_day && is_uuid(normalize_reference(key.reference))));
}

}  // namespace

bool is_status_proved(const StatusQuery& query, const TransferAnswer& answer) {
  const auto* key = std::get_if<ReferenceKey>(&query.key);
  if (!answer.receipt || key == nullptr) return answer.receipt.has_value();
  const TransferBody transfer = answer.receipt->get_transfer();
  if (transfer.result.outcome == Outcome::duplicate || answer.is_open() || !names_one_use(query, *key))
    return false;
  return key->created_at ? transfer.fields.created_at == key->created_at
                         : transfer.result.outcome == Outcome::settled;
}

bool can_prove_status(const StatusQuery& query) {
  const auto* key = std::get_if<ReferenceKey>(&query.key);
  return query.include_receipt && (key == nullptr || names_one_use(query, *key));
}

std::optional<TransferAnswer> StatusConfirmation::add_answer(ReplicaId replica, TransferAnswer answer) {
  for (const auto& [other_replica, other] : answers_) {
    if (other_replica == replica || other.status != answer.status || other.id != answer.id ||
        other.payment_state != answer.payment_state)
      continue;
    answer.commit_index = std::min(answer.commit_index, other.commit_index);
    return answer;
  }
  answers_[replica] = std::move(answer);
  return std::nullopt;
}

BalanceComparison::BalanceComparison(const BalanceQuery& query, const BalanceAnswer& first,
                                     const BalanceAnswer& second)
    : feed_query_{.member = std::string(get_account_owner(query.account)),
                  .account = query.account,
                  .currency = query.currency,
                  .is_settled_only = true},
      older_(first),
      newer_(second) {
  if (std::pair(first.sequence, first.commit_index) > std::pair(second.sequence, second.commit_index))
    std::swap(older_, newer_);
  feed_query_.cursor = older_.commit_index;
  has_conflict_ = first.debit_cap_minor != second.debit_cap_minor ||
                  newer_.sequence - older_.sequence > max_sequence_distance;
}

std::optional<WatchQuery> BalanceComparison::get_next_query() const {
  if (has_conflict_ || older_.sequence == newer_.sequence || page_count_ == max_comparison_page_count)
    return std::nullopt;
  WatchQuery query = feed_query_;
  query.max_count = std::min<uint64_t>(newer_.sequence - older_.sequence, max_page_transfer_count);
  // A page that ends below the replica's commit index needs no barrier. That index is a checkpoint's.
  if (newer_.commit_index > 0 && newer_.commit_index - 1 > query.cursor)
    query.last_index = newer_.commit_index - 1;
  return query;
}

void BalanceComparison::add_page(const TransferPage& page) {
  ++page_count_;
  for (const Receipt& receipt : page.receipts) {
    if (older_.sequence == newer_.sequence) return;
    const auto [fields, commitment, result] = receipt.get_transfer();
    const bool is_debit = fields.debtor_account == feed_query_.account;
    const auto amount_minor = static_cast<int64_t>(fields.amount_minor);
    has_conflict_ |= (is_debit ? result.debtor_sequence : result.creditor_sequence) != ++older_.sequence ||
                     __builtin_add_overflow(older_.balance_minor, is_debit ? -amount_minor : amount_minor,
                                            &older_.balance_minor);
    older_.commit_index = receipt.get_index();
  }
  has_conflict_ |= page.is_at_end && older_.sequence != newer_.sequence;
  feed_query_.cursor = get_end_index(page);
}

std::optional<BalanceAnswer> BalanceComparison::get_confirmed_answer() const {
  const bool is_confirmed =
      !has_conflict_ && older_.sequence == newer_.sequence && older_.balance_minor == newer_.balance_minor;
  return is_confirmed ? std::optional(older_) : std::nullopt;
}

std::optional<TransferPage> PageConfirmation::add_page(ReplicaId replica, TransferPage page,
                                                       bool has_cursor) {
  std::erase_if(pages_, [&](const ReplicaPage& other) {
    return other.page.cursor_codec != page.cursor_codec || omits_entry_of(other.page, page);
  });
  if (std::ranges::any_of(pages_, [&](const ReplicaPage& other) { return omits_entry_of(page, other.page); }))
    return std::nullopt;
  const auto position = std::ranges::find_if(
      pages_, [&](const ReplicaPage& other) { return get_end_index(other.page) < get_end_index(page); });
  pages_.insert(position, {replica, std::move(page)});
  const ReplicaPage& longest = pages_.front();
  const auto confirmed = std::ranges::find_if(
      pages_, [&](const ReplicaPage& other) { return other.replica != longest.replica; });
  if (confirmed == pages_.end()) return std::nullopt;

  ReplicaSet replicas_at_end = 0;
  for (const auto& [other_replica, other] : pages_) {
    if (other.is_at_end && other.receipts.size() <= confirmed->page.receipts.size())
      replicas_at_end |= to_replica_set(other_replica);
  }
  const bool is_at_end = std::popcount(replicas_at_end) > 1;
  // Otherwise the shorter page may be a bad replica's, which would hold the feed back.
  const bool is_as_long =
      confirmed->page.next_cursor == longest.page.next_cursor || (has_cursor && is_at_end);
  if (!is_as_long && pages_.size() == 2) return std::nullopt;
  confirmed->page.is_at_end = is_at_end;
  return std::move(confirmed->page);
}

std::optional<PaymentAnswer> SearchConfirmation::add_page(ReplicaId replica, PaymentAnswer page) {
  std::erase_if(pages_, [&](const auto& entry) { return entry.first == replica; });
  pages_.emplace_back(replica, std::move(page));
  std::ranges::sort(pages_, std::greater{}, [](const auto& entry) { return entry.second.searched_id.index; });
  for (size_t index = 1; index < pages_.size(); ++index) {
    const PaymentAnswer& shorter = pages_[index].second;
    for (const auto& [other_replica, longer] : std::span(pages_).first(index)) {
      const auto end = std::ranges::find_if(longer.candidates, [&](const PaymentCandidate& candidate) {
        return candidate.index > shorter.searched_id.index;
      });
      const bool is_equivalent =
          end == longer.candidates.end() && longer.has_next_page() == shorter.has_next_page();
      if (std::ranges::equal(std::span(longer.candidates.begin(), end), shorter.candidates) &&
          (is_equivalent || index + 1 < pages_.size()))
        return shorter;
    }
  }
  return std::nullopt;
}

std::optional<OpenPaymentsAnswer> ListConfirmation::add_page(ReplicaId replica, OpenPaymentsAnswer page) {
  for (const auto& [other_replica, other] : pages_) {
    const bool is_older = page.commit_index < other.commit_index;
    const OpenPaymentsAnswer& older = is_older ? page : other;
    const OpenPaymentsAnswer& newer = is_older ? other : page;
    // The older page may be a bad replica's, whose commit_index must not hide the other's payments.
    const bool is_prefix = std::ranges::mismatch(older.payments, newer.payments).in1 == older.payments.end();
    const bool is_equal = older.payments.size() == newer.payments.size() && older.has_more == newer.has_more;
    if (other_replica == replica || !is_prefix || older.pause_id != newer.pause_id) continue;
    if (is_equal) return older;
    if (older.payments.empty()) continue;
    OpenPaymentsAnswer confirmed = older;
    confirmed.has_more = true;
    return confirmed;
  }
  pages_[replica] = std::move(page);
  return std::nullopt;
}

}  // namespace lemark
