"""Governors add and change a member's BIC, and no action drops one silently."""

from support.governance import apply_change
from support.programs import run_lemark


def test_rotation_with_a_new_bic_needs_the_bic_action(cluster, tmp_path):
    public_path = tmp_path / "bank02.toml"
    key_options = ("--key", tmp_path / "bank02.pem", "--output", public_path)
    run_lemark("keygen", "member", "--name", "bank02", "--bic", "EXMPDEFFXXX", *key_options)
    propose = ("governance", "propose", "--output", tmp_path / "proposal.toml")
    result = cluster.run_command(*propose, "--rotate-key", public_path, check=False)
    assert result.returncode != 0 and "--bic bank02=EXMPDEFFXXX" in result.stderr
    apply_change(cluster, "--rotate-key", public_path, "--bic", "bank02=exmpdeffxxx")
    assert "EXMPDEFFXXX" in cluster.run_command("governance", "show", "--json").stdout
    for value in ("bank01=EXMPDEFFXXX", "bank01=SHORT", "bank01", "bank99=OTHRGB2L"):
        assert cluster.run_command(*propose, "--bic", value, check=False).returncode != 0, value
