#include "receipt/entry_configurations.h"

#include "common/text.h"
#include "operations/payment_options.h"
#include "receipt/leaf_salt.h"

namespace lemark {
namespace {

// Execution's max_clock_skew, which docs/formats.md fixes for every verifier.
constexpr Duration max_created_at_lead = std::chrono::seconds(5);

// Returns the index and the ledger time of the entry after which configuration `number` applies. No transfer
// executes between a governance entry and the activation of its change.
std::pair<LogIndex, Timestamp> read_start(const ConfigurationHistory& history, uint64_t number) {
  if (number == history.get_genesis().number) return {};
  if (const Checkpoint* checkpoint = history.find_resume_checkpoint(number - 1))
    return {checkpoint->id.index, UINT64_MAX};
  // The link is a verified receipt. Its leaf can have 300 KB, so only the header is decoded.
  constexpr std::string_view leaf_prefix = "\nextra ";
  constexpr size_t encoded_header_size = 56;
  const std::string_view link = history.get_link(number);
  const Bytes header =
      parse_base64(link.substr(link.find(leaf_prefix) + leaf_prefix.size(), encoded_header_size));
  std::string_view tag;
  Leaf leaf;
  ByteReader(header).read_fields(tag, leaf.kind, leaf.id, leaf.ledger_time);
  return {leaf.id.index, leaf.ledger_time};
}

}  // namespace

LogIndex find_configuration_start(const ConfigurationHistory& history, uint64_t number) {
  return read_start(history, number).first;
}

uint64_t count_configurations_since(const ConfigurationHistory& history, LogIndex index) {
  const uint64_t latest_number = history.get_latest().number;
  uint64_t number = latest_number;
  while (find_configuration_start(history, number) >= index) --number;
  return latest_number - number + 1;
}

EntryConfigurations::EntryConfigurations(const ConfigurationHistory& history) {
  for (const Configuration* configuration : history.list_configurations()) {
    const auto [index, ledger_time] = read_start(history, configuration->number);
    starts_.push_back({configuration, index, ledger_time});
  }
}

const Configuration* EntryConfigurations::find_opening_configuration(const TransferBody& body,
                                                                     const Configuration& executing) const {
  const uint64_t count = read_configuration_count(body);
  const auto start = std::find_if(starts_.rbegin(), starts_.rend(), [&](const Start& other) {
    return other.configuration->number + count == executing.number + 1;
  });
  return count == 0 || start == starts_.rend() ? nullptr : start->configuration;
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
