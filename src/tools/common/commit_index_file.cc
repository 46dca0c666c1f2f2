#include "tools/common/commit_index_file.h"

#include "common/error.h"
#include "common/text.h"
#include "io/file_system.h"
#include "trace/mapped_file.h"

namespace lemark {
namespace {

constexpr uint64_t file_version = 1;

struct FileContent {
  std::atomic<uint64_t> version;  // 0 in a new file.
  std::atomic<LogIndex> commit_index;
};
static_assert(std::atomic<uint64_t>::is_always_lock_free, "processes share the fields without a lock");

// Returns genesis, or the configuration that the latest disaster recovery created.
const Configuration& find_first_configuration(const ConfigurationHistory& history) {
  uint64_t number = history.get_latest().number;
  while (number > 0 && history.find_resume_checkpoint(number - 1) == nullptr) --number;
  return *history.find_configuration(number);
}

}  // namespace

std::shared_ptr<std::atomic<LogIndex>> map_commit_index_file(const std::filesystem::path& state_directory,
                                                             const ConfigurationHistory& history) {
  get_posix_file_system().create_directories(state_directory);
  const Digest digest = compute_configuration_digest(find_first_configuration(history));
  const auto file =
      std::make_shared<MappedFile>(state_directory / (to_hex(digest) + ".index"), sizeof(FileContent));
  auto& content = *reinterpret_cast<FileContent*>(file->get_bytes().data());
  if (uint64_t version = 0;
      !content.version.compare_exchange_strong(version, file_version) && version != file_version) {
    throw_error(ErrorCode::corrupt_data, "{} has version {}, expected {}", file->get_path().string(), version,
                file_version);
  }
  return {file, &content.commit_index};
}

}  // namespace lemark
