#include "tools/bench/member_pool.h"

#include <thread>

#include "common/file.h"

namespace lemark {
namespace {

// A client thread stays under half a core at these rates.
size_t select_thread_count(const BenchOptions& options) {
  if (options.thread_count != 0) return options.thread_count;
  constexpr double messages_per_connection_second = 100;
  const double paced_rate =
      messages_per_connection_second * static_cast<double>(std::max<size_t>(options.connection_count, 40));
  const double read_rate = options.get_request_rate() * options.read_fraction;
  const double batch_rate = std::max(options.rate / static_cast<double>(options.transfers_per_signature),
                                     std::min(options.rate, paced_rate));
  const auto count = static_cast<size_t>(2 + options.rate / 60'000 + read_rate / 8000 + batch_rate / 3000);
  return std::min<size_t>(count, std::max(1U, std::thread::hardware_concurrency() / 2));
}

std::vector<Identity> load_identities(const BenchOptions& options, const Configuration& configuration) {
  const ConnectionOptions& connection = options.connection;
  if (!connection.config_path.empty() || !connection.party.empty()) return {load_identity(connection, "")};
  std::vector<Identity> identities;
  for (const std::string& name : options.member_names) identities.push_back(load_identity(connection, name));
  if (!identities.empty()) return identities;
  for (const MemberRecord& member : configuration.members) {
    if (!member.is_suspended && has_identity(connection, member.name)) {
      identities.push_back(load_identity(connection, member.name));
    }
  }
  if (identities.empty()) {
    throw_error(ErrorCode::not_found, "{} holds no member's key", (connection.directory / "keys").string());
  }
  return identities;
}

}  // namespace

MemberPool::MemberPool(const BenchOptions& options)
    : context_(
          std::make_shared<ClientContext>(load_history(options.connection), select_thread_count(options))),
      configuration_(context_->get_configuration()) {
  raise_file_limit();
  if (!options.record_path.empty()) recorder_.emplace(options.record_path);
  const std::vector<Identity> identities = load_identities(options, *configuration_);
  for (const Identity& identity : identities) {
    const MemberRecord* record = configuration_->find_member(identity.name);
    if (record == nullptr) throw_error(ErrorCode::invalid_argument, "'{}' is not a member", identity.name);
    if (find_member_index(identity.name)) {
      throw_error(ErrorCode::invalid_argument, "member '{}' is listed twice", identity.name);
    }
    members_.emplace_back().record = record;
  }
  ClientOptions client_options{.timeout = options.connection.get_timeout(),
                               .max_batch_size = options.transfers_per_signature,
                               .pipeline_depth = options.pipeline_depth,
                               .compress_batches = !options.send_uncompressed};
  connection_count_ = std::max(options.connection_count, members_.size());
  for (size_t index = 0; index < connection_count_; ++index) {
    const auto& [name, key] = identities[index % members_.size()];
    if (recorder_) client_options.on_pending = std::bind_front(&Recorder::record_pending, &*recorder_, name);
    members_[index % members_.size()].writers.push_back(
        std::make_unique<Client>(context_, name, key, client_options));
  }
  // The order is reversed, so that the busiest reader and the busiest writer get different threads.
  for (size_t index = members_.size(); index-- > 0;) {
    const auto& [name, key] = identities[index];
    members_[index].reader = std::make_unique<Client>(context_, name, key, client_options);
  }
}

std::optional<size_t> MemberPool::find_member_index(std::string_view name) const {
  for (size_t index = 0; index < members_.size(); ++index) {
    if (members_[index].record->name == name) return index;
  }
  return std::nullopt;
}

void MemberPool::submit_transfer(size_t member_index, TransferRequest transfer,
                                 Callback<TransferAnswer> callback) {
  Member& member = members_[member_index];
  if (recorder_) callback = recorder_->record_transfer(member.record->name, transfer, std::move(callback));
  const size_t writer_index =
      member.writers.size() == 1 ? 0 : member.transfer_count++ % member.writers.size();
  member.writers[writer_index]->submit_transfer_async(transfer, std::move(callback));
}

// Client::submit_by_reference would add a lookup to each latency, and would hide its requests from the
// record.
void MemberPool::submit_resolved_transfer(size_t member_index, TransferRequest transfer,
                                          Callback<TransferAnswer> callback) {
  auto handle_result = [this, member_index, transfer,
                        callback = std::move(callback)](const Result<TransferAnswer>& result) {
    if (!is_rejected_as_duplicate(result)) return callback(result);
    resolve_created_at(
        member_index, transfer.reference, [=, this, retry = transfer](const Result<Timestamp>& time) mutable {
          if (const auto* error = std::get_if<Error>(&time)) return callback(*error);
          if (std::exchange(retry.created_at, std::get<Timestamp>(time)) == std::get<Timestamp>(time))
            return callback(result);
          submit_transfer(member_index, std::move(retry), callback);
        });
  };
  submit_transfer(member_index, std::move(transfer), std::move(handle_result));
}

void MemberPool::read_balance(size_t member_index, BalanceQuery query, ReplicaId replica,
                              Callback<BalanceAnswer> callback) {
  Client& reader = *members_[member_index].reader;
  if (recorder_) callback = recorder_->record_balance(reader.get_name(), query, std::move(callback));
  reader.get_balance_async(std::move(query), std::move(callback), replica);
}

void MemberPool::read_status(size_t member_index, StatusQuery query, ReplicaId replica,
                             Callback<TransferAnswer> callback) {
  Client& reader = *members_[member_index].reader;
  if (recorder_) callback = recorder_->record_status(reader.get_name(), query, std::move(callback));
  reader.get_status_async(std::move(query), std::move(callback), replica);
}

void MemberPool::resolve_created_at(size_t member_index, std::string reference,
                                    Callback<Timestamp> callback) {
  members_[member_index].reader->resolve_created_at_async(std::move(reference), std::move(callback));
}

void MemberPool::flush_record() {
  if (recorder_) recorder_->flush_file();
}

}  // namespace lemark
