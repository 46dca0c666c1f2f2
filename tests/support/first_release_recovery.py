"""Archives with both branches of a disaster recovery by release 1.0.0."""

from contextlib import ExitStack, contextmanager

from lemark import Transfer
from support import programs
from support.audit import copy_directory, wait_until_archives_have_no_gap
from support.cluster import Cluster
from support.governance import apply_change
from support.history import SMALL_HISTORY, format_directories_option, submit_history
from support.previous_release import PreviousReleaseCluster, build_previous_release
from support.recovery import recover_ledger

NEW_NAMES = ("r3", "r4", "r5")


def submit_single_transfers(cluster, prefix, count):
    """Returns the last index. One transfer per frame lets the frames of two branches end at equal indexes."""
    client = cluster.connect_client("bank01")
    for number in range(count):
        transfer = Transfer(f"{prefix}-{number}", "bank01", "bank02", 1, "EUR")
        index = client.submit_transfer(transfer).receipt.index
    return index


@contextmanager
def create_branched_archives(directory, archives, monkeypatch, restart_count, has_lost_change=False):
    """Yields the stopped cluster and its last index, which is below the end of the discarded branch.

    One restart gives the discarded branch the term of the recovered ledger, and more give it a later one.
    """
    build_previous_release()
    old, new = PreviousReleaseCluster(directory / "cluster"), Cluster(directory / "cluster")
    with programs.reserve_ports(11) as ports, ExitStack() as stack:
        stack.callback(new.tear_down)
        layout = ("--replicas", 3, "--members", 3, "--base-port", ports[0])
        old.start_all(*layout, format_directories_option(archives), settings=SMALL_HISTORY)
        submit_history(new.connect_client("bank01"), "first")
        wait_until_archives_have_no_gap(new)
        new.stop_all()
        backup = copy_directory(archives[0], directory / "backup")
        for number in range(restart_count):
            old.start_all()
            if has_lost_change and number == 0:
                apply_change(old, "--suspend-member", "bank03")
            submit_single_transfers(new, f"discarded{number}", 450 // restart_count)
            wait_until_archives_have_no_gap(new)
            new.stop_all()
        with monkeypatch.context() as patch:
            patch.setattr(programs, "BIN_DIRECTORY", old.bin_directory)
            recover_ledger(new, [backup], NEW_NAMES)
        last_index = submit_single_transfers(new, "second", 300)
        wait_until_archives_have_no_gap(new, *NEW_NAMES)
        new.stop_all()
        yield new, last_index
