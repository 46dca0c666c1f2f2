"""A suspended member cannot record a balance, so its statement closes as an auditor's does."""

from support.governance import apply_change, run_transfer


def test_suspended_member_exports_its_statement(cluster, tmp_path):
    run_transfer(cluster, "bank01", "bank02", check=True)
    apply_change(cluster, "--suspend-member", "bank01")
    options = ("--account", "bank01", "--currency", "EUR", "--output", tmp_path / "statement")
    assert "COMPLETE: 1 settled" in cluster.run_command("statement", "export", *options).stdout
