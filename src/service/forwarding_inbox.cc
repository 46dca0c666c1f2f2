#include "service/forwarding_inbox.h"

namespace lemark {
namespace {

using namespace std::chrono_literals;

// A bad peer can forward old batches, which are stored again with skip marks. This bounds that waste.
constexpr size_t max_bytes_per_microsecond = 8;
constexpr size_t batch_overhead_bytes = size_t{16} << 10;
constexpr Duration max_burst_duration = 100ms;
// Keeps the arithmetic on a forged age from overflowing.
constexpr Duration max_stated_age = 24h;

}  // namespace

void ForwardingInbox::handle_message(const Cause& cause, const AddressedBatch& message) {
  const uint64_t now = get_monotonic_milliseconds(runtime_.environment);
  const std::chrono::milliseconds transit_time(now -
                                               std::min(now, message.send_time_milliseconds.value_or(now)));
  const Duration age = Duration(std::min<uint64_t>(message.age_microseconds, max_stated_age.count())) +
                       Duration(transit_time) / busy_timeout_factor;
  enqueue_batch({cause, message.tail, message.lookup_index, message.leader, age, message.submission_id});
}

void ForwardingInbox::enqueue_batch(ReceivedBatch received) {
  Inbox& inbox = inboxes_[received.cause.sender];
  if (inbox.byte_count + received.encoded.size() > forwarding_window_bytes + max_batch_bytes ||
      inbox.batches.size() >= forwarding_window_batch_count) {
    return runtime_.environment.increment_counter("forwarded_batch_dropped");
  }
  inbox.byte_count += received.encoded.size();
  inbox.batches.push_back(std::move(received));
}

void ForwardingInbox::start_verification(Inbox& inbox) {
  const SharedBytes& encoded = inbox.batches.front().encoded;
  inbox.is_verifying = true;
  inbox.next_start_time = std::max(inbox.next_start_time, runtime_.get_time() - max_burst_duration) +
                          Duration((encoded.size() + batch_overhead_bytes) / max_bytes_per_microsecond);
  runtime_.submit_job(JobQueue::pool,
                      [this, &inbox, encoded, origin = runtime_.get_origin()]() -> Completion {
                        Result<SharedBatch> result = capture_error([&] {
                          SharedBatch batch = parse_batch(encoded);
                          verify_batch_signature(origin, *batch);
                          return batch;
                        });
                        return [this, &inbox, result = std::move(result)] {
                          const ReceivedBatch received = std::move(inbox.batches.front());
                          inbox.byte_count -= received.encoded.size();
                          inbox.batches.pop_front();
                          inbox.is_verifying = false;
                          if (const auto* error = std::get_if<Error>(&result))
                            return messenger_.reject_message(received.cause, "forwarded_batch", *error);
                          admission_.forward_batch({std::get<SharedBatch>(result), received.cause.sender,
                                                    received.lookup_index, received.submission_id},
                                                   received.leader, received.age);
                        };
                      });
}

void ForwardingInbox::make_progress() {
  for (auto& [peer, inbox] : inboxes_) {
    if (!inbox.batches.empty() && !inbox.is_verifying && runtime_.get_time() >= inbox.next_start_time)
      start_verification(inbox);
  }
}

}  // namespace lemark
