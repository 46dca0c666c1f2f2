#include "trace_stream/trace_pruning.h"

#include "trace/pruning_permit.h"
#include "trace/trace_reader.h"

namespace lemark {
namespace {

void preserve_evidence(const std::filesystem::path& directory, uint64_t violation_id) {
  const std::filesystem::path target = directory / fmt::format("{}{:016x}", evidence_prefix, violation_id);
  if (exists(target)) return;
  const std::filesystem::path temporary = directory / "partial-evidence";
  remove_all(temporary);
  create_directory(temporary);
  for (const uint64_t number : list_trace_files(directory)) {
    if (!is_trace_file_started(directory, number)) continue;
    create_hard_link(get_trace_file_path(directory, number), get_trace_file_path(temporary, number));
  }
  get_posix_file_system().sync_directory(temporary);
  rename(temporary, target);
  get_posix_file_system().sync_directory(directory);
}

}  // namespace

void prune_trace(const std::filesystem::path& directory, const PruningRequest& request,
                 uint64_t retained_bytes) {
  std::vector<uint64_t> numbers = list_trace_files(directory);
  std::erase_if(numbers, [&](uint64_t number) { return number >= request.checkpoint_file_number; });
  uint64_t covered_bytes = 0;
  while (!numbers.empty()) {
    covered_bytes += file_size(get_trace_file_path(directory, numbers.back()));
    if (covered_bytes > retained_bytes) break;
    numbers.pop_back();
  }
  // The permit of a violation is saved at once, because it outlasts the loss of the validator's checkpoint.
  if (numbers.empty() && request.violation_id == 0) return;
  if (!numbers.empty() && request.violation_id != 0) preserve_evidence(directory, request.violation_id);
  if (!request.signed_permit.empty()) save_pruning_permit(directory, request.signed_permit);
  for (const uint64_t number : numbers)
    get_posix_file_system().remove_file(get_trace_file_path(directory, number));
}

}  // namespace lemark
