#include "history_replication/result_confirmation.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <set>

#include "history_replication/skipped_results.h"

namespace lemark {
namespace {

// A peer that is down delays a backfill by one timeout per this many.
constexpr int timeouts_per_query_interval = 10;
// A reply is slow if it takes more than this fraction of the timeout.
constexpr int slow_reply_divisor = 8;
// An archive counts as no match, because one of the peers has uploaded its object.
constexpr size_t required_match_count = 2;

// HistoryFrameVerifier refuses malformed results, and checks the attestations of version 4.
bool needs_confirmation(const SharedFrame& frame) {
  if (frame->version >= format_version_4) return false;
  std::vector<TransferResult> results;
  describe_failure([&] { results = decode_results(frame->results.get_view()); });
  return std::ranges::any_of(
      results, [](const TransferResult& result) { return result.disposition != Disposition::appended; });
}

}  // namespace

struct ResultConfirmation::Confirmation {
  struct UnconfirmedFrame {
    SharedFrame frame;
    std::set<ReplicaId> matching_peers;
    std::map<ReplicaId, Digest> other_results;

    bool has_copy_from(ReplicaId peer) const {
      return matching_peers.contains(peer) || other_results.contains(peer);
    }
    bool is_outvoted() const {
      std::set<Digest> digests;
      for (const auto& [peer, digest] : other_results) digests.insert(digest);
      return digests.size() < other_results.size();
    }
  };

  Frames frames;
  std::vector<ReplicaId> peers;
  Duration timeout;
  Callback<Frames> callback;
  std::deque<UnconfirmedFrame> unconfirmed_frames;
  size_t queried_count = 0;  // Concerns the first unconfirmed frame.

  Frames undecided_frames;
  std::optional<RetryClaims> claims;  // Of undecided_frames.
  // The peers to ask for the originals. Those that have the stated results come first, so that a bad peer
  // cannot discredit a correct one. A peer is removed when it fails.
  std::deque<ReplicaId> witnesses;

  void add_undecided_frame(const UnconfirmedFrame& entry) {
    undecided_frames.push_back(entry.frame);
    for (const ReplicaId peer : entry.matching_peers) {
      if (std::ranges::count(witnesses, peer) == 0) witnesses.push_front(peer);
    }
    for (const auto& [peer, digest] : entry.other_results) {
      if (std::ranges::count(witnesses, peer) == 0) witnesses.push_back(peer);
    }
  }

