#include "testing/simulated_file_system.h"

#include <algorithm>
#include <mutex>
#include <set>
#include <utility>

#include "common/codec.h"
#include "io/no_space_error.h"
#include "testing/simulated_inode.h"

namespace lemark {
namespace {

using std::filesystem::path;
using Inode = std::shared_ptr<SimulatedInode>;
using Namespace = std::map<path, Inode>;

// Never reached, so writes skip the sum over all files.
constexpr uint64_t default_capacity_bytes = uint64_t{1} << 40;

path normalize_path(const path& target) {
  const path normal = ("/" / target).lexically_normal();
  return normal.has_filename() ? normal : normal.parent_path();
}

bool is_under(const path& target, const path& directory) {
  return std::mismatch(directory.begin(), directory.end(), target.begin(), target.end()).first ==
         directory.end();
}

// A creation, a removal, or both for a rename.
struct NameChange {
  path removed_path;
  path added_path;
  Inode inode;

  bool affects_directory(const path& directory) const {
    return removed_path.parent_path() == directory || added_path.parent_path() == directory;
  }
  void apply_to(Namespace& files) const {
    files.erase(removed_path);
    if (!added_path.empty()) files[added_path] = inode;
  }
};

}  // namespace

struct SimulatedFileSystem::State {
  explicit State(uint64_t seed) : random(seed) {}

  bool draw_failure(double rate) {
    return rate > 0 && static_cast<double>(random() >> 11) < rate * static_cast<double>(uint64_t{1} << 53);
  }

  // Counts one mutating call.
  bool should_fail(std::string_view operation) {
    if (scheduled_success_count > 0) {
      --scheduled_success_count;
    } else if (scheduled_failure_count > 0) {
      --scheduled_failure_count;
      return true;
    }
    return draw_failure(operation == "sync" ? rates.sync : rates.write);
  }

  [[noreturn]] void throw_injected_failure(std::string_view operation, const path& target) {
    ++injected_failure_count;
    throw_error(ErrorCode::io_failure, "cannot {} {}: injected failure", operation, target.string());
  }

  void start_mutation(std::string_view operation, const path& target) {
    if (should_fail(operation)) throw_injected_failure(operation, target);
  }

  uint64_t get_used_bytes() const {
    uint64_t total_bytes = 0;
    for (const auto& [name, inode] : files) total_bytes += inode->get_content().size;
    return total_bytes;
  }

  uint64_t get_available_bytes() const { return capacity_bytes - std::min(capacity_bytes, get_used_bytes()); }

  const Inode& get_inode(const path& target) const {
    const auto entry = files.find(target);
    if (entry == files.end()) throw_error(ErrorCode::not_found, "file {} does not exist", target.string());
    return entry->second;
  }

  void require_directory(const path& target) const {
    if (!directories.contains(target)) {
      throw_error(ErrorCode::not_found, "directory {} does not exist", target.string());
    }
  }

  void add_directories(path target) {
    while (directories.insert(target).second) target = target.parent_path();
  }

  void change_name(NameChange change) {
    change.apply_to(files);
    name_changes.push_back(std::move(change));
  }

  void remove_tree(const path& directory) {
    const auto is_removed = [&](const auto& entry) { return is_under(entry.first, directory); };
    std::erase_if(files, is_removed);
    std::erase_if(durable_files, is_removed);
    std::erase_if(directories, [&](const path& entry) { return is_under(entry, directory); });
    std::erase_if(name_changes, [&](const NameChange& change) {
      return is_under(change.removed_path, directory) || is_under(change.added_path, directory);
    });
    directories.insert("/");
  }

  std::mutex mutex;
  std::mt19937_64 random;
  std::set<path> directories{"/"};
  Namespace files;
  Namespace durable_files;
  std::vector<NameChange> name_changes;  // What turns durable_files into files.
  uint64_t next_inode_number = 1;
  uint64_t power_loss_count = 0;
  uint64_t capacity_bytes = default_capacity_bytes;
  FailureRates rates;
  uint64_t scheduled_success_count = 0;
  uint64_t scheduled_failure_count = 0;
  uint64_t injected_failure_count = 0;
  EvictionObserver observe_eviction;
};

class SimulatedFileSystem::OpenFile final : public File {
 public:
  OpenFile(std::shared_ptr<State> state, path file_path, Inode inode, bool is_writable)
      : state_(std::move(state)),
        path_(std::move(file_path)),
        inode_(std::move(inode)),
        is_writable_(is_writable),
        power_loss_count_(state_->power_loss_count) {}

  size_t read_at(uint64_t offset, std::span<uint8_t> output) const override {
    const auto lock = lock_state();
    if (state_->draw_failure(state_->rates.read)) state_->throw_injected_failure("read", path_);
    return inode_->read_at(offset, output);
  }

