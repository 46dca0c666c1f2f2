#pragma once

// The positions without keys. The position of a bad replica is in tests/adversary/bad_replica.

#include <nlohmann/json.hpp>

#include "simulation/random_source.h"
#include "startup/server_config.h"

namespace lemark::adversary {

using simulation::RandomSource;

// Opens one proxy per replica, and prints their addresses as a line of JSON. Passes on about one in
// `fault_interval` reads wrongly. At SIGTERM, prints the counts of its attempts and ends the process.
[[noreturn]] void run_network_attack(const Configuration& genesis, uint64_t seed, uint64_t fault_interval);

// Edits the files of a stopped replica, and describes the edit. Throws an Error if it finds nothing to edit.
using DiskAttack = std::function<nlohmann::json(const ServerConfig&, RandomSource&)>;
using DiskAttacks = std::map<std::string, DiskAttack>;

DiskAttacks list_data_attacks();
DiskAttacks list_trace_attacks();

}  // namespace lemark::adversary
