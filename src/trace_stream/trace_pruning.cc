#include "trace_stream/trace_pruning.h"

#include "trace/pruning_permit.h"
#include "trace/trace_reader.h"

namespace lemark {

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
  if (numbers.empty() && !request.has_violation) return;
  if (!request.signed_permit.empty()) save_pruning_permit(directory, request.signed_permit);
  for (const uint64_t number : numbers)
    get_posix_file_system().remove_file(get_trace_file_path(directory, number));
}

}  // namespace lemark
