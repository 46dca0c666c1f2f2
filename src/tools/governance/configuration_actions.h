#pragma once

#include <CLI/App.hpp>
#include <optional>

#include "receipt/configuration.h"

namespace lemark {

// The options that edit a configuration, shared by `governance propose` and `recovery prepare`.
struct ConfigurationActions {
  using Names = std::vector<std::string>;
  using Paths = std::vector<std::filesystem::path>;

  Paths added_paths, learner_paths, rotated_paths;
  Names removed_replicas, promoted_replicas, demoted_replicas;
  Names removed_parties, suspended_members, resumed_members;
  Names added_currencies, debit_caps, bics;
  std::optional<uint32_t> governor_threshold, rules_version;
  std::optional<uint64_t> duplicate_window_seconds;
  bool allow_nonstandard_digits = false;
};

// Returns the option group.
CLI::App& add_action_options(CLI::App& command, ConfigurationActions& actions);
Configuration apply_actions(const ConfigurationActions& actions, Configuration target);

}  // namespace lemark
