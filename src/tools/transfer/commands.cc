#include "tools/transfer/commands.h"

#include "tools/transfer/checkpoint_commands.h"
#include "tools/transfer/payment_commands.h"
#include "tools/transfer/query_commands.h"
#include "tools/transfer/return_commands.h"
#include "tools/transfer/verify_command.h"
#include "tools/transfer/write_commands.h"

namespace lemark {

void register_transfer_commands(CLI::App& app) {
  add_transfer_command(app);
  CLI::App& account = get_command_group(app, "account", "Manage a member's accounts");
  add_account_open_command(account);
  add_account_list_command(account);
  CLI::App& payment =
      get_command_group(app, "payment", "Manage queued payments, and return or recall settled ones");
  add_payment_commands(payment);
  add_return_commands(payment);
  add_balance_command(app);
  add_status_command(app);
  CLI::App& receipt = get_command_group(app, "receipt", "Fetch and verify receipts");
  add_receipt_get_command(receipt);
  add_receipt_verify_command(receipt);
  add_checkpoint_commands(get_command_group(app, "checkpoint", "Fetch checkpoints and consistency proofs"));
}

}  // namespace lemark
