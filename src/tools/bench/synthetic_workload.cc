#include <fmt/compile.h>

#include <boost/random/discrete_distribution.hpp>
#include <cmath>

#include "tools/bench/parallel_requests.h"
#include "tools/bench/workload.h"

namespace lemark {
namespace {

constexpr uint64_t max_transfer_amount_minor = 10'000;
constexpr double requests_per_thread_second = 60'000;
constexpr size_t connect_window_size = 40;
constexpr size_t setup_window_size = 16'384;

// Sampling takes constant time. The weight of index i is 1 / (i + 1).
using ZipfDistribution = boost::random::discrete_distribution<size_t>;

ZipfDistribution create_zipf_distribution(size_t size) {
  std::vector<double> weights(size);
  for (size_t index = 0; index < size; ++index) weights[index] = 1 / static_cast<double>(index + 1);
  return ZipfDistribution(weights);
}

// The first currency in which every member has a settlement account.
const CurrencyRecord& select_currency(const MemberPool& members) {
  for (const CurrencyRecord& currency : members.get_configuration().currencies) {
    size_t holder_count = 0;
    for (size_t index = 0; index < members.get_member_count(); ++index) {
      holder_count +=
          std::ranges::count(members.get_member(index).debit_caps, currency.code, &DebitCap::currency);
    }
    if (holder_count == members.get_member_count()) return currency;
  }
  throw_error(ErrorCode::invalid_argument, "the members have no currency in common");
}

std::optional<Error> find_setup_error(const TrackedAccount& account, const Result<TransferAnswer>& result) {
  if (const auto* error = std::get_if<Error>(&result)) return *error;
  const auto& receipt = std::get<TransferAnswer>(result).receipt;
  if (receipt && receipt->get_transfer().result.outcome == Outcome::settled) return std::nullopt;
  return Error(ErrorCode::invalid_argument,
               fmt::format("account {}: {}", account.name,
                           receipt ? describe_outcome(receipt->get_transfer().result.outcome) : "expired"));
}

// That of a message with one transaction, which has a TxId and an EndToEndId. Its hashes are as good as
// random.
PaymentIdentity generate_identity(RandomGenerator& generator) {
  const auto generate_hash = [&] { return generator() >> 1 | 1; };
  return {.message_key = generate_hash(),
          .message_digest = generate_hash(),
          .fingerprints = {{FingerprintKind::transaction_id, generate_hash()},
                           {FingerprintKind::instruction, generate_hash(), /*is_weak=*/true},
                           {FingerprintKind::values, generate_hash(), /*is_weak=*/true}}};
}

// Account i belongs to member i % member_count, and has rank i / member_count among its accounts.
class SyntheticWorkload final : public Workload {
 public:
  SyntheticWorkload(const BenchOptions& options, MemberPool& members)
      : options_(options),
        members_(members),
        currency_(select_currency(members)),
        payloads_(options.payload_kind, options.payload_bytes, std::random_device{}()),
        rates_(members.list_rates()),
        rank_distribution_(create_zipf_distribution(get_accounts_per_member())) {
    for (size_t index = 0; index < get_accounts_per_member() * members.get_member_count(); ++index) {
      const size_t member_index = index % members.get_member_count();
      accounts_.emplace_back(fmt::format("{}/{}-{}", members.get_member(member_index).name, run_id_,
                                         index / members.get_member_count()),
                             currency_.code, member_index);
    }
  }

  void prepare_accounts(LoadRunner& /*runner*/) override {
    const auto build_opening = [this](size_t index) {
      return TransferRequest{.operation = Operation::open_account,
                             .reference = fmt::format("{}-open-{}", run_id_, index),
                             .debtor_account = accounts_[index].name};
    };
    // These open every connection, a few at a time, so that no TLS handshake times out in a queue.
    const size_t connection_count = members_.get_connection_count();
    submit_per_account("connecting", &MemberPool::submit_transfer, 0, connection_count,
                       std::max<size_t>(members_.scale_count(connect_window_size), 1), build_opening);
    submit_per_account("opening accounts", &MemberPool::submit_bulk_transfer, connection_count,
                       accounts_.size(), setup_window_size, build_opening);
    const std::vector<double> rank_shares = rank_distribution_.probabilities();
    submit_per_account(
        "funding accounts", &MemberPool::submit_bulk_transfer, 0, accounts_.size(), setup_window_size,
        [&](size_t index) {
          TrackedAccount& account = accounts_[index];
          // A balance is a random walk. This funding is about ten standard deviations of it.
          const double debit_count =
              estimate_transfer_count(account.member_index) * rank_shares[index / rates_.size()];
          // Payments to other processes do not return to this account.
          const double drift_count = has_remote_creditors() ? debit_count / 2 : 0;
          const auto amount_minor = static_cast<uint64_t>(10 + 8 * std::sqrt(debit_count) + drift_count) *
                                    max_transfer_amount_minor;
          account.apply_settlement(static_cast<int64_t>(amount_minor), 1);
          return TransferRequest{.reference = format_funding_reference(index),
                                 .debtor_account = members_.get_member(account.member_index).name,
                                 .creditor_account = account.name,
                                 .amount_minor = amount_minor};
        });
    if (options_.read_fraction > 0) connect_readers();
  }

