#include "receipt/entry_configurations.h"

#include "operations/payment_options.h"
#include "receipt/line_reader.h"
#include "receipt/receipt.h"

namespace lemark {
namespace {

// Execution's max_clock_skew, which docs/formats.md fixes for every verifier.
constexpr Duration max_created_at_lead = std::chrono::seconds(5);

}  // namespace

// No transfer executes between a governance entry and the activation of its change.
EntryConfigurations::Start EntryConfigurations::find_start(const ConfigurationHistory& history,
                                                           const Configuration& configuration) {
  const uint64_t number = configuration.number;
  if (number == history.get_genesis().number) return {&configuration};
  if (const Checkpoint* checkpoint = history.find_resume_checkpoint(number - 1))
    return {&configuration, checkpoint->id.index, UINT64_MAX};
  const std::string link = normalize_text_file(history.get_link(number));
  LineReader reader(link);
  reader.expect_line("receipt header", receipt_header);
  const Bytes encoded_leaf = parse_base64(reader.read_line("extra", "extra "));
  const Leaf leaf = parse_leaf(encoded_leaf);
  return {&configuration, leaf.id.index, leaf.ledger_time};
}

EntryConfigurations::EntryConfigurations(const ConfigurationHistory& history) {
  for (const Configuration* configuration : history.list_configurations())
    starts_.push_back(find_start(history, *configuration));
}

const Configuration* EntryConfigurations::find_configuration(
    LogIndex index, const Configuration& certifying_configuration) const {
  size_t offset = starts_.size() - 1;
  while (offset > 0 && starts_[offset].index >= index) --offset;
  const Configuration& configuration = *starts_[offset].configuration;
  const bool has_gap =
      offset + 1 < starts_.size() && starts_[offset + 1].configuration->number != configuration.number + 1;
  return has_gap && configuration.number < certifying_configuration.number ? nullptr : &configuration;
}

std::vector<const Configuration*> EntryConfigurations::list_opening_configurations(
    const Configuration& executing, Timestamp created_at) const {
  const Timestamp min_opening_time =
      created_at - std::min<Timestamp>(created_at, max_created_at_lead.count());
  std::vector<const Configuration*> configurations;
  for (size_t offset = 1; offset < starts_.size(); ++offset) {
    const Configuration& successor = *starts_[offset].configuration;
    if (successor.number > executing.number || successor.rules_version < queue_rules_version ||
        starts_[offset].ledger_time < min_opening_time)
      continue;
    const Configuration* previous = starts_[offset - 1].configuration;
    configurations.push_back(previous->number + 1 == successor.number ? previous : nullptr);
  }
  return configurations;
}

}  // namespace lemark
