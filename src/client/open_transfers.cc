#include "client/open_transfers.h"

#include <absl/hash/hash.h>

#include "client/original_transfer.h"

namespace lemark {
namespace {

constexpr Duration open_poll_interval = std::chrono::microseconds(2500);
constexpr int max_open_poll_burst_count = 16;

void publish_event(OpenTransfers::ReceiptEvents& events, uint64_t call_id) {
  const std::lock_guard lock(events.mutex);
  events.call_ids.push_back(call_id);
}

}  // namespace

void OpenTransfers::Entry::notify_subscribers() {
  for (const auto& [events, call_id] : std::exchange(subscribers, {})) publish_event(*events, call_id);
}

void OpenTransfers::Handle::record_request(TimePoint submission_time, TimePoint now) {
  if (entry_ == nullptr) return;
  entry_->submission_time.store(submission_time, std::memory_order_relaxed);
  entry_->send_time.store(now, std::memory_order_relaxed);
  if (!std::exchange(has_request_, true)) ++entry_->request_count;
}

void OpenTransfers::Handle::record_unordered_request() {
  if (entry_ == nullptr || entry_->is_unordered) return;
  const std::lock_guard lock(entry_->shard->mutex);
  entry_->is_unordered = true;
  entry_->notify_subscribers();
}

TimePoint OpenTransfers::Handle::get_resend_time(TimePoint submission_time) const {
  return entry_->send_time.load() + (submission_time - entry_->submission_time.load());
}

void OpenTransfers::Handle::set_content(Content content) {
  const std::lock_guard lock(entry_->shard->mutex);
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

bool OpenTransfers::Handle::try_subscribe(const ReferenceKey& key, std::shared_ptr<ReceiptEvents> events,
                                          uint64_t call_id) {
  const std::lock_guard lock(entry_->shard->mutex);
  if (!entry_->has_receipt && (entry_->is_unordered || entry_->handle_count == entry_->subscriber_count + 1))
    return false;
  auto& known_key = entry_->reference_key;
  if (!known_key)
    known_key =
        std::make_unique<const ReferenceKey>(ReferenceKey{key.member, key.reference, entry_->created_at});
  if (known_key->member != key.member || known_key->reference != key.reference) return false;
  is_subscriber_ = true;
  ++entry_->subscriber_count;
  if (entry_->has_receipt) {
    publish_event(*events, call_id);
  } else {
    entry_->subscribers.emplace_back(std::move(events), call_id);
  }
  return true;
}

bool OpenTransfers::Handle::is_receipt_of_key() const {
  if (entry_->key_match == ReceiptMatch::unknown) {
    const ReferenceKey& key = get_reference_key();
    const TransferBody body = entry_->receipt.value().get_transfer();
    const bool is_same = body.fields.member == key.member && body.fields.reference == key.reference &&
                         body.fields.created_at == key.created_at &&
                         body.result.outcome != Outcome::duplicate;
    entry_->key_match = is_same ? ReceiptMatch::same : ReceiptMatch::different;
  }
  return entry_->key_match == ReceiptMatch::same;
}

void OpenTransfers::Handle::prefetch_entry() const {
  if (entry_ == nullptr) return;
  __builtin_prefetch(&entry_->handle_count);
  __builtin_prefetch(&entry_->has_receipt);
  __builtin_prefetch(&entry_->receipt);
}

void OpenTransfers::Handle::prefetch_receipt() const {
  if (const Receipt* receipt = find_receipt()) {
    __builtin_prefetch(&receipt->get_range());
    __builtin_prefetch(&receipt->get_range().receipts.certificate);
  }
}

bool OpenTransfers::Handle::is_in_flight() const {
  return entry_ != nullptr && entry_->request_count > (has_request_ ? 1 : 0) && !entry_->has_receipt &&
         !entry_->is_unordered;
}

const Receipt* OpenTransfers::Handle::find_receipt() const {
  return entry_ != nullptr && entry_->has_receipt ? &entry_->receipt.value() : nullptr;
}

void OpenTransfers::Handle::release_entry(const Receipt* receipt, bool is_receipt_new) {
  if (entry_ == nullptr) return;
  Entry& entry = *std::exchange(entry_, nullptr);
  const bool had_request = std::exchange(has_request_, false);
  const bool was_subscriber = std::exchange(is_subscriber_, false);
  if (entry.has_receipt && !had_request) {
    for (uint32_t count = entry.handle_count; count > 1;) {
      if (entry.handle_count.compare_exchange_weak(count, count - 1)) return;
    }
  }
  Shard& shard = *entry.shard;
  const std::lock_guard lock(shard.mutex);
  if (--entry.handle_count == 0) {
    shard.entries.erase(uint64_t{entry.key});
    return;
  }
  if (receipt != nullptr && !entry.has_receipt) {
    entry.receipt = *receipt;
    entry.receipt_id = receipt->get_leaf().id;
    entry.is_receipt_new = is_receipt_new;
    entry.has_receipt = true;
  }
  if (was_subscriber) --entry.subscriber_count;
  if (entry.has_receipt || entry.handle_count == entry.subscriber_count) entry.notify_subscribers();
  if (had_request) --entry.request_count;
}

uint64_t OpenTransfers::compute_key(std::string_view member, const PublicKey& public_key,
                                    std::string_view reference) {
  return absl::HashOf(member, to_string_view(public_key), reference);
}

OpenTransfers::Handle OpenTransfers::add_transfer(uint64_t key, Timestamp created_at, const void* owner) {
  Shard& shard = get_shard(key);
  const std::lock_guard lock(shard.mutex);
  std::unique_ptr<Entry>& entry = shard.entries[key];
  if (!entry) entry.reset(new Entry{&shard, key, created_at, owner});
  if (entry->created_at != created_at) return {};
  ++entry->handle_count;
  return Handle(*entry);
}

OpenTransfers::Handle OpenTransfers::find_transfer(uint64_t key, std::optional<Timestamp> created_at) {
  Shard& shard = get_shard(key);
  const std::lock_guard lock(shard.mutex);
  const auto position = shard.entries.find(key);
  if (position == shard.entries.end() || (created_at && position->second->created_at != created_at))
    return {};
  ++position->second->handle_count;
  return Handle(*position->second);
}

bool OpenTransfers::try_reserve_poll(TimePoint now) {
  TimePoint time = next_poll_time_;
  return time <= now &&
         next_poll_time_.compare_exchange_strong(
             time, std::max(time, now - max_open_poll_burst_count * open_poll_interval) + open_poll_interval);
}

}  // namespace lemark
