#include "execution_model/model_partitions.h"

#include <cstring>

#include "io/file_system.h"

namespace lemark {
namespace {

constexpr size_t max_buffered_count = 256;
constexpr uint64_t min_unchecked_count = 1 << 16;

}  // namespace

template <typename Model>
std::filesystem::path ModelPartitions<Model>::get_path(size_t number) const {
  return directory_.get_path() / std::to_string(number);
}

template <typename Model>
void ModelPartitions<Model>::add_use(const Use& use) {
  const size_t number = use.key[0] % partition_count;
  Partition& partition = partitions_[number];
  partition.buffer.push_back(use);
  if (partition.buffer.size() < max_buffered_count) return;
  if (use.index == 0 || partition.stored_count < 2 * partition.summary_count + min_unchecked_count) {
    store_uses(number, partition.buffer);
    if (use.index == 0) partition.summary_count = partition.stored_count;
  } else {
    const std::vector<Use> summaries = check_partition(number).summarize_uses(use);
    partition.stored_count = 0;
    partition.summary_count = summaries.size();
    store_uses(number, summaries);
  }
  partition.buffer.clear();
}

template <typename Model>
void ModelPartitions<Model>::store_uses(size_t number, const std::vector<Use>& uses) {
  uint64_t& stored_count = partitions_[number].stored_count;
  get_posix_file_system()
      .open_file(get_path(number), stored_count == 0 ? OpenMode::create_or_truncate : OpenMode::read_write)
      ->write_at(stored_count * sizeof(Use), get_object_bytes(std::span(uses)));
  stored_count += uses.size();
}

template <typename Model>
Model ModelPartitions<Model>::check_partition(size_t number) const {
  const Partition& partition = partitions_[number];
  Model model(partition.stored_count + partition.buffer.size());
  if constexpr (std::is_same_v<Model, ReferenceModel>) {
    for (const LostKeyRange& range : lost_key_ranges_) model.add_lost_key_range(range);
  }
  if (partition.stored_count > 0) {
    const auto file = get_posix_file_system().open_file(get_path(number), OpenMode::read_only);
    std::vector<Use> uses;
    for (uint64_t position = 0; position < partition.stored_count; position += uses.size()) {
      uses.resize(std::min<uint64_t>(max_buffered_count, partition.stored_count - position));
      const Bytes content = read_file_range(*file, position * sizeof(Use), uses.size() * sizeof(Use));
      std::memcpy(uses.data(), content.data(), content.size());
      for (const Use& use : uses) model.check_use(use);
    }
  }
  for (const Use& use : partition.buffer) model.check_use(use);
  return model;
}

template class ModelPartitions<ReferenceModel>;
template class ModelPartitions<IdentityModel>;

}  // namespace lemark