  Duration get_duration() const override { return to_duration(options_.duration_seconds); }

  size_t get_thread_count() const override {
    return get_sender_count() + (options_.bulk_transfer_count > 0 ? 1 : 0);
  }

  void send_requests(LoadRunner& runner, size_t thread_index) override {
    RandomGenerator generator(std::random_device{}());
    const size_t sender_count = get_sender_count();
    if (thread_index == sender_count) return send_bulk_files(runner, generator);
    ArrivalSchedule schedule(options_, rates_, burst_seed_, thread_index, sender_count);
    const auto select_member = [&] { return schedule.select_member(generator); };
    const double reads_per_transfer = options_.read_fraction / (1 - options_.read_fraction);
    double due_read_count = 0;
    std::optional<double> next_seconds = schedule.take_arrival(generator);
    for (uint64_t number = thread_index; next_seconds; number += sender_count) {
      const double seconds = *next_seconds;
      runner.send_transfer(to_duration(seconds), generate_transfer(generate_reference(number, generator),
                                                                   runner.to_timestamp(to_duration(seconds)),
                                                                   select_member, generator));
      next_seconds = schedule.take_arrival(generator);
      due_read_count += reads_per_transfer;
      // The reads that are due are spread over the time until this thread's next transfer.
      const auto read_count = static_cast<size_t>(due_read_count);
      due_read_count -= static_cast<double>(read_count);
      for (size_t index = 0; index < read_count; ++index) {
        const double read_seconds = std::lerp(seconds, next_seconds.value_or(options_.duration_seconds),
                                              static_cast<double>(index) / static_cast<double>(read_count));
        send_read(runner, to_duration(read_seconds), select_account(select_member(), generator), generator);
      }
    }
  }

  const AccountList& get_accounts() const override { return accounts_; }

 private:
  bool has_remote_creditors() const { return options_.follows_feeds && options_.is_ledger_wide; }

  size_t get_sender_count() const {
    double rate = 0;
    for (const MemberRate& member : rates_)
      rate += member.base_rate * options_.burst_factor + member.surge_rate;
    const double size_factor = std::max(1.0, static_cast<double>(options_.payload_bytes) / 2048);
    const double thread_count =
        std::ceil(rate / (1 - options_.read_fraction) * size_factor / requests_per_thread_second);
    return std::min(static_cast<size_t>(thread_count), size_t{16});
  }

  double estimate_transfer_count(size_t member_index) const {
    const double file_count = std::ceil(options_.duration_seconds / options_.bulk_interval_seconds /
                                        static_cast<double>(members_.get_population_size()));
    return rates_[member_index].base_rate * options_.duration_seconds +
           rates_[member_index].surge_rate * options_.surge_duration_seconds +
           file_count * static_cast<double>(options_.bulk_transfer_count);
  }

  // The members take turns, the busiest first. A file is due in the middle of its interval.
  void send_bulk_files(LoadRunner& runner, RandomGenerator& generator) {
    for (size_t file_index = 0;; ++file_index) {
      const double seconds = (static_cast<double>(file_index) + 0.5) * options_.bulk_interval_seconds;
      if (seconds >= options_.duration_seconds) return;
      for (size_t member_index = 0; member_index < rates_.size(); ++member_index) {
        if (members_.get_rank(member_index) != file_index % members_.get_population_size()) continue;
        for (size_t row_index = 0; row_index < options_.bulk_transfer_count; ++row_index) {
          ScheduledTransfer transfer = generate_transfer(
              options_.has_uuid_references ? generate_reference(0, generator)
                                           : fmt::format("{}-{}-{}", run_id_, file_index, row_index),
              runner.to_timestamp(to_duration(seconds)), [&] { return member_index; }, generator);
          transfer.is_bulk = true;
          runner.send_transfer(to_duration(seconds), std::move(transfer));
        }
      }
    }
  }

  // Setup uses every connection, and a transfer needs two accounts.
  size_t get_accounts_per_member() const {
    const size_t account_count =
        std::max({members_.scale_count(options_.account_count), members_.get_connection_count(), size_t{2}});
    return (account_count + members_.get_member_count() - 1) / members_.get_member_count();
  }

  void submit_per_account(std::string_view activity, decltype(&MemberPool::submit_transfer) submit,
                          size_t first_index, size_t end_index, size_t window_size,
                          const std::function<TransferRequest(size_t)>& build_request) {
    run_parallel_requests(
        activity, end_index - first_index, window_size, [&](size_t offset, RequestCompletion complete) {
          const size_t index = first_index + offset;
          TransferRequest request = build_request(index);
          request.created_at = get_current_timestamp();
          request.currency = currency_.code;
          std::invoke(submit, members_, accounts_[index].member_index, std::move(request),
                      [this, index, complete = std::move(complete)](const Result<TransferAnswer>& result) {
                        complete(find_setup_error(accounts_[index], result));
                      });
        });
  }

