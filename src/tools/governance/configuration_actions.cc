#include "tools/governance/configuration_actions.h"

#include "governance/configuration_editor.h"
#include "tools/common/options.h"
#include "tools/governance/currency_digits.h"

namespace lemark {
namespace {

void apply_replica_actions(const ConfigurationActions& actions, Configuration& target) {
  Configuration learners = load_public_files(actions.learner_paths);
  for (ReplicaRecord& replica : learners.replicas) replica.is_voter = false;
  add_records(target, learners);
  for (const auto& name : actions.promoted_replicas)
    get_replica_record(target, parse_replica_name(name)).is_voter = true;
  for (const auto& name : actions.demoted_replicas)
    get_replica_record(target, parse_replica_name(name)).is_voter = false;
  for (const auto& name : actions.removed_replicas) remove_replica(target, parse_replica_name(name));
}

}  // namespace

Configuration apply_actions(const ConfigurationActions& actions, Configuration target) {
  Configuration additions = load_public_files(actions.added_paths);
  for (const auto& text : actions.added_currencies)
    additions.currencies.push_back(parse_currency_option(text));
  if (!actions.allow_nonstandard_digits) reject_nonstandard_digits(additions.currencies);
  add_records(target, additions);
  apply_replica_actions(actions, target);
  for (const auto& text : actions.bics) set_bic(target, text);
  rotate_keys(target, load_public_files(actions.rotated_paths));
  for (const auto& name : actions.removed_parties) remove_party(target, name);
  for (const auto& name : actions.suspended_members) get_member_record(target, name).is_suspended = true;
  for (const auto& name : actions.resumed_members) get_member_record(target, name).is_suspended = false;
  for (const auto& text : actions.debit_caps) set_debit_cap(target, text);
  target.governor_threshold = actions.governor_threshold.value_or(target.governor_threshold);
  target.rules_version = actions.rules_version.value_or(target.rules_version);
  target.duplicate_window_seconds =
      actions.duplicate_window_seconds.value_or(target.duplicate_window_seconds);
  return target;
}

CLI::App& add_action_options(CLI::App& command, ConfigurationActions& actions) {
  command.add_flag("--allow-nonstandard-digits", actions.allow_nonstandard_digits,
                   "Accept a new currency whose minor digits differ from ISO 4217");
  CLI::App& group = *command.add_option_group("Actions", "Any number, in one proposal");
  group.add_option("--add", actions.added_paths,
                   "Public file of a new voting replica, member or other party");
  group.add_option("--add-learner", actions.learner_paths, "Public file of a new replica that does not vote");
  group.add_option("--promote-replica", actions.promoted_replicas, "Learner that becomes a voter");
  group.add_option("--demote-replica", actions.demoted_replicas, "Voter that becomes a learner");
  group.add_option("--remove-replica", actions.removed_replicas, "Replica that leaves, such as r3");
  group.add_option("--rotate-key", actions.rotated_paths,
                   "Public file with the new key of a member or other party");
  group.add_option("--bic", actions.bics, "MEMBER=BIC, to add or change a member's BIC");
  group.add_option("--remove-party", actions.removed_parties,
                   "Governor, auditor, operator or validator that leaves");
  group.add_option("--suspend-member", actions.suspended_members,
                   "Member that can then neither pay nor be paid");
  group.add_option("--resume-member", actions.resumed_members,
                   "Suspended or frozen member that becomes active");
  group.add_option("--debit-cap", actions.debit_caps, "[MEMBER:]CODE=AMOUNT, such as bank01:EUR=5000000.00");
  group.add_option("--add-currency", actions.added_currencies, "CODE:MINOR_DIGITS, such as CHF:2");
  group.add_option("--governor-threshold", actions.governor_threshold,
                   "How many governors must sign a change");
  group.add_option("--rules-version", actions.rules_version, "Execution rules to activate");
  group.add_option("--duplicate-window", actions.duplicate_window_seconds,
                   "Seconds for which a reference is retained");
  return group;
}

}  // namespace lemark