  void write_at(uint64_t offset, ByteView data) override {
    const auto lock = lock_state();
    require_space(offset + data.size());
    if (state_->should_fail("write")) {
      inode_->write_at(offset, data.first(state_->random() % (data.size() + 1)));
      state_->throw_injected_failure("write", path_);
    }
    inode_->write_at(offset, data);
  }

  void allocate_space(uint64_t size) override {
    const auto lock = lock_state();
    require_space(size);
    state_->start_mutation("allocate", path_);
    if (size > inode_->get_content().size) inode_->resize_to(size);
  }

  void truncate_to(uint64_t size) override {
    const auto lock = lock_state();
    require_space(size);
    state_->start_mutation("truncate", path_);
    inode_->resize_to(size);
  }

  void sync_data() override {
    const auto lock = lock_state();
    if (state_->should_fail("sync")) {
      inode_->drop_random_changes(state_->random);
      state_->throw_injected_failure("sync", path_);
    }
    inode_->mark_synced();
  }

  uint64_t get_size() const override {
    const auto lock = lock_state();
    return inode_->get_content().size;
  }

  Bytes get_identity() const override { return encode_fields(inode_->get_number()); }
  // The simulated disk has no page cache, and only one process uses it.
  void evict_cached_prefix(uint64_t size) override {
    const std::lock_guard lock(state_->mutex);
    if (state_->observe_eviction) state_->observe_eviction(path_, size);
  }
  void acquire_lock() override {}

 private:
  std::unique_lock<std::mutex> lock_state() const {
    std::unique_lock lock(state_->mutex);
    if (power_loss_count_ != state_->power_loss_count) {
      throw_error(ErrorCode::io_failure, "{} was opened before a power loss", path_.string());
    }
    return lock;
  }

  void require_space(uint64_t size) const {
    if (!is_writable_) throw_error(ErrorCode::io_failure, "{} is open read-only", path_.string());
    const uint64_t current_size = inode_->get_content().size;
    if (state_->capacity_bytes != default_capacity_bytes && size > current_size &&
        size - current_size > state_->get_available_bytes()) {
      throw NoSpaceError(
          path_, fmt::format("cannot extend {} to {} bytes: no space left on device", path_.string(), size));
    }
  }

