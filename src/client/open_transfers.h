#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <mutex>

#include "client/backoff.h"
#include "client/types.h"

namespace lemark {

// A member with several clients resubmits a transfer on another one than the first, and polls it on a third.
// This table lets those calls use the first one's request and receipt. Thread-safe.
//
// A key is only a hash, so the user of a receipt compares it with its own request.
class OpenTransfers {
  struct Entry;
  struct Shard;

 public:
  // How many handles a loop prefetches ahead.
  static constexpr size_t prefetch_distance = 8;

  // What the copies of a transfer store once for all of them.
  struct Content {
    TransferRequest request;
    TransferCondition condition;  // The one to send.
  };
  // The IDs of the calls whose transfers have got a receipt, or have no call left that gets one soon.
  struct ReceiptEvents {
    std::mutex mutex;
    std::vector<uint64_t> call_ids;
  };

  // One call's reference to a transfer, which stays in the table while it has any. It may be empty.
  class Handle {
   public:
    Handle() = default;
    Handle(Handle&& other) noexcept { swap(*this, other); }
    Handle& operator=(Handle other) noexcept {
      swap(*this, other);
      return *this;
    }
    ~Handle() { release_entry(nullptr); }

    explicit operator bool() const { return entry_ != nullptr; }
    // The call from `submission_time` has a signed request from now until release_entry.
    void record_request(TimePoint submission_time = {}, TimePoint now = {});
    // The request has left its StreamOrder, since it can wait for its created_at or for an archive. It delays
    // no later call of its own client, so it must delay no other call either.
    void record_unordered_request();
    // Whether another call has a request, no request has left its StreamOrder, and no call has had a receipt.
    bool is_in_flight() const;
    // Requires is_in_flight. The time at which a call from `submission_time` follows that request by as much
    // as it has followed that request's call. So time in a queue does not count for a resubmission timer.
    // For an earlier call it has passed. Otherwise a client that is one interval behind would stay there, and
    // wait for the copy of each of its transfers.
    TimePoint get_resend_time(TimePoint submission_time) const;
    // The client that has added the transfer first.
    const void* get_owner() const { return entry_->owner; }
    // Null before set_content. It is valid until release_entry.
    const Content* find_content() const { return entry_->content_view; }
    // Has no effect if the transfer has content.
    void set_content(Content content);
    // Requires content. Returns find_receipt, if the ledger would answer `member`'s content with it.
    const Receipt* find_content_receipt(std::string_view member) const;
    // Adds `call_id` to `events` once the transfer has a receipt, which may be now, or once no call is left
    // that gets one soon. Returns false instead if none is left now, or if an earlier subscriber has had
    // another member or reference.
    bool try_subscribe(const ReferenceKey& key, std::shared_ptr<ReceiptEvents> events, uint64_t call_id);
    // Requires a subscription. The key of all subscribers, with the transfer's created_at.
    const ReferenceKey& get_reference_key() const { return *entry_->reference_key; }
    // Requires a subscription and a receipt. Whether that is the use of get_reference_key.
    bool is_receipt_of_key() const;
    // Requires a receipt.
    EntryId get_receipt_id() const { return entry_->receipt_id; }
    // The entries of a backlog are in no CPU cache. A loop calls these for later handles, in this order.
    void prefetch_entry() const;
    void prefetch_receipt() const;
    // Requires a receipt. Whether a call of the context has created its entry.
    bool is_receipt_new() const { return entry_->is_receipt_new; }
    // The final receipt that another call has had, or null. It is valid until release_entry.
    const Receipt* find_receipt() const;
    // Empties the handle, and leaves `receipt` to the other calls unless it is null.
    void release_entry(const Receipt* receipt, bool is_receipt_new = false);

   private:
    friend class OpenTransfers;
    explicit Handle(Entry& entry) : entry_(&entry) {}

    friend void swap(Handle& left, Handle& right) noexcept {
      std::swap(left.entry_, right.entry_);
      std::swap(left.has_request_, right.has_request_);
      std::swap(left.is_subscriber_, right.is_subscriber_);
    }

    Entry* entry_ = nullptr;
    bool has_request_ = false;
    bool is_subscriber_ = false;
  };

  // Clients share a transfer only if they have the same name and key.
  static uint64_t compute_key(std::string_view member, const PublicKey& public_key,
                              std::string_view reference);

  // Until then, no call could use an entry, so submissions add none: a context with one client that never
  // polls, as for a file, saves a microsecond per transfer.
  void enable_sharing() { is_enabled_.store(true, std::memory_order_relaxed); }
  bool is_enabled() const { return is_enabled_.load(std::memory_order_relaxed); }

  // These two return an empty handle if the reference is open with another created_at.
  Handle add_transfer(uint64_t key, Timestamp created_at = 0, const void* owner = nullptr);
  // Also unless the transfer has another handle.
  Handle find_transfer(uint64_t key, std::optional<Timestamp> created_at);
  // Limits the rate at which the context's clients together send polls of open transfers.
  bool try_reserve_poll(TimePoint now);

 private:
  enum class ReceiptMatch : uint8_t { unknown, same, different };
  struct Entry {
    Shard* shard = nullptr;
    uint64_t key = 0;
    Timestamp created_at = 0;
    const void* owner = nullptr;
    // It changes only under the shard's mutex, except that it can fall to 1 or more after has_receipt is set.
    std::atomic<uint32_t> handle_count = 0;
    // The shard's mutex guards the next four.
    uint32_t subscriber_count = 0;  // Of those handles, until has_receipt is set.
    std::unique_ptr<const Content> content;
    std::unique_ptr<const ReferenceKey> reference_key;
    std::vector<std::pair<std::shared_ptr<ReceiptEvents>, uint64_t>> subscribers;
    std::atomic<const Content*> content_view = nullptr;
    // Of the latest request.
    std::atomic<TimePoint> submission_time;
    std::atomic<TimePoint> send_time;
    std::atomic<uint32_t> request_count = 0;
    std::atomic<bool> has_receipt = false;
    std::atomic<bool> is_unordered = false;  // It is set only under the shard's mutex.
    std::atomic<ReceiptMatch> receipt_match = ReceiptMatch::unknown;  // With `content`.
    std::atomic<ReceiptMatch> key_match = ReceiptMatch::unknown;      // With `reference_key`.
    // These three are constant once has_receipt is set.
    bool is_receipt_new = false;
    EntryId receipt_id;
    std::optional<Receipt> receipt;

    // Requires the shard's mutex.
    void notify_subscribers();
  };
  struct alignas(64) Shard {
    std::mutex mutex;
    absl::flat_hash_map<uint64_t, std::unique_ptr<Entry>> entries;
  };

  Shard& get_shard(uint64_t key) { return shards_[key % shards_.size()]; }

  std::atomic<bool> is_enabled_ = false;
  std::atomic<TimePoint> next_poll_time_;
  std::array<Shard, 16> shards_;
};

}  // namespace lemark
