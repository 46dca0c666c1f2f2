#include <fstream>
#include <map>

#include "common/atomic.h"
#include "tools/bench/parallel_requests.h"
#include "tools/bench/workload.h"

namespace lemark {
namespace {

// Typed access to the fields of one line. Methods throw Error(invalid_argument) or Json::exception.
class LineFields {
 public:
  explicit LineFields(const std::string& line) : object_(Json::parse(line)) {
    if (!object_.is_object()) throw_error(ErrorCode::invalid_argument, "expected a JSON object");
    object_.erase("answer");  // A record file has these two.
    object_.erase("answered_at_ms");
  }

  bool has_field(const char* name) const { return object_.contains(name); }
  std::string take_string(const char* name) { return take_field(name, &Json::is_string, "a string"); }
  std::string take_string(const char* name, std::string_view default_value) {
    return has_field(name) ? take_string(name) : std::string(default_value);
  }
  uint64_t take_integer(const char* name) {
    return take_field(name, &Json::is_number_unsigned, "an unsigned integer");
  }
  double take_number(const char* name) { return take_field(name, &Json::is_number, "a number"); }
  void reject_remaining_fields() const {
    if (!object_.empty()) {
      throw_error(ErrorCode::invalid_argument, "unexpected field {}", quote_text(object_.begin().key()));
    }
  }

 private:
  Json take_field(const char* name, bool (Json::*has_type)() const noexcept, std::string_view type_name) {
    Json value = std::move(object_[name]);
    object_.erase(name);
    if (!(value.*has_type)())
      throw_error(ErrorCode::invalid_argument, "field '{}' must be {}", name, type_name);
    return value;
  }

  Json object_;
};

struct BalanceRead {
  size_t member_index;
  const TrackedAccount* account;
  ReplicaId replica;
};

struct StatusRead {
  size_t member_index;
  StatusQuery query;
  ReplicaId replica;
};

struct ScheduledRequest {
  Duration offset;
  std::variant<ScheduledTransfer, BalanceRead, StatusRead> request;
};

ReplicaId take_replica(LineFields& fields) {
  return fields.has_field("replica") ? parse_replica_name(fields.take_string("replica")) : no_replica;
}

class FileWorkload final : public Workload {
 public:
  FileWorkload(const BenchOptions& options, MemberPool& members) : options_(options), members_(members) {
    std::ifstream file(options.workload_path);
    size_t line_number = 0;
    for (std::string line; std::getline(file, line);) {
      ++line_number;
      try {
        if (line.find_first_not_of(" \t\r") != std::string::npos) parse_line(line);
      } catch (const std::exception& error) {
        throw_error(ErrorCode::invalid_argument, "{}:{}: {}", options.workload_path.string(), line_number,
                    error.what());
      }
    }
    if (!file.eof()) throw_error(ErrorCode::io_failure, "cannot read {}", options.workload_path.string());
    std::ranges::stable_sort(requests_, {}, &ScheduledRequest::offset);
  }

  void prepare_accounts(LoadRunner& runner) override {
    resolve_creation_times();
    std::atomic<LogIndex> commit_index = 0;
    read_accounts("reading balances", members_, accounts_, [&](size_t index, const BalanceAnswer& answer) {
      accounts_[index].balance_minor = answer.balance_minor;
      accounts_[index].settled_count = answer.sequence;
      store_max(commit_index, answer.commit_index);
    });
    runner.ignore_repeated_receipts(commit_index);
  }

  Duration get_duration() const override { return requests_.empty() ? Duration() : requests_.back().offset; }
  size_t get_thread_count() const override { return 1; }

  void send_requests(LoadRunner& runner, size_t /*thread_index*/) override {
    for (auto& [offset, request] : requests_) {
      if (auto* transfer = std::get_if<ScheduledTransfer>(&request)) {
        runner.send_transfer(offset, std::move(*transfer));
      } else if (const auto* balance = std::get_if<BalanceRead>(&request)) {
        runner.send_balance_read(offset, balance->member_index, *balance->account, balance->replica);
      } else {
        auto& [member_index, query, replica] = std::get<StatusRead>(request);
        runner.send_status_read(offset, member_index, std::move(query), false, replica);
      }
    }
  }

  const AccountList& get_accounts() const override { return accounts_; }

 private:
  void parse_line(const std::string& line) {
    LineFields fields(line);
    const std::string type = fields.take_string("type");
    if (type == "pending") return;
    const double seconds = fields.has_field("at_ms") ? fields.take_number("at_ms") / 1000
                                                     : static_cast<double>(requests_.size()) / options_.rate;
    if (seconds < 0 || seconds > max_bench_seconds) {
      throw_error(ErrorCode::invalid_argument, "the request is due at {} s, expected 0 to {}", seconds,
                  max_bench_seconds);
    }
    const Duration offset = to_duration(seconds);
    if (type == "transfer" || type == "open_account") {
      requests_.push_back({offset, parse_transfer(fields, type == "transfer")});
    } else if (type == "balance") {
      requests_.push_back({offset, parse_balance_read(fields)});
    } else if (type == "status" || type == "receipt") {
      requests_.push_back({offset, parse_status_read(fields, type == "receipt")});
    } else {
      throw_error(ErrorCode::invalid_argument,
                  "type {} is not open_account, transfer, balance, status or receipt", quote_text(type));
    }
    fields.reject_remaining_fields();
  }

