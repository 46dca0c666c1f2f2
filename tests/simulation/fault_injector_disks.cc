// The faults of disks, directories and archives.

#include "simulation/fault_injector.h"
#include "simulation/simulated_archive.h"

namespace lemark::simulation {

bool FaultInjector::can_damage(ReplicaId replica) {
  const ReplicaSet intact = get_undamaged_replicas() & ~to_replica_set(replica);
  return contains_replica(cluster_.get_replicas(), replica) &&
         (cluster_.get_options().damages_majority || cluster_.contains_all_majorities(intact));
}

bool FaultInjector::stop_for_damage(ReplicaId replica) {
  if (!can_damage(replica)) return false;
  cluster_.get_host(replica).crash_process(draw_crash_kind());
  return true;
}

void FaultInjector::fill_disk(ReplicaId replica) {
  SimulatedHost& host = cluster_.get_host(replica);
  host.limit_available_bytes(random_.draw_in_range(0, host.get_options().min_available_disk_bytes));
  schedule_host_repair(replica);
}

void FaultInjector::fail_disk_calls(ReplicaId replica) {
  const auto draw_rate = [this] { return random_.draw_percent(50) ? 0.2 : 0.0; };
  cluster_.get_host(replica).get_disk().set_failure_rates({draw_rate(), draw_rate(), draw_rate()});
  schedule_host_repair(replica);
}

void FaultInjector::restore_stale_data(ReplicaId replica) {
  if (stop_for_damage(replica)) cluster_.get_host(replica).restore_data_directory(data_copies_.at(replica));
}

void FaultInjector::empty_data(ReplicaId replica) {
  if (stop_for_damage(replica)) cluster_.get_host(replica).restore_data_directory({});
}

void FaultInjector::corrupt_data(ReplicaId replica) {
  const bool is_allowed = random_.draw_percent(50) ? can_damage(replica) : stop_for_damage(replica);
  if (is_allowed) cluster_.get_host(replica).corrupt_data_byte();
}

void FaultInjector::remove_signer_state(ReplicaId replica) {
  if (!stop_for_damage(replica)) return;
  cluster_.get_host(replica).remove_signer_state();
  if (random_.draw_percent(50)) cluster_.get_host(replica).restore_data_directory({});
}

void FaultInjector::restore_signer_copy(ReplicaId replica) {
  if (!stop_for_damage(replica)) return;
  SimulatedHost& host = cluster_.get_host(replica);
  host.restore_signer_directory(signer_copies_.at(replica));
  if (random_.draw_percent(50)) host.restore_data_directory(data_copies_.at(replica));
}

void FaultInjector::schedule_reversion(ReplicaId replica) {
  context_.schedule_event(random_.draw_log_duration(20ms, 1600ms), [this, replica] {
    if (protected_replicas_ != 0) return;
    SimulatedHost& host = cluster_.get_host(replica);
    if (disk_snapshots_.empty() || random_.draw_percent(50)) {
      disk_snapshots_.push_back(host.take_disk_snapshot());
    } else if (can_damage(replica)) {
      context_.increment_counter("fault.reverted_disk");
      host.revert_disk(random_.draw_element(disk_snapshots_));
      host.start_process();
    }
    schedule_reversion(replica);
  });
}

// The second archive only has outages, and the first may also lose all its segments, or be unmounted. What is
// written to its mount point is then lost.
void FaultInjector::fail_archive(ReplicaId /*replica*/) {
  if (!cluster_.get_options().has_archives) return;
  if (random_.draw_percent(35)) {
    SimulatedFileSystem& first_disk = cluster_.get_archive_disk(0);
    DirectoryImage volume = first_disk.copy_directory(archive_directory);
    if (random_.draw_percent(60) || volume.files.empty()) {
      std::erase_if(volume.files, [](const auto& file) { return file.first.parent_path() != "identity"; });
      return first_disk.restore_directory(archive_directory, volume);
    }
    first_disk.restore_directory(archive_directory, {});
    return schedule_repair(
        [&first_disk, volume] { first_disk.restore_directory(archive_directory, volume); });
  }
  SimulatedFileSystem& disk = cluster_.get_archive_disk(random_.draw_in_range(0, 1));
  const double rate = random_.draw_percent(50) ? 1.0 : 0.2;
  disk.set_failure_rates({rate, rate, rate});
  schedule_repair([&disk] { disk.set_failure_rates({}); });
}

void FaultInjector::hang_archive(ReplicaId /*replica*/) {
  if (!cluster_.get_options().has_archives) return;
  const auto set_hung = [this, index = random_.draw_in_range(0, 1),
                         replicas = list_replica_ids(cluster_.get_replicas())](bool is_hung) {
    for (const ReplicaId id : replicas) {
      dynamic_cast<SimulatedArchive&>(*cluster_.get_host(id).get_options().history.archives.at(index))
          .set_hung(is_hung);
      // Uploads and scrubs block until their timeout, which can exceed the duration of the fault.
      if (SimulatedHost& host = cluster_.get_host(id); host.is_running())
        host.get_queues().set_stalled(JobQueue::archive, is_hung);
    }
  };
  set_hung(true);
  schedule_repair([set_hung] { set_hung(false); });
}

void FaultInjector::hang_disk_reads(ReplicaId replica) {
  cluster_.get_host(replica).hang_disk_reads();
  schedule_host_repair(replica);
}

// Each file may be current, old, truncated or missing.
void FaultInjector::mix_data_files(ReplicaId replica) {
  if (!stop_for_damage(replica)) return;
  SimulatedHost& host = cluster_.get_host(replica);
  DirectoryImage image = host.get_disk().copy_directory(host.get_options().data_directory);
  const uint64_t percent = random_.draw_log_uniform(2, 32);
  for (const auto& [path, file] : data_copies_.at(replica).files) {
    if (random_.draw_percent(percent)) image.files[path] = file;
  }
  std::erase_if(image.files, [&](const auto&) { return random_.draw_percent(percent); });
  for (auto& [path, file] : image.files) {
    if (!random_.draw_percent(percent)) continue;
    file.size = random_.draw_in_range(0, file.prefix.size());
    file.prefix.resize(file.size);
  }
  host.restore_data_directory(image);
  host.mark_data_corrupted();
}

void FaultInjector::restore_data_of_peer(ReplicaId replica) {
  if (!stop_for_damage(replica)) return;
  SimulatedHost& host = cluster_.get_host(replica);
  host.restore_data_directory(random_.draw_element(data_copies_).second);
  host.mark_data_corrupted();
}

// The file has four copies of a record, one per 4 KiB block, and tolerates the loss of one. A start renews
// it.
void FaultInjector::corrupt_signer_state(ReplicaId replica) {
  SimulatedHost& host = cluster_.get_host(replica);
  if (!host.is_running() || !stop_for_damage(replica)) return;
  const std::filesystem::path path = host.get_options().signer_directory / "state";

  host.mark_damaged();
  host.get_disk().corrupt_byte(path, random_.draw_in_range(0, 3) * 4096 + random_.draw_in_range(0, 127));
}

}  // namespace lemark::simulation
