#include "tools/transfer/commands.h"

#include "tools/transfer/checkpoint_commands.h"
#include "tools/transfer/payment_commands.h"
#include "tools/transfer/query_commands.h"
#include "tools/transfer/verify_command.h"
#include "tools/transfer/write_commands.h"

namespace lemark {

void register_transfer_commands(CLI::App& app) {
  add_transfer_command(app);
  add_account_open_command(get_command_group(app, "account", "Manage a member's accounts"));
  add_payment_commands(get_command_group(app, "payment", "Manage the payments that wait in the queue"));
  add_balance_command(app);
  add_status_command(app);
  CLI::App& receipt = get_command_group(app, "receipt", "Fetch and verify receipts");
  add_receipt_get_command(receipt);
  add_receipt_verify_command(receipt);
  add_checkpoint_commands(get_command_group(app, "checkpoint", "Fetch checkpoints and consistency proofs"));
}

}  // namespace lemark
