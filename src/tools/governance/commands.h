#pragma once

#include "tools/common/options.h"

namespace lemark {

// Adds `keygen`, `genesis`, `governance` and `history export`.
void register_governance_commands(CLI::App& app);

void add_keygen_command(CLI::App& parent);
void add_genesis_assemble_command(CLI::App& parent);
void add_genesis_show_command(CLI::App& parent);
void add_propose_command(CLI::App& parent);
void add_sign_command(CLI::App& parent);
void add_submit_proposal_command(CLI::App& parent);
void add_freeze_command(CLI::App& parent);
void add_configuration_show_command(CLI::App& parent);
void add_history_export_command(CLI::App& parent);

}  // namespace lemark
