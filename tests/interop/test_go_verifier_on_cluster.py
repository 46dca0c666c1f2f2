"""Go's sumdb packages verify the receipts of a real cluster."""

import subprocess

from support.governance import apply_change, run_transfer


def test_go_verifies_receipts_before_and_after_a_change(cluster, go_verifier, tmp_path):
    def run_verifier(name, replica_names):
        keys = [configuration["replicas"][replica]["verifier_key"] for replica in replica_names]
        command = [go_verifier, tmp_path / name, configuration["origin"], *keys]
        return subprocess.run(command, capture_output=True, text=True)

    configuration = cluster.run_json("governance", "show")
    run_transfer(cluster, "bank01", "bank02", "--receipt", tmp_path / "before", check=True)
    apply_change(cluster, "--debit-cap", "EUR=5.00")
    run_transfer(cluster, "bank01", "bank02", "--receipt", tmp_path / "after", check=True)
    for name in ("before", "after"):
        assert run_verifier(name, ["r0", "r1", "r2"]).stdout == "valid receipt\n"

    lines = (tmp_path / "after").read_text().splitlines(keepends=True)
    (tmp_path / "minority").write_text("".join(lines[:-1]))
    assert "not a majority" in run_verifier("minority", ["r0", "r1", "r2"]).stderr