  std::shared_ptr<State> state_;
  path path_;
  Inode inode_;
  bool is_writable_;
  uint64_t power_loss_count_;
};

SimulatedFileSystem::SimulatedFileSystem(uint64_t seed) : state_(std::make_shared<State>(seed)) {}
SimulatedFileSystem::~SimulatedFileSystem() = default;

std::shared_ptr<File> SimulatedFileSystem::open_file(const path& target, OpenMode mode) {
  const std::lock_guard lock(state_->mutex);
  const path name = normalize_path(target);
  if (mode == OpenMode::create_or_truncate) {
    state_->require_directory(name.parent_path());
    state_->start_mutation("create", name);
    if (state_->files.contains(name)) {
      state_->get_inode(name)->resize_to(0);
    } else {
      auto inode = std::make_shared<SimulatedInode>(state_->next_inode_number++, DirectoryImage::FileImage{});
      state_->change_name({.added_path = name, .inode = std::move(inode)});
    }
  }
  const bool is_writable = mode != OpenMode::read_only && mode != OpenMode::read_random;
  return std::make_shared<OpenFile>(state_, name, state_->get_inode(name), is_writable);
}

bool SimulatedFileSystem::has_path(const path& target) const {
  const std::lock_guard lock(state_->mutex);
  const path name = normalize_path(target);
  return state_->files.contains(name) || state_->directories.contains(name);
}

std::vector<std::string> SimulatedFileSystem::list_directory(const path& target) const {
  const std::lock_guard lock(state_->mutex);
  const path directory = normalize_path(target);
  state_->require_directory(directory);
  std::vector<std::string> names;
  const auto add_child = [&](const path& entry) {
    if (entry != directory && entry.parent_path() == directory) names.push_back(entry.filename());
  };
  for (const auto& [name, inode] : state_->files) add_child(name);
  for (const path& name : state_->directories) add_child(name);
  std::ranges::sort(names);
  return names;
}

void SimulatedFileSystem::create_directories(const path& target) {
  const std::lock_guard lock(state_->mutex);
  state_->start_mutation("create directory", target);
  state_->add_directories(normalize_path(target));
}

void SimulatedFileSystem::rename_file(const path& source, const path& target) {
  const std::lock_guard lock(state_->mutex);
  NameChange change{normalize_path(source), normalize_path(target),
                    state_->get_inode(normalize_path(source))};
  state_->require_directory(change.added_path.parent_path());
  state_->start_mutation("rename", source);
  state_->change_name(std::move(change));
}

void SimulatedFileSystem::remove_file(const path& target) {
  const std::lock_guard lock(state_->mutex);
  const path name = normalize_path(target);
  state_->get_inode(name);
  state_->start_mutation("remove", name);
  state_->change_name({.removed_path = name});
}

void SimulatedFileSystem::sync_directory(const path& target) {
  const std::lock_guard lock(state_->mutex);
  const path directory = normalize_path(target);
  state_->require_directory(directory);
  state_->start_mutation("sync", directory);
  const auto is_synced = [&](const NameChange& change) { return change.affects_directory(directory); };
  for (const NameChange& change : state_->name_changes) {
    if (is_synced(change)) change.apply_to(state_->durable_files);
  }
  std::erase_if(state_->name_changes, is_synced);
}

uint64_t SimulatedFileSystem::get_available_bytes(const path& /*path*/) const {
  const std::lock_guard lock(state_->mutex);
  return state_->get_available_bytes();
}

void SimulatedFileSystem::lose_power() {
  const std::lock_guard lock(state_->mutex);
  for (const NameChange& change : std::exchange(state_->name_changes, {})) {
    if (state_->random() % 2 == 0) change.apply_to(state_->durable_files);
  }
  state_->files = state_->durable_files;
  for (const auto& [name, inode] : state_->files) inode->drop_random_changes(state_->random);
  ++state_->power_loss_count;
  state_->scheduled_failure_count = 0;
}

void SimulatedFileSystem::set_failure_rates(FailureRates rates) {
  const std::lock_guard lock(state_->mutex);
  state_->rates = rates;
}

FailureRates SimulatedFileSystem::get_failure_rates() const {
  const std::lock_guard lock(state_->mutex);
  return state_->rates;
}

void SimulatedFileSystem::schedule_failures(uint64_t success_count, uint64_t failure_count) {
  const std::lock_guard lock(state_->mutex);
  state_->scheduled_success_count = success_count;
  state_->scheduled_failure_count = failure_count;
}

uint64_t SimulatedFileSystem::get_injected_failure_count() const {
  const std::lock_guard lock(state_->mutex);
  return state_->injected_failure_count;
}

void SimulatedFileSystem::set_capacity(uint64_t capacity_bytes) {
  const std::lock_guard lock(state_->mutex);
  state_->capacity_bytes = capacity_bytes;
}

void SimulatedFileSystem::set_eviction_observer(EvictionObserver observe_eviction) {
  const std::lock_guard lock(state_->mutex);
  state_->observe_eviction = std::move(observe_eviction);
}

uint64_t SimulatedFileSystem::get_used_bytes() const {
  const std::lock_guard lock(state_->mutex);
  return state_->get_used_bytes();
}

DirectoryImage SimulatedFileSystem::copy_directory(const path& target) const {
  const std::lock_guard lock(state_->mutex);
  const path directory = normalize_path(target);
  DirectoryImage image;
  for (const auto& [name, inode] : state_->files) {
    if (!is_under(name, directory)) continue;
    image.files[name.lexically_relative(directory)] = inode->get_content();
    image.inode_numbers[name.lexically_relative(directory)] = inode->get_number();
  }
  return image;
}

void SimulatedFileSystem::restore_directory(const path& target, const DirectoryImage& image) {
  const std::lock_guard lock(state_->mutex);
  const path directory = normalize_path(target);
  state_->remove_tree(directory);
  state_->add_directories(directory);
  for (const auto& [relative_path, content] : image.files) {
    const path name = directory / relative_path;
    state_->add_directories(name.parent_path());
    state_->files[name] = std::make_shared<SimulatedInode>(state_->next_inode_number++, content);
    state_->durable_files[name] = state_->files[name];
  }
}

void SimulatedFileSystem::revert_directory(const path& target, const DirectoryImage& image) {
  restore_directory(target, image);
  const std::lock_guard lock(state_->mutex);
  for (const auto& [relative_path, content] : image.files) {
    const path name = normalize_path(target) / relative_path;
    state_->files[name] = std::make_shared<SimulatedInode>(image.inode_numbers.at(relative_path), content);
    state_->durable_files[name] = state_->files[name];
  }
}

void SimulatedFileSystem::remove_directory(const path& target) {
  const std::lock_guard lock(state_->mutex);
  state_->remove_tree(normalize_path(target));
}

void SimulatedFileSystem::corrupt_byte(const path& target, uint64_t offset) {
  const std::lock_guard lock(state_->mutex);
  state_->get_inode(normalize_path(target))->corrupt_byte(offset);
}

}  // namespace lemark
