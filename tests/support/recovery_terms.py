"""Chooses the first term of a disaster recovery, which derives from the keys of its replicas."""

import shutil

from lemark import Verifier
from support.governance import sign_proposal
from support.recovery import finish_recovery, prepare_recovery

TERM_OFFSET_COUNT = 1 << 26


def prepare_until(cluster, backup, names, is_last_offset, other_sources=()):
    """Repeats a recovery with new keys until `is_last_offset` accepts its term's offset, and starts it."""
    history_path = cluster.directory / "history.txt"
    (cluster.directory / "traces").rename(cluster.directory / f"traces-before-{names[0]}")
    (cluster.directory / "traces").mkdir()
    known_path = cluster.directory / f"history-before-{names[0]}.txt"
    known_path.write_text(history_path.read_text() if history_path.exists() else "lemark/history/v1\n")
    while True:
        history_path.unlink(missing_ok=True)
        prepare_recovery(cluster, [backup, *other_sources], names, "--history", known_path).check_returncode()
        proposal_path = cluster.directory / f"recovery-{names[0]}.toml"
        sign_proposal(cluster, proposal_path)
        finish_recovery(cluster, names[0]).check_returncode()
        digest = Verifier.load_files(cluster.genesis_path, history_path).configuration.compute_digest()
        if is_last_offset(int.from_bytes(digest[:8], "big") % TERM_OFFSET_COUNT / TERM_OFFSET_COUNT):
            break
        proposal_path.unlink()
        shutil.rmtree(cluster.directory / "data" / names[0])
        for name in names:
            shutil.rmtree(cluster.directory / "signers" / name)
            (cluster.directory / f"{name}-public.toml").unlink()
    old_names = set(cluster.get_replica_names())
    cluster.start_all()
    cluster.stopped_names.update(old_names - set(names))


def recover_with_low_term(cluster, sources, names):
    """A recovery that discards this one can begin above its terms, which fails for the highest offsets."""
    report = cluster.validate_traces()
    assert report["valid"] and report["lost_event_count"] == 0, report
    prepare_until(cluster, sources[0], names, lambda offset: offset < 0.7, sources[1:])
