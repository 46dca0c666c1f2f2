#include "tools/governance/commands.h"

namespace lemark {

void register_governance_commands(CLI::App& app) {
  add_keygen_command(app);
  CLI::App& genesis = get_command_group(app, "genesis", "Create and check genesis.toml");
  add_genesis_assemble_command(genesis);
  add_genesis_show_command(genesis);
  CLI::App& governance = get_command_group(app, "governance", "Change the ledger's configuration");
  add_propose_command(governance);
  add_sign_command(governance);
  add_submit_proposal_command(governance);
  add_freeze_command(governance);
  add_configuration_show_command(governance);
  add_history_export_command(get_command_group(app, "history", "The chain of configurations since genesis"));
}

}  // namespace lemark
