// Generated histories on the real execution, snapshots and rules for resends. Each payment has a hidden true
// identity, and the network withholds, repeats and reorders signed batches, as a dishonest replica can.

#include <random>

#include "execution_model/memory_model.h"
#include "ledger/frame_check.h"
#include "payments/resend_rules.h"
#include "unit/payment_history/ledger_pair.h"

namespace lemark {
namespace {

constexpr uint64_t history_window_seconds = 150;

struct TruePayment {
  size_t group = 0;  // The payments of a group have equal values.
  size_t settled_count = 0;
  bool has_expired = false;
  bool has_distinct_transaction_id = false;  // It is a recurring payment that no other resembles.
};

struct PaymentGroup {
  size_t payment_count = 0;
  bool has_doubtful_resend = false;  // It has a flag or a new UETR, so it can match an equal payment.
};

struct DatedTransaction : PaymentTransaction {
  Timestamp created_at = 0;
};

struct GeneratedMessage {
  std::vector<DatedTransaction> transactions;
  std::vector<size_t> payment_indexes;  // No rule reads them.
  MessageSummary summary;
  bool is_resend = false;
  size_t recorded_count = 0;  // Of the transactions whose identity has an entry.
};

struct PaymentRequest {
  GeneratedMessage* message = nullptr;
  size_t offset = 0;
  bool is_answered = false;

  const DatedTransaction& get_transaction() const { return message->transactions[offset]; }
};

struct SentBatch {
  SharedBatch batch;
  std::vector<PaymentRequest*> requests;
};

struct SenderStream {
  uint64_t sent_sequence = 0;
  uint64_t answered_sequence = 0;
  uint64_t executed_sequence = 0;
};

using DispositionCounts = std::map<Disposition, size_t>;

class GeneratedHistory {
 public:
  GeneratedHistory(uint64_t seed, FormatVersion version, DispositionCounts& counts)
      : random_(seed), counts_(counts) {
    ledgers_.version = version;
  }

