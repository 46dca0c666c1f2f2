"""A recovery repeats two lost changes, and a second one resumes from a disk that has only the first."""

import shutil

from lemark import Transfer
from support.governance import apply_change, generate_party_key
from support.recovery import back_up_replica, recover_ledger


def recover_between_repeated_changes(cluster, directory):
    """The changes add and remove auditor2, and rotate the key of bank01 twice.

    Returns the result of the second `recovery prepare`, and the paths of the revoked and the current key.
    """

    def back_up_ledger(name):
        transfer = Transfer(name, "bank03", "bank04", 1, "EUR")
        answer = cluster.connect_client("bank03").submit_transfer(transfer)
        return back_up_replica(cluster, "r0", directory / name, answer.receipt.index)

    revoked, current = (generate_party_key(directory, "member", "bank01", name) for name in ("old", "new"))
    auditor_key_path, auditor_public_path = generate_party_key(directory, "auditor", "auditor2")
    shutil.copy(auditor_key_path, cluster.directory / "keys/auditor2.pem")
    backup = back_up_ledger("backup")
    apply_change(cluster, "--rotate-key", revoked[1], "--add", auditor_public_path)
    found_disk = back_up_ledger("found")
    apply_change(cluster, "--rotate-key", current[1], "--remove-party", "auditor2")
    cluster.stop_all()
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    cluster.stop_all()
    return recover_ledger(cluster, [found_disk], ["r6", "r7", "r8"]), revoked[0], current[0]
