"""Clusters at each stage of the upgrade to format version 4."""

from contextlib import ExitStack, contextmanager

from support.previous_release import restart_processes, start_release_cluster
from support.programs import wait_until

# `mixed` stays at version 3, because r0 runs the previous release. `upgraded` does until finish_upgrade.
LEDGER_STAGES = ("new", "mixed", "upgraded")


@contextmanager
def create_stage_factory(stage, start_cluster, directory):
    """Yields a function like `start_cluster`, for one cluster."""
    with ExitStack() as stack:

        def start_mixed_cluster(*options, settings=None):
            cluster = stack.enter_context(start_release_cluster(directory, *options, settings=settings))
            restart_processes(cluster, "r1", "r2")
            return cluster

        yield start_cluster if stage == "new" else start_mixed_cluster


def finish_upgrade(cluster, stage):
    if stage != "upgraded":
        return
    restart_processes(cluster, "r0")
    for name in cluster.get_replica_names():
        wait_until(lambda: cluster.get_metric(name, "lemark_format_version") == 5, f"{name} has all keys")