  // The concurrent reads of one round go to one replica, and the next round to the next replica.
  void connect_readers() {
    AccountList settlement_accounts;
    for (size_t index = 0; index < members_.get_member_count(); ++index) {
      settlement_accounts.emplace_back(members_.get_member(index).name, currency_.code, index);
    }
    for (size_t round = 0; round < 2 * members_.get_configuration().replicas.size(); ++round) {
      read_accounts("connecting", members_, settlement_accounts, [](size_t, const BalanceAnswer&) {});
    }
  }

  TrackedAccount& select_account(size_t member_index, RandomGenerator& generator) {
    return accounts_[rank_distribution_(generator) * members_.get_member_count() + member_index];
  }

  std::string format_funding_reference(size_t account_index) const {
    return fmt::format("{}-fund-{}", run_id_, account_index);
  }

  std::string generate_reference(uint64_t number, RandomGenerator& generator) const {
    if (!options_.has_uuid_references) return fmt::format(FMT_COMPILE("{}-{}"), run_id_, number);
    std::string reference;
    append_uetr(reference, generator);
    return reference;
  }

  template <typename SelectMember>
  ScheduledTransfer generate_transfer(std::string reference, Timestamp send_time,
                                      const SelectMember& select_member, RandomGenerator& generator) {
    ScheduledTransfer transfer;
    // Both are drawn again, so that every account's expected debits equal its expected credits.
    while (transfer.debtor == transfer.creditor) {
      transfer.debtor = &select_account(select_member(), generator);
      transfer.creditor = &select_account(select_member(), generator);
    }
    transfer.member_index = transfer.debtor->member_index;
    TransferRequest& request = transfer.request;
    request = {.reference = std::move(reference),
               .created_at = options_.follows_feeds ? send_time : get_current_timestamp(),
               .debtor_account = transfer.debtor->name,
               .creditor_account = transfer.creditor->name,
               .amount_minor = 1 + generator() % max_transfer_amount_minor,
               .currency = currency_.code};
    const MemberRecord* creditor = &members_.get_member(transfer.creditor->member_index);
    if (has_remote_creditors()) {
      const MemberRecord& drawn = members_.get_configuration().members[member_distribution_(generator)];
      // Of another process's accounts, only the settlement account has a known name.
      if (!members_.find_member_index(drawn.name)) {
        creditor = &drawn;
        request.creditor_account = drawn.name;
        transfer.creditor = nullptr;
      }
    }
    if (options_.has_identities) request.condition.identity = generate_identity(generator);
    request.payload = payloads_.generate_payload(
        request, format_amount(static_cast<int64_t>(request.amount_minor), currency_.minor_digits),
        members_.get_member(transfer.member_index).bic, creditor->bic, generator);
    return transfer;
  }

  void send_read(LoadRunner& runner, Duration offset, const TrackedAccount& account,
                 RandomGenerator& generator) {
    ReadKind kind = options_.read_kind;
    if (kind == ReadKind::mixed) kind = generator() % 2 == 0 ? ReadKind::balance : ReadKind::status;
    if (kind == ReadKind::balance) return runner.send_balance_read(offset, account.member_index, account);
    if (kind == ReadKind::old_receipt) {
      const size_t index = generator() % accounts_.size();
      const size_t member_index = accounts_[index].member_index;
      ReferenceKey key{members_.get_member(member_index).name, format_funding_reference(index)};
      return runner.send_status_read(offset, member_index, {.key = std::move(key), .include_receipt = true},
                                     true);
    }
    ReferenceKey key{members_.get_member(account.member_index).name,
                     runner.get_receipted_reference(account.member_index)};
    if (key.reference.empty()) key.reference = format_funding_reference(account.member_index);
    runner.send_status_read(offset, account.member_index,
                            {.key = std::move(key), .include_receipt = kind == ReadKind::receipt}, true);
  }

  const BenchOptions& options_;
  MemberPool& members_;
  const CurrencyRecord& currency_;
  const std::string run_id_ = generate_run_id();
  const PayloadGenerator payloads_;
  const uint64_t burst_seed_ = std::random_device{}();
  const std::vector<MemberRate> rates_;
  const ZipfDistribution rank_distribution_;
  const ZipfDistribution member_distribution_ = create_zipf_distribution(members_.get_population_size());
  AccountList accounts_;
};

}  // namespace

std::unique_ptr<Workload> create_synthetic_workload(const BenchOptions& options, MemberPool& members) {
  return std::make_unique<SyntheticWorkload>(options, members);
}

}  // namespace lemark
