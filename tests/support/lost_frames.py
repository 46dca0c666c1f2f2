"""A disaster recovery after the loss of archived frames."""

from support.audit import submit_archived_history
from support.recovery import recover_ledger


def recover_without_first_segment(cluster, archives):
    """The new replicas are r3, r4 and r5. They are healthy only until they scrub that segment."""
    submit_archived_history(cluster, "later")
    cluster.stop_all()
    for archive in archives:
        min(archive.glob("*/*.frames")).unlink()
    sources = [*cluster.directory.glob("data/r[01]"), archives[1]]
    recover_ledger(cluster, sources, ["r3", "r4", "r5"], "--allow-damage", expects_health=False)