  ScheduledTransfer parse_transfer(LineFields& fields, bool moves_money) {
    ScheduledTransfer transfer;
    TransferRequest& request = transfer.request;
    request.operation = moves_money ? Operation::transfer : Operation::open_account;
    request.debtor_account = fields.take_string(moves_money ? "debtor_account" : "account");
    request.currency = fields.take_string("currency");
    transfer.member_index =
        get_member_index(fields.take_string("member", get_account_owner(request.debtor_account)));
    transfer.has_resolved_time = fields.has_field("reference") && !fields.has_field("created_at");
    request.created_at =
        fields.has_field("created_at") ? parse_timestamp(fields.take_string("created_at")) : load_time_;
    request.reference = fields.take_string("reference", fmt::format("{}-{}", run_id_, requests_.size()));
    if (moves_money) {
      request.creditor_account = fields.take_string("creditor_account");
      request.amount_minor =
          fields.has_field("amount_minor")
              ? fields.take_integer("amount_minor")
              : parse_amount(fields.take_string("amount"),
                             get_minor_digits(members_.get_configuration(), request.currency));
      request.payload = fields.has_field("payload_base64")
                            ? std::string(to_string_view(parse_base64(fields.take_string("payload_base64"))))
                            : fields.take_string("payload", "");
    }
    validate_transfer(request.get_view());
    if (moves_money) {
      transfer.debtor = track_account(request.debtor_account, request.currency);
      transfer.creditor = track_account(request.creditor_account, request.currency);
    }
    return transfer;
  }

  BalanceRead parse_balance_read(LineFields& fields) {
    const std::string account = fields.take_string("account");
    get_member_index(get_account_owner(account));
    return {get_member_index(fields.take_string("member", get_account_owner(account))),
            track_account(account, fields.take_string("currency")), take_replica(fields)};
  }

  StatusRead parse_status_read(LineFields& fields, bool include_receipt) const {
    const std::string member = fields.take_string("member");
    StatusQuery query{.include_receipt = include_receipt};
    if (fields.has_field("transaction_id")) {
      query.key = parse_transaction_id(fields.take_string("transaction_id"));
    } else {
      ReferenceKey key{member, fields.take_string("reference")};
      if (fields.has_field("created_at")) key.created_at = parse_timestamp(fields.take_string("created_at"));
      query.key = std::move(key);
    }
    return {get_member_index(member), std::move(query), take_replica(fields)};
  }

  size_t get_member_index(std::string_view name) const {
    if (const auto index = members_.find_member_index(name)) return *index;
    throw_error(ErrorCode::invalid_argument, "the run has no key of a member {}", quote_text(name));
  }

  // Returns nullptr if the run cannot read the account, because it does not act as its owner.
  TrackedAccount* track_account(const std::string& name, const std::string& currency) {
    const auto member_index = members_.find_member_index(get_account_owner(name));
    if (!member_index) return nullptr;
    TrackedAccount*& account = accounts_by_key_[{name, currency}];
    if (account == nullptr) account = &accounts_.emplace_back(name, currency, *member_index);
    return account;
  }

  // A reference without a time gets that of its first use, so that a repeated line or run is a retry.
  void resolve_creation_times() {
    std::map<std::pair<size_t, std::string_view>, const TransferRequest*> first_uses;
    std::vector<ScheduledTransfer*> lookups;
    std::vector<std::pair<TransferRequest*, const TransferRequest*>> repeats;
    for (ScheduledRequest& scheduled : requests_) {
      auto* transfer = std::get_if<ScheduledTransfer>(&scheduled.request);
      if (transfer == nullptr) continue;
      TransferRequest& request = transfer->request;
      const auto [first_use, is_first] =
          first_uses.try_emplace({transfer->member_index, request.reference}, &request);
      if (!transfer->has_resolved_time) continue;
      if (is_first) {
        lookups.push_back(transfer);
      } else {
        repeats.emplace_back(&request, first_use->second);
      }
    }
    run_parallel_requests(
        "looking up references", lookups.size(), read_window_size,
        [&](size_t index, const RequestCompletion& complete) { look_up_time(*lookups[index], complete); });
    for (const auto& [request, first_use] : repeats) request->created_at = first_use->created_at;
  }

  void look_up_time(ScheduledTransfer& transfer, const RequestCompletion& complete) {
    members_.resolve_created_at(transfer.member_index, transfer.request.reference,
                                [&transfer, complete](const Result<Timestamp>& result) {
                                  if (const auto* error = std::get_if<Error>(&result))
                                    return complete(*error);
                                  transfer.request.created_at = std::get<Timestamp>(result);
                                  complete(std::nullopt);
                                });
  }

  const BenchOptions& options_;
  MemberPool& members_;
  const std::string run_id_ = generate_run_id();
  const Timestamp load_time_ = get_current_timestamp();
  std::vector<ScheduledRequest> requests_;
  AccountList accounts_;
  std::map<std::pair<std::string, std::string>, TrackedAccount*> accounts_by_key_;
};

}  // namespace

std::unique_ptr<Workload> load_file_workload(const BenchOptions& options, MemberPool& members) {
  return std::make_unique<FileWorkload>(options, members);
}

}  // namespace lemark
