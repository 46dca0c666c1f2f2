#include "maintenance/result_confirmation.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <set>

namespace lemark {
namespace {

// A peer that is down delays a backfill by one timeout per this many.
constexpr int timeouts_per_query_interval = 10;

// HistoryFrameVerifier refuses malformed results.
bool needs_confirmation(const SharedFrame& frame) {
  std::vector<TransferResult> results;
  describe_failure([&] { results = decode_results(frame->results.get_view()); });
  return std::ranges::any_of(
      results, [](const TransferResult& result) { return result.disposition != Disposition::appended; });
}

}  // namespace

struct ResultConfirmation::Confirmation {
  Frames frames;
  std::vector<ReplicaId> peers;
  Duration timeout;
  Callback<Frames> callback;
  std::deque<SharedFrame> unconfirmed_frames;
  // These concern the first unconfirmed frame.
  size_t queried_count = 0;
  std::set<Digest> other_results;
  bool is_outvoted = false;

  void accept_frame() {
    unconfirmed_frames.pop_front();
    queried_count = 0;
    other_results.clear();
    is_outvoted = false;
  }

  void compare_copies(const Frames& copies) {
    for (const SharedFrame& copy : copies) {
      if (unconfirmed_frames.empty()) return;
      const Frame& frame = *unconfirmed_frames.front();
      if (copy->header.get_last_id() != frame.header.get_last_id()) continue;
      if (std::ranges::equal(copy->results.get_view(), frame.results.get_view())) {
        accept_frame();
        continue;
      }
      // After accept_frame, this peer gets another query for the frame.
      if (queried_count > 0 && !other_results.insert(compute_sha256({copy->results.get_view()})).second)
        is_outvoted = true;
      return;
    }
  }
};

void ResultConfirmation::confirm_frames(Frames frames, std::vector<ReplicaId> peers, Duration timeout,
                                        Callback<Frames> callback) {
  const auto confirmation = std::make_shared<Confirmation>(
      Confirmation{std::move(frames), std::move(peers), timeout, std::move(callback)});
  std::ranges::copy_if(confirmation->frames, std::back_inserter(confirmation->unconfirmed_frames),
                       needs_confirmation);
  query_next_peer(confirmation);
}

void ResultConfirmation::query_next_peer(const std::shared_ptr<Confirmation>& confirmation) {
  while (!confirmation->unconfirmed_frames.empty()) {
    const LogIndex index = confirmation->unconfirmed_frames.front()->header.first_index;
    if (confirmation->queried_count < confirmation->peers.size()) {
      const ReplicaId peer = confirmation->peers[confirmation->queried_count++];
      if (runtime_.get_time() < next_query_times_[peer]) continue;
      const auto handle_reply = [this, confirmation, peer](const Result<Frames>& result) {
        if (const auto* copies = std::get_if<Frames>(&result)) {
          confirmation->compare_copies(*copies);
        } else {
          next_query_times_[peer] = runtime_.get_time() + confirmation->timeout * timeouts_per_query_interval;
        }
        query_next_peer(confirmation);
      };
      return history_exchange_.request_frames(peer, index, confirmation->timeout, handle_reply);
    }
    if (confirmation->is_outvoted) {
      return confirmation->callback(
          Error(ErrorCode::bad_signature,
                fmt::format("two peers have other results for the frame at index {}", index)));
    }
    if (!confirmation->other_results.empty())
      spdlog::warn("two copies of the frame at index {} differ; `lemark audit` finds the altered one", index);
    confirmation->accept_frame();
  }
  confirmation->callback(std::move(confirmation->frames));
}

}  // namespace lemark
