#pragma once

#include "tools/common/options.h"

namespace lemark {

void add_replica_commands(CLI::App& app);
void add_tls_commands(CLI::App& app);
void add_status_page_command(CLI::App& app);
void add_incident_commands(CLI::App& app);

// Adds the commands of operators: `replica`, `tls`, `status-page` and `incident`.
inline void register_operations_commands(CLI::App& app) {
  add_replica_commands(app);
  add_tls_commands(app);
  add_status_page_command(app);
  add_incident_commands(app);
}

}  // namespace lemark
