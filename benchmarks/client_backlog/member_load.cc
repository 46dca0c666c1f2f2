// One member's program on the C++ library, for client_backlog.py. Prints one JSON line every 250 ms, and a
// summary once every transfer has a receipt.

#include <absl/flags/flag.h>
#include <absl/flags/parse.h>

#include <deque>
#include <random>
#include <thread>

#include "client/client.h"
#include "crypto/key_file.h"

// NOLINTBEGIN
ABSL_FLAG(std::string, directory, "", "that of `lemark cluster up`");
ABSL_FLAG(std::string, member, "bank01", "the debtor");
ABSL_FLAG(size_t, clients, 48, "clients on the context");
ABSL_FLAG(size_t, threads, 1, "threads of the context");
ABSL_FLAG(size_t, max_batch_size, 1, "as in ClientOptions");
ABSL_FLAG(int, timeout_ms, 30'000, "as in ClientOptions");
ABSL_FLAG(double, rate, 1000, "new transfers per second");
ABSL_FLAG(double, duration, 10, "seconds with new transfers");
ABSL_FLAG(double, burst_rate, 0, "further transfers per second, from the start");
ABSL_FLAG(double, burst_duration, 0, "seconds");
ABSL_FLAG(size_t, max_unanswered, SIZE_MAX, "the program holds further transfers itself");
ABSL_FLAG(double, max_duration, 60, "seconds until the program ends with unanswered transfers");
ABSL_FLAG(int, resubmit_ms, 0,
          "the resubmission timer; with 0, a transfer is resubmitted only after an error");
ABSL_FLAG(size_t, resubmit_step, 1, "a resubmission goes to the client this many after the previous one");
ABSL_FLAG(std::string, polls, "none", "the status query with each resubmission: none, dated or undated");
ABSL_FLAG(size_t, read_interval, 0, "one balance read per this many new transfers");
// NOLINTEND

namespace lemark {
namespace {

using namespace std::chrono_literals;
using absl::GetFlag;

double read_seconds(clockid_t clock = CLOCK_MONOTONIC) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

struct Payment {
  std::string reference;
  Timestamp created_at = 0;
  double start_time = 0;
  size_t client_index = 0;           // Of the latest call.
  bool has_several_clients = false;  // Then any of them can send it first.
  std::atomic<LogIndex> log_index = 0;
  std::atomic<bool> has_failed = false;
};

class MemberLoad {
 public:
  MemberLoad() {
    const std::filesystem::path directory = GetFlag(FLAGS_directory);
    const auto context = std::make_shared<ClientContext>(
        ConfigurationHistory(load_genesis(directory / "genesis.toml")), GetFlag(FLAGS_threads));
    const SigningKey key = load_signing_key(directory / "keys" / (member_ + ".pem"));
    const ClientOptions options{.timeout = std::chrono::milliseconds(GetFlag(FLAGS_timeout_ms)),
                                .max_batch_size = GetFlag(FLAGS_max_batch_size)};
    while (clients_.size() < GetFlag(FLAGS_clients)) {
      clients_.push_back(std::make_unique<Client>(context, member_, key, options));
      request_.reference = generate_uuid();
      request_.created_at = get_current_timestamp();
      clients_.back()->submit_transfer(request_);
    }
    calls_.resize(clients_.size());
  }

  void run_load() {
    start_time_ = read_seconds();
    for (double report_time = 0;; std::this_thread::sleep_for(1ms)) {
      const double elapsed = read_seconds() - start_time_;
      const bool is_offering = elapsed < GetFlag(FLAGS_duration);
      submit_new_transfers(elapsed);
      resubmit_transfers();
      if (elapsed >= report_time) {
        print_progress(elapsed);
        report_time = elapsed + 0.25;
      }
      if (elapsed > GetFlag(FLAGS_max_duration) || (!is_offering && receipt_count_ == payments_.size()))
        break;
    }
    print_progress(read_seconds() - start_time_);
    const size_t unanswered_count = payments_.size() - receipt_count_;
    clients_.clear();
    fmt::print(
        "{{\"unanswered_count\": {}, \"misordered_count\": {}, \"max_write_seconds\": {:.3f}, "
        "\"max_read_seconds\": {:.3f}}}\n",
        unanswered_count, count_misordered_transfers(), max_write_seconds_, max_read_seconds_);
  }

 private:
  struct Call {
    const Payment* payment;
    bool is_first;
  };

  std::string generate_uuid() {
    const uint64_t high = generator_();
    const uint64_t low = generator_();
    return fmt::format("{:08x}-{:04x}-4{:03x}-8{:03x}-{:012x}", high >> 32U, (high >> 16U) & 0xffffU,
                       high & 0xfffU, low >> 52U, low & 0xffff'ffff'ffffU);
  }

  void submit_new_transfers(double elapsed) {
    const double due_count = GetFlag(FLAGS_rate) * std::min(elapsed, GetFlag(FLAGS_duration)) +
                             GetFlag(FLAGS_burst_rate) * std::min(elapsed, GetFlag(FLAGS_burst_duration));
    const size_t max_unanswered = GetFlag(FLAGS_max_unanswered);
    const size_t read_interval = GetFlag(FLAGS_read_interval);
    if (max_unanswered != SIZE_MAX && elapsed > GetFlag(FLAGS_duration)) return;
    while (static_cast<double>(payments_.size()) < due_count &&
           payments_.size() - receipt_count_ < max_unanswered) {
      Payment& payment = payments_.emplace_back();
      payment.reference = generate_uuid();
      payment.created_at = get_current_timestamp();
      payment.start_time = read_seconds();
      payment.client_index = payments_.size() % clients_.size();
      submit_payment(payment, /*is_first=*/true);
      if (read_interval != 0 && payments_.size() % read_interval == 0) read_balance();
    }
  }

  void resubmit_transfers() {
    for (const double now = read_seconds(); !timers_.empty() && timers_.front().first <= now;
         timers_.pop_front()) {
      Payment& payment = *timers_.front().second;
      if (payment.log_index != 0) continue;
      payment.client_index = (payment.client_index + resubmit_step_) % clients_.size();
      payment.has_several_clients = resubmit_step_ != 0;
      if (polls_ != "none") poll_status(payment);
      submit_payment(payment, /*is_first=*/false);
    }
    std::unique_lock lock(mutex_);
    const std::vector<Payment*> payments = std::exchange(failed_payments_, {});
    lock.unlock();
    for (Payment* payment : payments) submit_payment(*payment, /*is_first=*/false);
  }

  void submit_payment(Payment& payment, bool is_first) {
    ++call_count_;
    request_.reference = payment.reference;
    request_.created_at = payment.created_at;
    calls_[payment.client_index].push_back({&payment, is_first});
    clients_[payment.client_index]->submit_transfer_async(
        request_, [this, &payment](const Result<TransferAnswer>& result) { record_result(payment, result); });
    if (resubmit_seconds_ > 0) timers_.emplace_back(read_seconds() + resubmit_seconds_, &payment);
  }

  void record_result(Payment& payment, const Result<TransferAnswer>& result) {
    const auto* answer = std::get_if<TransferAnswer>(&result);
    if (answer == nullptr || !answer->receipt) {
      ++error_count_;
      payment.has_failed = true;
      const std::lock_guard lock(mutex_);
      if (resubmit_seconds_ == 0) failed_payments_.push_back(&payment);
      return;
    }
    const LogIndex previous_index = payment.log_index.exchange(answer->receipt->get_index());
    LEMARK_CHECK(previous_index == 0 || previous_index == payment.log_index, "{} has the indexes {} and {}",
                 payment.reference, previous_index, payment.log_index.load());
    if (previous_index != 0) return;
    const std::lock_guard lock(mutex_);
    max_write_seconds_ = std::max(max_write_seconds_, read_seconds() - payment.start_time);
    ++receipt_count_;
  }

  void poll_status(const Payment& payment) {
    const auto created_at = polls_ == "dated" ? std::optional(payment.created_at) : std::nullopt;
    clients_[(payment.client_index + 1) % clients_.size()]->get_status_async(
        {.key = ReferenceKey{member_, payment.reference, created_at}}, [](const Result<TransferAnswer>&) {});
  }

  void read_balance() {
    clients_[generator_() % clients_.size()]->get_balance_async(
        {member_, "EUR"}, [this, start_time = read_seconds()](const Result<BalanceAnswer>& result) {
          const std::lock_guard lock(mutex_);
          max_read_seconds_ = std::max(max_read_seconds_, read_seconds() - start_time);
          if (std::holds_alternative<Error>(result)) ++read_error_count_;
        });
  }

  // A new transfer must follow those of all earlier calls of its client, except the ones that have failed.
  size_t count_misordered_transfers() const {
    size_t misordered_count = 0;
    for (const std::deque<Call>& calls : calls_) {
      LogIndex max_index = 0;
      for (const auto& [payment, is_first] : calls) {
        if (payment->log_index == 0 || payment->has_failed) continue;
        if (is_first && !payment->has_several_clients && payment->log_index < max_index) ++misordered_count;
        max_index = std::max<LogIndex>(max_index, payment->log_index);
      }
    }
    return misordered_count;
  }

  void print_progress(double elapsed) const {
    const double caller_seconds = read_seconds(CLOCK_THREAD_CPUTIME_ID);
    fmt::print(
        "{{\"seconds\": {:.3f}, \"transfers\": {}, \"calls\": {}, \"receipts\": {}, \"errors\": {}, "
        "\"read_errors\": {}, \"library_cpu\": {:.3f}, \"caller_cpu\": {:.3f}}}\n",
        elapsed, payments_.size(), call_count_, receipt_count_.load(), error_count_.load(),
        read_error_count_.load(), read_seconds(CLOCK_PROCESS_CPUTIME_ID) - caller_seconds, caller_seconds);
    static_cast<void>(std::fflush(stdout));
  }

  const std::string member_ = GetFlag(FLAGS_member);
  const std::string polls_ = GetFlag(FLAGS_polls);
  const double resubmit_seconds_ = GetFlag(FLAGS_resubmit_ms) / 1000.0;
  const size_t resubmit_step_ = GetFlag(FLAGS_resubmit_step);
  std::mt19937_64 generator_{std::random_device{}()};
  TransferRequest request_{.debtor_account = member_,
                           .creditor_account = "bank40",
                           .amount_minor = 1,
                           .currency = "EUR",
                           .payload = std::string(500, 'x')};
  double start_time_ = 0;
  std::deque<Payment> payments_;
  std::vector<std::deque<Call>> calls_;  // Of each client.
  std::deque<std::pair<double, Payment*>> timers_;
  size_t call_count_ = 0;
  std::atomic<size_t> receipt_count_ = 0;
  std::atomic<size_t> error_count_ = 0;
  std::atomic<size_t> read_error_count_ = 0;
  std::mutex mutex_;  // Guards the next three.
  std::vector<Payment*> failed_payments_;
  double max_write_seconds_ = 0;
  double max_read_seconds_ = 0;
  std::vector<std::unique_ptr<Client>> clients_;  // Last, since their destructors run callbacks.
};

}  // namespace
}  // namespace lemark

int main(int argument_count, char** arguments) {
  absl::ParseCommandLine(argument_count, arguments);
  lemark::MemberLoad().run_load();
}
