#include "client/open_transfers.h"

#include <absl/hash/hash.h>

namespace lemark {

void OpenTransfers::Handle::record_request() {
  if (entry_ != nullptr && !std::exchange(has_request_, true)) ++entry_->request_count;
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
  }
  if (had_request) --entry.request_count;
}

uint64_t OpenTransfers::compute_key(std::string_view member, const PublicKey& public_key,
                                    std::string_view reference, Timestamp created_at) {
  return absl::HashOf(member, to_string_view(public_key), reference, created_at);
}

OpenTransfers::Handle OpenTransfers::acquire_entry(uint64_t key, bool may_create) {
  Shard& shard = get_shard(key);
  const std::lock_guard lock(shard.mutex);
  const auto position = may_create ? shard.entries.try_emplace(key).first : shard.entries.find(key);
  if (position == shard.entries.end()) return {};
  ++position->second.handle_count;
  return {*this, key, position->second};
}

}  // namespace lemark
