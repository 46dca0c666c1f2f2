#include "audit/key_import_check.h"

#include "history/lost_ranges.h"
#include "ledger/key_import.h"

namespace lemark {
namespace {

// Each group lists the source's files once.
constexpr size_t max_group_import_count = 1024;

// Adjacent imports, by their positions in AuditedLedger::key_imports.
struct ImportGroup {
  size_t begin = 0;
  size_t end = 0;
  std::optional<AuditedKeyImport> wrong_import;
  std::string read_error;
};

// Leaves out the imports of entries whose loss governors have signed, since the replicas may have lacked
// them.
std::vector<ImportGroup> group_imports(AuditedLedger& ledger) {
  if (ledger.key_imports.size() == 0) return {};
  LostRanges lost_ranges;
  lost_ranges.load_signed_ranges(list_recoveries(*ledger.history));
  for (const IndexRange range : lost_ranges.get_signed_ranges()) {
    if (range.first_index > ledger.key_imports.get_element(ledger.key_imports.size() - 1).last_index) break;
    ledger.warnings.push_back({fmt::format(
        "the imported keys of the entries {} to {} were not recomputed: governors have signed their loss",
        range.first_index, range.last_index)});
  }
  std::vector<ImportGroup> groups;
  for (size_t position = 0; position < ledger.key_imports.size(); ++position) {
    const AuditedKeyImport key_import = ledger.key_imports.get_element(position);
    if (lost_ranges.overlaps_signed_range({key_import.first_index, key_import.last_index})) continue;
    if (groups.empty() || groups.back().end != position || position % max_group_import_count == 0)
      groups.push_back({position, position});
    ++groups.back().end;
  }
  return groups;
}

void check_import_group(const AuditContext& context, const AuditedLedger& ledger, ImportGroup& group) {
  size_t position = group.begin;
  KeyImportContent content{ledger.key_imports.get_element(position).first_index};
  const EntryId start_id = ledger.terms.get_entry_id(content.last_index);
  const auto visit_frame = [&](const SharedFrame& frame) {
    content.add_frame(*frame, decompress_batches(frame->batches));
    const AuditedKeyImport& stated = ledger.key_imports.get_element(position);
    if (content.last_index < stated.last_index) return;
    if (!group.wrong_import && content.compute_digest() != stated.content_digest) group.wrong_import = stated;
    content = {content.last_index + 1};
    ++position;
  };
  read_ledger_frames({ledger.directory, context.archives, ledger.branch, start_id},
                     ledger.key_imports.get_element(group.end - 1).last_index, visit_frame);
}

}  // namespace

void check_key_imports(const AuditContext& context, AuditedLedger& ledger) {
  std::vector<ImportGroup> groups = group_imports(ledger);
  visit_on_pool(context.pool, groups, [&](ImportGroup& group) {
    group.read_error = describe_failure([&] { check_import_group(context, ledger, group); });
  });
  for (const ImportGroup& group : groups) {
    if (const auto& wrong = group.wrong_import) {
      ledger.problems.push_back({fmt::format("the key import does not have the keys of the entries {} to {}",
                                             wrong->first_index, wrong->last_index),
                                 wrong->entry_index});
      return;
    }
    if (group.read_error.empty()) continue;
    const LogIndex first_index = ledger.key_imports.get_element(group.begin).first_index;
    (first_index <= ledger.start_index ? ledger.warnings : ledger.problems)
        .push_back(
            {fmt::format("the imported keys of the entries {} to {} were not recomputed: {}", first_index,
                         ledger.key_imports.get_element(group.end - 1).last_index, group.read_error)});
  }
}

}  // namespace lemark
