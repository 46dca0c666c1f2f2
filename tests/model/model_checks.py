"""Model-checks spec/lemark.m and its mutants. CTest runs this file as the test `model`."""

import pytest
from generator.configuration import load_specification, load_toml
from generator.parser import parse_specification

from model.checkers import apply_edits, run_explorer, run_rumur

CONFIGURATIONS = load_toml("configurations.toml")
MUTANTS = load_toml("mutants.toml")
MAX_STATE_COUNTS = {"rumur": 1_000_000, "explorer": 30_000_000}
WALK_COUNT = 5_000
# A mutant's walks stop at the first failure.
MAX_MUTANT_WALK_COUNT = 200_000
RECOVERY_RULES = {"load_recovery", "load_earlier_recovery"}
# The rules that only the walk with this name enables.
FEATURE_RULES = {
    "reconfiguration": {"stage_quorum"},
    "rollbacks": {"roll_back_signer", "suspect_signer", "confirm_signer", "vouch_for_signer"},
}


def load_configuration(kind, name):
    defaults = CONFIGURATIONS["walk_defaults" if kind == "walk" else "search_defaults"]
    return load_specification(defaults | CONFIGURATIONS[kind][name])


def assert_no_failure(name, result):
    print(f"{name}: {result.state_count} states, {result.transition_count} transitions")
    assert not result.failure, result.format_counterexample()


@pytest.mark.parametrize("name", CONFIGURATIONS["explorer"])
def test_exhaustive_search_finds_no_failure(name):
    result = run_explorer(load_configuration("explorer", name), "search", MAX_STATE_COUNTS["explorer"])
    assert_no_failure(name, result)
    assert RECOVERY_RULES & result.fired_rules == (RECOVERY_RULES if name == "recovery" else set())


@pytest.mark.parametrize("name", CONFIGURATIONS["rumur"])
def test_rumur_finds_no_failure_and_agrees_with_the_generated_code(name):
    specification = load_configuration("rumur", name)
    expected = run_rumur(specification)
    assert_no_failure(name, expected)
    actual = run_explorer(specification, "search", MAX_STATE_COUNTS["rumur"])
    assert not actual.failure
    assert (actual.state_count, actual.transition_count) == (expected.state_count, expected.transition_count)


@pytest.mark.parametrize("name", CONFIGURATIONS["walk"])
def test_guided_walks_find_no_failure_and_fire_every_rule(name):
    """RECOVERY_RULES fire in the search `recovery` instead."""
    specification = load_configuration("walk", name)
    result = run_explorer(specification, "walk", WALK_COUNT)
    assert_no_failure(name, result)
    unfired_rules = {rule.name for rule in parse_specification(specification).rules} - result.fired_rules
    disabled_rules = [rules for feature, rules in FEATURE_RULES.items() if feature != name]
    assert unfired_rules == RECOVERY_RULES.union(*disabled_rules)


def test_guided_walks_with_every_bound_lifted_find_no_failure():
    constants = {"ENABLE_ALL_ARGUMENTS": True, "ENABLE_ALL_QUORUMS": True, "ENABLE_RECOVERY": True}
    result = run_explorer(load_specification(CONFIGURATIONS["walk_defaults"] | constants), "walk", WALK_COUNT)
    assert_no_failure("lifted", result)
    assert {"load_recovery", "stage_quorum", "issue_receipts"} <= result.fired_rules


@pytest.mark.parametrize("name", [name for name in MUTANTS if "configuration" in MUTANTS[name]])
def test_mutant_breaks_a_property(name):
    mutant = MUTANTS[name]
    kind, configuration_name = mutant["configuration"].split(".")
    specification = apply_edits(load_configuration(kind, configuration_name), mutant["edits"])
    if kind == "walk":
        result = run_explorer(specification, "walk", MAX_MUTANT_WALK_COUNT)
    else:
        result = run_explorer(specification, "search", MAX_STATE_COUNTS[kind])
    print(f"{name}: {result.state_count} states, {len(result.steps)} steps, {result.format_counterexample()}")
    assert result.failure.startswith(mutant["failure"])


def test_rumur_reports_a_mutant():
    edits = MUTANTS["step_down_erases_the_vote"]["edits"]
    result = run_rumur(apply_edits(load_configuration("rumur", "split_votes"), edits))
    assert "P2: a term has one leader" in result.failure
