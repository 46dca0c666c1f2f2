"""Clusters with tiny segments, so that a few hundred transfers exercise sealing, archives and snapshots."""

import json
from datetime import datetime, timezone

from lemark import Transfer
from support.programs import wait_until

SMALL_HISTORY = {
    "segment_bytes": 4096,
    "frame_cache_bytes": 0,
    "history.segment_entry_count": 64,
    "history.local_retention_bytes": 0,
    "history.scrub_interval_ms": 50,
    "snapshot_interval_entry_count": 200,
    "snapshot_catch_up_entry_count": 1,
}


def format_archives_option(*archives):
    """Each archive is a dictionary of config keys."""
    tables = (
        ", ".join(f"{key}={json.dumps(value)}" for key, value in archive.items()) for archive in archives
    )
    return "--set=archives=[" + ", ".join("{" + table + "}" for table in tables) + "]"


def format_directories_option(directories, **keys):
    """The option for one directory archive per path, each with the further config `keys`."""
    return format_archives_option(*({"directory": str(directory), **keys} for directory in directories))


def submit_history(client, prefix, batch_count=12):
    """Pays one minor unit 40 times per batch. Returns a list of (transfer, receipt)."""
    history = []
    for batch in range(batch_count):
        now = datetime.now(timezone.utc)
        transfers = [
            Transfer(f"{prefix}-{batch}-{offset}", "bank01", "bank02", 1, "EUR", now) for offset in range(40)
        ]
        history += zip(transfers, (answer.receipt for answer in client.submit_transfers(transfers)))
    return history


def get_history_metric(cluster, name, metric_name):
    return cluster.get_metric(name, f"lemark_history_{metric_name}")


def wait_until_evicted(cluster, *names):
    """Waits until the replicas have sealed segments, and hold none of them locally."""
    for name in names or cluster.get_replica_names():
        wait_until(
            lambda: 3
            < get_history_metric(cluster, name, "segments")
            == get_history_metric(cluster, name, "evicted_segments"),
            f"{name} has evicted every segment",
        )


def check_receipts(cluster, name, history, stride=97):
    """Fetches a sample of the receipts from the replica `name`, by reference and by transaction ID."""
    path = cluster.directory / "old.receipt"
    for transfer, receipt in history[::stride]:
        for key in (("--reference", transfer.reference), ("--transaction-id", receipt.leaf.transaction_id)):
            report = cluster.run_json(
                "receipt", "get", "--member", "bank01", *key, "--replica", name, "--receipt", path
            )
            assert (report["reference"], report["transaction_id"]) == (
                transfer.reference,
                str(receipt.leaf.transaction_id),
            )
