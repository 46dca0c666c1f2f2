#include "trace_stream/trace_pruning.h"

#include "trace/pruning_permit.h"
#include "trace/trace_reader.h"

namespace lemark {
namespace {

void preserve_evidence(const std::filesystem::path& directory) {
  const std::filesystem::path evidence_directory = directory / evidence_directory_name;
  get_posix_file_system().create_directories(evidence_directory);
  for (const uint64_t number : list_trace_files(directory)) {
    const std::filesystem::path path = get_trace_file_path(evidence_directory, number);
    if (is_trace_file_started(directory, number) && !exists(path))
      create_hard_link(get_trace_file_path(directory, number), path);
  }
  get_posix_file_system().sync_directory(evidence_directory);
}

}  // namespace

void prune_trace(const std::filesystem::path& directory, const PruningRequest& request,
                 const TraceRetention& retention) {
  FileSystem& file_system = get_posix_file_system();
  std::vector<uint64_t> numbers = list_trace_files(directory);
  std::erase_if(numbers, [&](uint64_t number) { return number >= request.checkpoint_file_number; });
  uint64_t covered_bytes = 0;
  while (!numbers.empty() && !request.is_disk_low) {
    covered_bytes += file_size(get_trace_file_path(directory, numbers.back()));
    if (covered_bytes > retention.retained_bytes) break;
    numbers.pop_back();
  }
  // The permit of a violation is saved at once, because it outlasts the loss of the validator's checkpoint.
  if (numbers.empty() && !request.has_violation) return;
  if (request.has_violation && !parse_pruning_permit(load_pruning_permit(directory)).has_violation)
    preserve_evidence(directory);
  if (!request.signed_permit.empty()) save_pruning_permit(directory, request.signed_permit);
  for (const uint64_t number : numbers) {
    if (request.has_violation && file_system.get_available_bytes(directory) >= retention.min_available_bytes)
      return;
    file_system.remove_file(get_trace_file_path(directory, number));
  }
}

}  // namespace lemark
