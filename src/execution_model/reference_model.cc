#include "execution_model/reference_model.h"

#include "common/codec.h"
#include "crypto/hash.h"

namespace lemark {

NameKey compute_name_key(std::string_view scope, std::string_view name) {
  const std::array<uint8_t, 3> prefix{'R', '1', static_cast<uint8_t>(scope.size())};
  const Digest digest = compute_sha256({prefix, to_byte_view(scope), to_byte_view(name)});
  return ByteReader(digest).read_value<NameKey>();
}

void ReferenceModel::check_use(const ReferenceUse& use) {
  const auto [entry, is_new] = references_.try_emplace(use.key);
  Reference& reference = entry->second;
  const bool is_retained = !is_new && reference.latest_created_at >= use.retention_horizon;
  const LogIndex expected_index = is_retained ? reference.original_index : use.index;
  if (use.index != 0 && use.original_index != expected_index) {
    throw ModelViolation(
        use.index, use.original_index == use.index
                       ? fmt::format("executes the retained reference of entry {} again", expected_index)
                       : fmt::format("is rejected as a duplicate of entry {}, but its reference is {}",
                                     use.original_index,
                                     is_retained ? fmt::format("that of entry {}", expected_index) : "new"));
  }
  reference = std::max(reference, {use.created_at, use.original_index});
}

std::vector<ReferenceUse> ReferenceModel::summarize_uses(Timestamp retention_horizon) const {
  std::vector<ReferenceUse> summaries;
  for (const auto& [key, reference] : references_) {
    if (reference.latest_created_at >= retention_horizon)
      summaries.push_back({key, 0, reference.original_index, reference.latest_created_at});
  }
  return summaries;
}

}  // namespace lemark
