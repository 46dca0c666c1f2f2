#include "tools/statement/time_resets.h"

#include "common/codec.h"
#include "common/text.h"
#include "receipt/leaf.h"
#include "receipt/line_reader.h"
#include "receipt/receipt.h"

namespace lemark {

TimeResets::TimeResets(const ConfigurationHistory& history) {
  for (const Configuration* configuration : history.list_configurations()) {
    // The history has verified each link. Genesis and recoveries have no receipt.
    const std::string link = normalize_text_file(history.get_link(configuration->number));
    if (!link.starts_with(receipt_header)) continue;
    LineReader reader(link);
    reader.expect_line("receipt header", receipt_header);
    const Bytes encoded_leaf = parse_base64(reader.read_line("extra", "extra "));
    const Leaf leaf = parse_leaf(encoded_leaf);
    const Proposal proposal = decode_value<SignedProposal>(std::get<ByteView>(leaf.body)).proposal;
    if (const auto* reset = std::get_if<TimeReset>(&proposal.recovery))
      resets_.push_back({leaf.id.index, reset->time});
  }
}

void TimeResets::lower_times(const std::function<std::optional<Timestamp>(LogIndex)>& find_next_time) {
  for (Reset& reset : resets_)
    reset.time = std::min(reset.time, find_next_time(reset.index).value_or(reset.time));
}

Timestamp TimeResets::get_corrected_time(LogIndex index, Timestamp ledger_time) const {
  for (const Reset& reset : resets_) {
    if (reset.index > index) ledger_time = std::min(ledger_time, reset.time);
  }
  return ledger_time;
}

}  // namespace lemark