  void run_history() {
    for (int step = 0; step < 150; ++step) run_step();
    // An honest network delivers each batch at once.
    for (int step = 0; !network_.empty(); ++step) {
      ASSERT_LT(step, 10'000) << "the requests do not finish";
      const SentBatch sent = network_.back();
      network_.pop_back();
      commit_frame({sent}, false);
    }
    for (const TruePayment& payment : payments_) {
      const PaymentGroup& group = groups_[payment.group];
      const bool is_distinguishable =
          group.payment_count == 1 || !group.has_doubtful_resend || payment.has_distinct_transaction_id;
      EXPECT_LE(payment.settled_count, 1) << "group " << payment.group << log_;
      EXPECT_GE(payment.settled_count, is_distinguishable && !payment.has_expired ? 1 : 0)
          << "group " << payment.group << log_;
    }
  }

 private:
  size_t draw_below(size_t limit) { return random_() % limit; }
  bool draw_percent(size_t percent) { return draw_below(100) < percent; }
  int64_t draw_key() { return static_cast<int64_t>(random_() >> 1 | 1); }
  std::string draw_uetr() { return fmt::format("00000000-0000-4000-8000-{:012x}", random_() >> 16); }

  void run_step() {
    const size_t choice = draw_below(100);
    if (choice < 12 || messages_.empty()) return send_new_payments();
    if (choice < 16) return send_recurring_payment();
    if (choice < 36) return resend_message(draw_message(), /*is_complete=*/false);
    if (choice < 40) {
      ledgers_.time += draw_below(60) * one_second;
    } else if (choice < 46) {
      ledgers_.roll_back_frames({list_batches(draw_batches(100)), list_batches(draw_batches(100))});
      ++ledgers_.term;
    } else if (choice < 50 && !unseen_originals_.empty()) {
      send_redated_original();
    } else {
      commit_frame(draw_batches(25), draw_percent(12));
    }
  }

  void add_payment(GeneratedMessage& message, const TransactionKeys& keys, size_t group) {
    message.transactions.push_back({{draw_uetr(), keys, false}, ++ledgers_.time});
    message.payment_indexes.push_back(payments_.size());
    payments_.push_back({group});
    ++groups_[group].payment_count;
  }

  void send_new_payments() {
    const bool reuses_message_id = !messages_.empty() && draw_percent(30);
    TransactionKeys keys{.message_key = reuses_message_id ? draw_message().transactions[0].keys.message_key
                                                          : draw_key()};
    GeneratedMessage message;
    for (size_t count = 1 + draw_below(3); count > 0; --count) {
      // Otherwise the payment equals the previous one, as salaries do.
      if (message.transactions.empty() || draw_percent(70)) {
        groups_.emplace_back();
        keys = {draw_key(),       draw_percent(50) ? 1 : 0, 1, draw_key(), keys.message_key,
                draw_percent(30), draw_percent(50)};
      }
      if (keys.transaction_id_key != 0) keys.transaction_id_key = draw_key();
      if (keys.has_instruction_id) keys.instruction_key = draw_key();
      add_payment(message, keys, groups_.size() - 1);
    }
    if (draw_percent(60)) return send_message(std::move(message));
    // The original does not reach the ledger, which also models one that a disaster recovery has revoked.
    unseen_originals_.push_back(message);
    resend_message(messages_.emplace_back(std::move(message)), /*is_complete=*/true);
  }

  void send_redated_original() {
    GeneratedMessage message = std::move(unseen_originals_.front());
    unseen_originals_.pop_front();
    for (DatedTransaction& transaction : message.transactions) transaction.created_at = ++ledgers_.time;
    send_message(std::move(message));
  }

  void send_recurring_payment() {
    const GeneratedMessage& earlier = draw_message();
    TransactionKeys keys = earlier.transactions[0].keys;
    keys.message_key = draw_key();
    keys.date_key = draw_key();
    if (keys.transaction_id_key != 0) keys.transaction_id_key = draw_key();
    GeneratedMessage message;
    add_payment(message, keys, payments_[earlier.payment_indexes[0]].group);
    payments_.back().has_distinct_transaction_id = keys.transaction_id_key != 0;
    send_message(std::move(message));
  }

  // Each resend keeps a link to its payment that does not depend on which of the two arrives first.
  void resend_message(const GeneratedMessage& earlier, bool is_complete) {
    const bool is_recorded = earlier.recorded_count == earlier.transactions.size();
    const bool has_transaction_id_links =
        ledgers_.version >= format_version_5 &&
        std::ranges::all_of(earlier.transactions,
                            [](const auto& transaction) { return transaction.keys.transaction_id_key != 0; });
    const bool is_flagged =
        draw_percent(40) || (!is_recorded && earlier.is_resend && !has_transaction_id_links);
    const bool has_new_uetrs = draw_percent(60);
    const bool has_new_message_id = draw_percent(50) && (is_flagged || (is_recorded && !has_new_uetrs));
    const bool has_new_time = draw_percent(70);
    const bool has_new_instruction_ids = has_new_uetrs && draw_percent(60);
    const int64_t message_key = draw_key();
    GeneratedMessage message{.is_resend = true};
    for (size_t offset = 0; offset < earlier.transactions.size(); ++offset) {
      PaymentGroup& group = groups_[payments_[earlier.payment_indexes[offset]].group];
      if (!is_complete && offset > 0 && group.payment_count == 1 && draw_percent(30)) continue;
      DatedTransaction& transaction = message.transactions.emplace_back(earlier.transactions[offset]);
      message.payment_indexes.push_back(earlier.payment_indexes[offset]);
      transaction.is_flagged = is_flagged;
      if (has_new_uetrs) transaction.reference = draw_uetr();
      if (has_new_message_id) transaction.keys.message_key = message_key;
      if (has_new_time) transaction.created_at = ++ledgers_.time;
      if (has_new_instruction_ids && transaction.keys.has_instruction_id)
        transaction.keys.instruction_key = draw_key();
      group.has_doubtful_resend |= is_flagged || has_new_uetrs;
    }
    send_message(std::move(message));
  }

  const GeneratedMessage& draw_message() {
    return messages_[messages_.size() - 1 -
                     draw_below(std::min<size_t>(messages_.size(), draw_percent(60) ? 3 : 1000))];
  }

  void send_message(GeneratedMessage content) {
    GeneratedMessage& message = messages_.emplace_back(std::move(content));
    for (const PaymentTransaction& transaction : message.transactions)
      message.summary.add_transaction(transaction.reference, transaction.keys);
    message.summary.finish_message();
    for (size_t offset = 0; offset < message.transactions.size(); ++offset)
      queue_transfer(requests_.emplace_back(PaymentRequest{&message, offset}));
    send_queued_transfers();
  }

  void queue_transfer(PaymentRequest& request, std::optional<EntryId> searched_id = {},
                      std::optional<LogIndex> duplicate_of = {}) {
    const DatedTransaction& transaction = request.get_transaction();
    const PaymentIdentity identity = request.message->summary.create_identity(transaction);
    queued_requests_.push_back(&request);
    queued_transfers_.push_back({.reference = (draw_percent(10) ? " " : "") + transaction.reference,
                                 .created_at = duplicate_of ? ledgers_.time : transaction.created_at,
                                 .condition = {true, identity, searched_id, duplicate_of}});
  }

  void send_queued_transfers() {
    if (queued_requests_.empty()) return;
    const size_t stream_id = draw_below(streams_.size());
    SenderStream& stream = streams_[stream_id];
    const bool follows_previous = stream.answered_sequence < stream.sent_sequence;
    const StreamPosition position{stream_id, ++stream.sent_sequence, follows_previous};
    network_.push_back({make_stream_batch("bank01", std::exchange(queued_transfers_, {}), position),
                        std::exchange(queued_requests_, {})});
  }

  // A batch stays in the network with a probability of `repetition_percent`.
  std::vector<SentBatch> draw_batches(size_t repetition_percent) {
    std::vector<SentBatch> batches;
    for (size_t count = 1 + draw_below(4); count > 0 && !network_.empty(); --count) {
      const auto sent =
          network_.end() - 1 -
          static_cast<ptrdiff_t>(draw_below(std::min<size_t>(network_.size(), draw_percent(70) ? 3 : 1000)));
      batches.push_back(*sent);
      if (!draw_percent(repetition_percent)) network_.erase(sent);
    }
    return batches;
  }

  static std::vector<SharedBatch> list_batches(const std::vector<SentBatch>& sent_batches) {
    std::vector<SharedBatch> batches;
    std::ranges::transform(sent_batches, std::back_inserter(batches), &SentBatch::batch);
    return batches;
  }

  void commit_frame(const std::vector<SentBatch>& sent_batches, bool takes_snapshot) {
    const std::vector<SharedBatch> batches = list_batches(sent_batches);
    const FrameOutput output = ledgers_.commit_batches(batches, takes_snapshot);
    if (takes_snapshot && draw_percent(50)) ledgers_.restore_snapshot();
    const std::vector<SignedItem> items = list_signed_items(takes_snapshot ? 1 : 0, batches, output.results);
    for (size_t offset = 0; offset < output.leaves.size(); ++offset) {
      model_.check_leaf(KeyedLeaf(parse_leaf(output.leaves.get_leaf(offset)), ledgers_.version,
                                  offset < items.size() ? items[offset] : SignedItem()));
    }
    auto result = output.results.begin();
    LogIndex index = output.first_index + (takes_snapshot ? 1 : 0);
    for (const SentBatch& sent : sent_batches) {
      const LogIndex first_index = index;
      const bool has_advanced = is_stream_advance(*result);
      for (const PaymentRequest* request : sent.requests) {
        if (result->disposition == Disposition::appended) record_entry(*request, index++, result->result);
        ++counts_[result++->disposition];
      }
      check_stream(sent.batch->stream.value(), has_advanced || index > first_index);
    }
    result = output.results.begin();
    for (const SentBatch& sent : sent_batches) {
      for (size_t offset = 0; offset < sent.requests.size(); ++offset)
        handle_result(*sent.requests[offset], sent.batch->items[offset].condition, *result++);
      send_queued_transfers();
    }
  }

  void check_stream(const StreamPosition& position, bool has_executed) {
    SenderStream& stream = streams_[position.stream_id];
    stream.answered_sequence = std::max(stream.answered_sequence, position.sequence);
    if (!has_executed) return;
    const uint64_t previous_sequence = std::exchange(stream.executed_sequence, position.sequence);
    EXPECT_LT(previous_sequence, position.sequence);
    EXPECT_TRUE(!position.follows_previous || previous_sequence + 1 == position.sequence);
  }

  TruePayment& get_payment(const PaymentRequest& request) {
    return payments_[request.message->payment_indexes[request.offset]];
  }

  void record_entry(const PaymentRequest& request, LogIndex index, const ExecutionResult& result) {
    const DatedTransaction& transaction = request.get_transaction();
    log_ += fmt::format(
        "\n{}: payment {} of group {}, UETR {}, MsgId {}, TxId {}, flag {}, created_at {}, original {}",
        index, request.message->payment_indexes[request.offset], get_payment(request).group,
        transaction.reference, transaction.keys.message_key, transaction.keys.transaction_id_key,
        transaction.is_flagged, transaction.created_at, result.detail);
    const bool is_settled = result.outcome == Outcome::settled;
    EXPECT_FALSE(is_settled && expired_transfers_.contains({transaction.reference, transaction.created_at}));
    get_payment(request).settled_count += is_settled ? 1 : 0;
    const LogIndex first_index = first_uses_.try_emplace(transaction.reference, index).first->second;
    EXPECT_EQ(ledgers_.get_ledger().find_reference("bank01", transaction.reference).value_or(first_index),
              first_index);
    entries_[index] = {.transaction = transaction,
                       .ledger_reference = transaction.reference,
                       .id = {.index = index},
                       .original_index = static_cast<LogIndex>(result.detail),
                       .is_rejected = !is_settled,
                       .is_identified = !request.message->summary.create_identity(transaction).is_ambiguous};
  }

  void handle_result(PaymentRequest& request, const TransferCondition& condition,
                     const TransferResult& result) {
    const DatedTransaction& transaction = request.get_transaction();
    const auto is_own_entry = [&](const RecordedPayment& entry) {
      return entry.ledger_reference == transaction.reference &&
             entry.transaction.keys.message_key == transaction.keys.message_key;
    };
    EXPECT_TRUE(result.disposition != Disposition::retry || is_own_entry(entries_.at(result.result.detail)));
    if (request.is_answered) return;
    if (result.disposition == Disposition::out_of_order)
      return queue_transfer(request, condition.searched_id, condition.duplicate_of);
    if (std::ranges::any_of(entries_, [&](const auto& entry) { return is_own_entry(entry.second); })) {
      request.is_answered = true;
      ++request.message->recorded_count;
      return;
    }
    const std::optional<LogIndex> original_index = search_history(request);
    if (original_index || result.disposition != Disposition::too_old)
      return queue_transfer(request, ledgers_.get_last_id(), original_index);
    request.is_answered = get_payment(request).has_expired = true;
    expired_transfers_.emplace(transaction.reference, transaction.created_at);
  }

  std::optional<LogIndex> search_history(const PaymentRequest& request) const {
    const DatedTransaction& transaction = request.get_transaction();
    if (first_uses_.contains(transaction.reference)) return first_uses_.at(transaction.reference);
    const std::vector<PaymentProbe> probes = list_payment_probes(transaction);
    std::vector<const RecordedPayment*> candidates;
    for (const auto& entry : entries_) {
      const PaymentTransaction& other = entry.second.transaction;
      const auto is_selected = [&](const PaymentProbe& probe) {
        return (probe.message_key == 0 || std::cmp_equal(probe.message_key, other.keys.message_key)) &&
               (!probe.is_flagged_only || other.is_flagged) &&
               std::ranges::any_of(list_fingerprints(other.keys, other.is_flagged),
                                   std::bind_front(&Fingerprint::collides_with, probe.fingerprint));
      };
      if (std::ranges::any_of(probes, is_selected) &&
          (other.reference == transaction.reference || !request.message->summary.contains_transaction(other)))
        candidates.push_back(&entry.second);
    }
    const RecordedPayment* original = find_links({transaction}, candidates).original;
    while (original != nullptr && original->original_index != 0)
      original = &entries_.at(original->original_index);
    return original != nullptr ? std::optional(original->id.index) : std::nullopt;
  }

  std::mt19937_64 random_;
  DispositionCounts& counts_;
  const Configuration genesis_ = make_genesis(3, 1'000'000'000, history_window_seconds);
  const ExecutionLimits limits_{.horizon_entry_count = uint64_t{2} << draw_below(7),
                                .min_sealed_record_count = size_t{1} << draw_below(7)};
  LedgerPair ledgers_{genesis_, limits_};
  MemoryModel model_{genesis_, limits_.horizon_entry_count};

  std::vector<TruePayment> payments_;
  std::vector<PaymentGroup> groups_;
  std::deque<GeneratedMessage> messages_;
  std::deque<GeneratedMessage> unseen_originals_;
  std::deque<PaymentRequest> requests_;
  std::array<SenderStream, 6> streams_;
  std::vector<PaymentRequest*> queued_requests_;
  std::vector<TestTransfer> queued_transfers_;
  std::vector<SentBatch> network_;

  std::map<LogIndex, RecordedPayment> entries_;
  std::map<std::string, LogIndex> first_uses_;
  std::set<std::pair<std::string, Timestamp>> expired_transfers_;
  std::string log_;
};

// LEMARK_HISTORY_COUNT selects a longer run.
TEST(GeneratedHistoryTest, EachPaymentSettlesOnceAndInOrder) {
  const char* count_text = std::getenv("LEMARK_HISTORY_COUNT");
  const uint64_t history_count = count_text != nullptr ? std::stoull(count_text) : 100;
  DispositionCounts counts;
  for (uint64_t seed = 1; seed <= history_count && !HasFailure(); ++seed) {
    for (const FormatVersion version : {format_version_4, max_format_version}) {
      SCOPED_TRACE(fmt::format("seed {}, version {}", seed, version));
      GeneratedHistory(seed, version, counts).run_history();
    }
  }
  for (const Disposition disposition :
       {Disposition::appended, Disposition::retry, Disposition::too_old, Disposition::reference_used,
        Disposition::search_required, Disposition::out_of_order}) {
    RecordProperty(fmt::format("disposition_{}", static_cast<int>(disposition)),
                   std::to_string(counts[disposition]));
    EXPECT_GT(counts[disposition], 0) << static_cast<int>(disposition);
  }
}

}  // namespace
}  // namespace lemark
