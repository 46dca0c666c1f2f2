#include "receipt/entry_configurations.h"

#include "receipt/leaf_salt.h"
#include "receipt/line_reader.h"
#include "receipt/receipt.h"

namespace lemark {
namespace {

// No transfer executes between a governance entry and the activation of its change.
LogIndex find_start_index(const ConfigurationHistory& history, uint64_t number) {
  if (number == history.get_genesis().number) return 0;
  if (const Checkpoint* checkpoint = history.find_resume_checkpoint(number - 1)) return checkpoint->id.index;
  const std::string link = normalize_text_file(history.get_link(number));
  LineReader reader(link);
  reader.expect_line("receipt header", receipt_header);
  return parse_leaf(parse_base64(reader.read_line("extra", "extra "))).id.index;
}

}  // namespace

EntryConfigurations::EntryConfigurations(const ConfigurationHistory& history) {
  for (const Configuration* configuration : history.list_configurations())
    starts_.emplace_back(find_start_index(history, configuration->number), configuration);
}

const Configuration* EntryConfigurations::find_configuration(
    LogIndex index, const Configuration& certifying_configuration) const {
  size_t offset = starts_.size() - 1;
  while (offset > 0 && starts_[offset].first >= index) --offset;
  const Configuration& configuration = *starts_[offset].second;
  const bool has_gap =
      offset + 1 < starts_.size() && starts_[offset + 1].second->number != configuration.number + 1;
  return has_gap && configuration.number < certifying_configuration.number ? nullptr : &configuration;
}

const Configuration* EntryConfigurations::find_opening_configuration(
    const Leaf& leaf, const Configuration& certifying_configuration) const {
  const Configuration* executing = find_configuration(leaf.id.index, certifying_configuration);
  if (executing == nullptr) return nullptr;
  const auto number = find_opening_configuration_number(std::get<TransferBody>(leaf.body), *executing);
  const auto start = std::find_if(starts_.rbegin(), starts_.rend(),
                                  [&](const auto& other) { return other.second->number == number; });
  return start == starts_.rend() ? nullptr : start->second;
}

}  // namespace lemark
