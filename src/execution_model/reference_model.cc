#include "execution_model/reference_model.h"

#include <utility>

#include "common/codec.h"
#include "crypto/hash.h"

namespace lemark {

NameKey compute_name_key(std::string_view scope, std::string_view name) {
  const std::array<uint8_t, 3> prefix{'R', '1', static_cast<uint8_t>(scope.size())};
  const Digest digest = compute_sha256({prefix, to_byte_view(scope), to_byte_view(name)});
  return ByteReader(digest).read_value<NameKey>();
}

void ReferenceModel::check_use(const ReferenceUse& use) {
  if (use.kind >= UseKind::absent_spelling && !references_.contains(use.key)) return;
  const auto [entry, is_new] = references_.try_emplace(use.key);
  auto& [record, may_lack_record, is_in_version_4_frame, forbids_reuse] = entry->second;
  const bool names_record = record.original_index == use.original_index;
  if (use.kind == UseKind::duplicate_spelling && !names_record) return;
  const bool is_retained =
      !is_new && record.latest_created_at >= use.retention_horizon && (!may_lack_record || names_record);
  const bool is_declared = use.kind == UseKind::declared_duplicate;
  const bool may_lack_key =
      !is_new && !is_retained && !is_in_version_4_frame &&
      std::ranges::any_of(lost_key_ranges_, [index = record.original_index](LostKeyRange range) {
        return range.first <= index && index <= range.second;
      });
  const bool has_key =
      !is_new && !may_lack_key &&
      use.forbidden_scope >= (is_in_version_4_frame ? KeyScope::version_4_frames : KeyScope::all_frames);
  const bool is_reuse = forbids_reuse && !is_retained && use.original_index == use.index;
  if (is_reuse || (has_key && (!is_retained || use.forbids_retained_use)))
    throw ModelViolation(
        use.index, fmt::format("uses the permanent reference of entry {} again", record.original_index));
  is_in_version_4_frame |= use.is_in_version_4_frame;
  forbids_reuse |= use.forbids_reuse;
  if ((is_declared || use.kind == UseKind::duplicate_spelling) && !is_retained && !is_new) return;

  const LogIndex expected_index = is_retained ? record.original_index : use.index;
  if (use.index != 0 && use.original_index != expected_index && !(is_declared && is_new)) {
    throw ModelViolation(
        use.index, use.original_index == use.index
                       ? fmt::format("executes the retained reference of entry {} again", expected_index)
                       : fmt::format("is rejected as a duplicate of entry {}, but its reference is {}",
                                     use.original_index,
                                     is_retained ? fmt::format("that of entry {}", expected_index) : "new"));
  }
  if (use.kind == UseKind::absent_spelling) return;
  // A tentative record can have a later created_at than the use that disproves it.
  if (!is_retained && std::exchange(may_lack_record, is_declared)) record = {};
  record = std::max(record, {use.created_at, use.index == 0 ? use.original_index : expected_index});
}

std::vector<ReferenceUse> ReferenceModel::summarize_uses(const ReferenceUse& last_use) const {
  std::vector<ReferenceUse> summaries;
  for (const auto& [key, reference] : references_) {
    const auto& [created_at, original_index] = reference.record;
    if (created_at < last_use.final_horizon && original_index + remembered_entry_count <= last_use.index)
      continue;
    summaries.push_back({.key = key,
                         .original_index = original_index,
                         .created_at = created_at,
                         .kind = reference.may_lack_record ? UseKind::declared_duplicate : UseKind::entry,
                         .is_in_version_4_frame = reference.is_in_version_4_frame,
                         .forbids_reuse = reference.forbids_reuse});
  }
  return summaries;
}

}  // namespace lemark
