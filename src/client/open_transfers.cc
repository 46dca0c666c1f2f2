#include "client/open_transfers.h"

#include <absl/hash/hash.h>

#include "client/original_transfer.h"

namespace lemark {
namespace {

void publish_receipt(OpenTransfers::ReceiptEvents& events, uint64_t call_id) {
  const std::lock_guard lock(events.mutex);
  events.call_ids.push_back(call_id);
}

}  // namespace

void OpenTransfers::Handle::record_request(TimePoint submission_time, TimePoint now) {
  if (entry_ == nullptr) return;
  entry_->submission_time.store(submission_time, std::memory_order_relaxed);
  entry_->send_time.store(now, std::memory_order_relaxed);
  if (!std::exchange(has_request_, true)) ++entry_->request_count;
}

TimePoint OpenTransfers::Handle::get_resend_time(TimePoint submission_time) const {
  return entry_->send_time.load() + std::chrono::abs(submission_time - entry_->submission_time.load());
}

void OpenTransfers::Handle::set_content(Content content) {
  const std::lock_guard lock(table_->get_shard(key_).mutex);
  if (entry_->content) return;
  entry_->content = std::make_unique<const Content>(std::move(content));
  entry_->content_view = entry_->content.get();
}

const Receipt* OpenTransfers::Handle::find_content_receipt(std::string_view member) const {
  const Receipt* receipt = find_receipt();
  if (receipt == nullptr) return nullptr;
  if (entry_->receipt_match == ReceiptMatch::unknown) {
    entry_->receipt_match = is_replay_receipt(*receipt, member, find_content()->request.get_view())
                                ? ReceiptMatch::same
                                : ReceiptMatch::different;
  }
  return entry_->receipt_match == ReceiptMatch::same ? receipt : nullptr;
}

void OpenTransfers::Handle::subscribe_to_receipt(std::shared_ptr<ReceiptEvents> events, uint64_t call_id) {
  const std::lock_guard lock(table_->get_shard(key_).mutex);
  if (entry_->has_receipt) return publish_receipt(*events, call_id);
  entry_->subscribers.emplace_back(std::move(events), call_id);
}

bool OpenTransfers::Handle::is_in_flight() const {
  return entry_ != nullptr && entry_->request_count > (has_request_ ? 1 : 0) && !entry_->has_receipt;
}

const Receipt* OpenTransfers::Handle::find_receipt() const {
  return entry_ != nullptr && entry_->has_receipt ? &entry_->receipt.value() : nullptr;
}

void OpenTransfers::Handle::release_entry(const Receipt* receipt) {
  if (entry_ == nullptr) return;
  Entry& entry = *std::exchange(entry_, nullptr);
  const bool had_request = std::exchange(has_request_, false);
  Shard& shard = table_->get_shard(key_);
  const std::lock_guard lock(shard.mutex);
  if (--entry.handle_count == 0) {
    shard.entries.erase(key_);
    return;
  }
  if (receipt != nullptr && !entry.has_receipt) {
    entry.receipt = *receipt;
    entry.has_receipt = true;
    for (const auto& [events, call_id] : std::exchange(entry.subscribers, {})) publish_receipt(*events, call_id);
  }
  if (had_request) --entry.request_count;
}

uint64_t OpenTransfers::compute_key(std::string_view member, const PublicKey& public_key,
                                    std::string_view reference, Timestamp created_at) {
  return absl::HashOf(member, to_string_view(public_key), reference, created_at);
}

OpenTransfers::Handle OpenTransfers::add_transfer(uint64_t key, const void* owner) {
  Shard& shard = get_shard(key);
  const std::lock_guard lock(shard.mutex);
  Entry& entry = shard.entries[key];
  if (entry.handle_count++ == 0) entry.owner = owner;
  return {*this, key, entry};
}

OpenTransfers::Handle OpenTransfers::find_transfer(uint64_t key) {
  Shard& shard = get_shard(key);
  const std::lock_guard lock(shard.mutex);
  const auto position = shard.entries.find(key);
  if (position == shard.entries.end()) return {};
  ++position->second.handle_count;
  return {*this, key, position->second};
}

}  // namespace lemark
