#include "execution_model/condition_model.h"

#include <utility>

namespace lemark {

void ConditionModel::check_leaf(const KeyedLeaf& leaf, std::vector<IdentityUse>& uses) {
  const LogIndex index = leaf.id.index;
  term_starts_.try_emplace(leaf.id.term, index);
  for (const SignedBatch* batch : leaf.advancing_batches) {
    if (!batch->stream) throw ModelViolation(index, "follows a stream advance by a batch without a position");
    check_stream(index, *batch->stream, members_[std::string(batch->member)]);
  }
  const auto* body = std::get_if<TransferBody>(&leaf.body);
  const Digest previous_commitment =
      std::exchange(previous_commitment_, body != nullptr ? body->signature_commitment : Digest{});
  if (body == nullptr || (!leaf.is_marker && leaf.get_batch_version() < format_version_4)) return;
  if (leaf.get_batch_version() >= format_version_4 && leaf.frame_version < format_version_4)
    throw ModelViolation(index, "has a batch of version 4 in an earlier frame");

  MemberHistory& member = members_[std::string(body->fields.member)];
  if (leaf.batch != nullptr && leaf.batch->stream && previous_commitment != previous_commitment_)
    check_stream(index, *leaf.batch->stream, member);
  const LogIndex horizon_index = std::max(index - 1, horizon_entry_count_) - horizon_entry_count_;
  const bool is_duplicate = is_stated_duplicate(leaf);
  if (leaf.is_marker && member.has_ended_markers)
    throw ModelViolation(index, "is a marker after a payment with an identity");

  const auto& [is_checked, identity, searched_id, duplicate_of, deadline, options] = leaf.get_condition();
  if (identity) {
    if (identity->is_flagged && !searched_id) throw ModelViolation(index, "is flagged, but has no search");
    check_search(leaf, duplicate_of ? 0 : std::max(horizon_index, member.last_marker_index));
    const bool is_import = is_duplicate && identity->message_digest == 0;
    member.has_ended_markers |= !is_import;
    LogIndex searched_index = no_search;
    if (searched_id) searched_index = duplicate_of ? index : searched_id->index;
    if (leaf.message_key)
      uses.push_back(
          {*leaf.message_key, index, identity->message_digest, searched_index, horizon_index, true, true});
    for (const NameKey& key : std::span(leaf.fingerprint_keys).first(identity->fingerprints.size()))
      uses.push_back({key, index, identity->message_digest, searched_index, horizon_index, false,
                      identity->is_flagged && (!is_duplicate || is_import)});
  }
  if (!leaf.is_marker || is_duplicate) return;
  if (leaf.frame_version >= format_version_4) member.last_marker_index = index;
  uses.push_back({leaf.reference_key, index, 0, index, horizon_index, true, true});
}

void ConditionModel::check_search(const KeyedLeaf& leaf, LogIndex min_index) const {
  const std::optional<EntryId>& id = leaf.get_condition().searched_id;
  if (!id) return;
  const auto next_term = term_starts_.upper_bound(id->term);
  // A frame of version 4 takes any key of the matching horizon for the number of a term.
  const bool is_absent = term_starts_.contains(id->term)
                             ? next_term != term_starts_.end() && next_term->second <= id->index
                             : next_term != term_starts_.begin() && leaf.frame_version >= format_version_5;
  if (id->index < min_index || id->index >= leaf.id.index || is_absent) {
    throw ModelViolation(leaf.id.index,
                         fmt::format("has searched through {}, expected an earlier entry from index {} on",
                                     format_transaction_id(*id), min_index));
  }
}

void ConditionModel::check_stream(LogIndex index, const StreamPosition& position,
                                  MemberHistory& member) const {
  constexpr size_t set_count = 256;
  constexpr size_t max_set_size = 16;
  std::vector<StreamUse>& streams = member.stream_sets[position.stream_id % set_count];
  const auto stream = std::ranges::find(streams, position.stream_id, &StreamUse::stream_id);
  const bool is_known = stream != streams.end() || term_starts_.begin()->second == 1;
  const uint64_t last_sequence = stream != streams.end() ? stream->sequence : 0;
  if (is_known && (position.sequence <= last_sequence ||
                   (position.follows_previous && position.sequence - last_sequence > 1))) {
    throw ModelViolation(
        index, fmt::format("has sequence {} after {} in its stream", position.sequence, last_sequence));
  }
  if (stream != streams.end()) streams.erase(stream);
  if (streams.size() == max_set_size) streams.erase(std::ranges::min_element(streams));
  streams.push_back({index, position.stream_id, position.sequence});
}

}  // namespace lemark