  void compare_copies(ReplicaId peer, const Frames& copies) {
    auto entry = unconfirmed_frames.begin();
    for (const SharedFrame& copy : copies) {
      if (entry == unconfirmed_frames.end()) return;
      if (copy->header.get_last_id() != entry->frame->header.get_last_id()) continue;
      if (std::ranges::equal(copy->results.get_view(), entry->frame->results.get_view())) {
        entry->matching_peers.insert(peer);
      } else {
        entry->other_results[peer] = compute_sha256({copy->results.get_view()});
      }
      ++entry;
    }
  }
};

void ResultConfirmation::confirm_frames(Frames frames, ReplicaId source_peer, std::vector<ReplicaId> peers,
                                        Duration timeout, Callback<Frames> callback) {
  std::ranges::stable_sort(peers, {},
                           [this](ReplicaId peer) { return runtime_.get_time() < slow_deadlines_[peer]; });
  const auto confirmation = std::make_shared<Confirmation>(
      Confirmation{std::move(frames), std::move(peers), timeout, std::move(callback)});
  for (const SharedFrame& frame : confirmation->frames) {
    if (!needs_confirmation(frame)) continue;
    confirmation->unconfirmed_frames.push_back({frame});
    if (source_peer != no_replica) confirmation->unconfirmed_frames.back().matching_peers.insert(source_peer);
  }
  query_next_peer(confirmation);
}

void ResultConfirmation::query_next_peer(const std::shared_ptr<Confirmation>& confirmation) {
  while (!confirmation->unconfirmed_frames.empty()) {
    const auto& entry = confirmation->unconfirmed_frames.front();
    const LogIndex index = entry.frame->header.first_index;
    const bool is_confirmed = entry.matching_peers.size() >= required_match_count;
    if (!is_confirmed && confirmation->queried_count < confirmation->peers.size()) {
      const ReplicaId peer = confirmation->peers[confirmation->queried_count++];
      if (entry.has_copy_from(peer) || runtime_.get_time() < next_query_times_[peer]) continue;
      const auto handle_reply = [this, confirmation, peer,
                                 start_time = runtime_.get_time()](const Result<Frames>& result) {
        const Duration reply_duration = runtime_.get_time() - start_time;
        if (reply_duration > confirmation->timeout / slow_reply_divisor) {
          slow_deadlines_[peer] = runtime_.get_time() + std::max(reply_duration, confirmation->timeout) *
                                                            timeouts_per_query_interval;
        }
        if (const auto* copies = std::get_if<Frames>(&result)) {
          confirmation->compare_copies(peer, *copies);
        } else {
          next_query_times_[peer] = runtime_.get_time() + confirmation->timeout * timeouts_per_query_interval;
        }
        query_next_peer(confirmation);
      };
      return history_exchange_.request_frames(peer, index, confirmation->timeout, handle_reply);
    }
    if (!is_confirmed && entry.is_outvoted()) {
      return confirmation->callback(
          Error(ErrorCode::bad_signature,
                fmt::format("two peers have other results for the frame at index {}", index)));
    }
    if (!is_confirmed && !entry.other_results.empty())
      spdlog::warn("two copies of the frame at index {} differ; `lemark audit` finds the altered one", index);
    if (!is_confirmed && !confirmation->peers.empty()) confirmation->add_undecided_frame(entry);
    confirmation->unconfirmed_frames.pop_front();
    confirmation->queried_count = 0;
  }
  if (confirmation->undecided_frames.empty()) return confirmation->callback(std::move(confirmation->frames));
  run_claim_job(confirmation, [confirmation, configurations = configurations_.get_configurations()] {
    confirmation->claims.emplace(confirmation->undecided_frames, *configurations);
    confirmation->claims->check_originals(confirmation->frames);
  });
}

void ResultConfirmation::run_claim_job(const std::shared_ptr<Confirmation>& confirmation,
                                       std::function<void()> update_claims) {
  runtime_.submit_job(JobQueue::history, [this, confirmation, update_claims]() -> Completion {
    return [this, confirmation, failure = describe_failure(update_claims)] {
      failure.empty() ? fetch_next_original(confirmation)
                      : confirmation->callback(Error(ErrorCode::bad_signature, failure));
    };
  });
}

// A replica serves only leaves that it has checked against a root, so its host cannot supply a false
// original.
void ResultConfirmation::fetch_next_original(const std::shared_ptr<Confirmation>& confirmation) {
  const std::optional<LogIndex> index = confirmation->claims.value().find_first_index();
  if (!index || confirmation->witnesses.empty())
    return confirmation->callback(std::move(confirmation->frames));
  const auto handle_reply = [this, confirmation, index = *index](const Result<Frames>& result) {
    const auto* originals = std::get_if<Frames>(&result);
    if (originals == nullptr || originals->empty() || originals->front()->header.first_index > index ||
        originals->front()->header.get_last_id().index < index) {
      confirmation->witnesses.pop_front();
      return fetch_next_original(confirmation);
    }
    run_claim_job(confirmation, [confirmation, index, frames = *originals] {
      RetryClaims& claims = confirmation->claims.value();
      claims.check_originals(frames);
      claims.skip_index(index);
    });
  };
  history_exchange_.request_frames(confirmation->witnesses.front(), *index, confirmation->timeout,
                                   handle_reply);
}

}  // namespace lemark
