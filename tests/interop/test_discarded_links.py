"""A proof file may have links of configuration changes that a disaster recovery has lost."""

from lemark import Verifier
from lemark.evidence import verify_evidence
from support.governance import apply_change, run_transfer
from support.history import submit_history
from support.programs import run_lemark
from support.recovery import back_up_replica, recover_ledger


def test_evidence_of_a_kept_transfer_verifies_despite_discarded_links(cluster, page, tmp_path):
    path, later_path = tmp_path / "kept.evidence", tmp_path / "later.evidence"
    run_transfer(cluster, "bank01", "bank02", "--reference", "kept", check=True)
    export_arguments = ("evidence", "export", "--member", "bank01", "--reference", "kept", "--output")
    cluster.run_command(*export_arguments, path)
    later = submit_history(cluster.connect_client("bank01"), "later", batch_count=1)
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", later[-1][1].index)
    for number in (1, 2):
        apply_change(cluster, "--debit-cap", f"bank03:EUR={number}.00")
    # An export has these links with the earlier certificate only once the transfer's segment is sealed.
    cluster.run_command(*export_arguments, later_path)
    links = [line for line in later_path.read_text().splitlines() if line.startswith("link ")]
    header, *lines = path.read_text().splitlines()
    path.write_text("\n".join([header, *links, *lines, ""]))
    cluster.stop_all()
    history_path = cluster.directory / "history.txt"
    history_path.unlink(missing_ok=True)
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])

    assert len(links) == 2
    run_lemark("evidence", "verify", path, "--genesis", cluster.genesis_path)
    assert verify_evidence(Verifier.load_files(cluster.genesis_path, history_path), path.read_text())
    page.add_files(cluster.genesis_path, history_path, path)
    assert page.get_verdict() == "settled"
