"""A disaster recovery of a local cluster, as docs/governance.md describes it."""

import shutil

from lemark import Transfer
from support.governance import generate_replica_key, sign_proposal
from support.programs import find_free_ports, run_lemark, run_lemark_json, wait_until


def create_replica(cluster, name, site):
    """Returns the path of the public file."""
    peer_address, client_address, monitoring_address = (f"127.0.0.1:{port}" for port in find_free_ports(3))
    public_path = cluster.directory / f"{name}-public.toml"
    generate_replica_key(
        cluster.directory / "signers" / name, public_path, site, peer_address, client_address
    )
    template_lines = (
        cluster.get_config_path("r0").read_text().replace('r0"', f'{name}"').splitlines(keepends=True)
    )
    cluster.get_config_path(name).write_text(
        f'monitoring_listen_address = "{monitoring_address}"\n'
        + "".join(line for line in template_lines if not line.startswith("monitoring_listen_address"))
    )
    return public_path


def prepare_recovery(cluster, sources, names, *options, env=None):
    """Only the first new replica gets the salvaged log."""
    public_paths = [create_replica(cluster, name, f"site{index}") for index, name in enumerate(names)]
    return run_lemark(
        *(
            "recovery",
            "prepare",
            "--genesis",
            cluster.genesis_path,
            "--source",
            *sources,
            "--replica",
            *public_paths,
        ),
        *(
            "--data-directory",
            cluster.directory / "data" / names[0],
            "--output",
            cluster.directory / f"recovery-{names[0]}.toml",
        ),
        *options,
        check=False,
        env=env,
    )


def finish_recovery(cluster, first_name):
    return run_lemark(
        *(
            "recovery",
            "finish",
            cluster.directory / f"recovery-{first_name}.toml",
            "--genesis",
            cluster.genesis_path,
        ),
        *("--output", cluster.directory / "history.txt"),
        check=False,
    )


def sign_recovery(cluster, sources, names, *options, env=None):
    """Returns the result of `recovery prepare`. `env` is the environment of it and of the governors."""
    report = cluster.validate_traces()
    assert report["valid"] and report["lost_event_count"] == 0, report
    (cluster.directory / "traces").rename(cluster.directory / f"traces-before-{names[0]}")
    (cluster.directory / "traces").mkdir()
    result = prepare_recovery(cluster, sources, names, *options, env=env)
    assert "DISASTER RECOVERY" in result.stdout, result.stderr
    proposal_path = cluster.directory / f"recovery-{names[0]}.toml"
    sign_proposal(cluster, proposal_path, ["governor1"], env=env)
    assert "1 of the 2 required" in finish_recovery(cluster, names[0]).stderr
    sign_proposal(cluster, proposal_path, ["governor2"], env=env)
    assert finish_recovery(cluster, names[0]).returncode == 0
    return result


def recover_ledger(cluster, sources, names, *options, env=None):
    """Like sign_recovery, and starts the new replicas."""
    result = sign_recovery(cluster, sources, names, *options, env=env)
    old_names = set(cluster.get_replica_names())
    cluster.start_all()
    cluster.stopped_names.update(old_names)
    return result


def back_up_replica(cluster, name, backup_directory, commit_index):
    """Copies the data directory of a running replica, once it stores a certificate for `commit_index`."""

    def try_copy():
        shutil.rmtree(backup_directory, ignore_errors=True)
        cluster.pause_replica(name)
        shutil.copytree(cluster.directory / "data" / name, backup_directory)
        cluster.resume_replica(name)
        report = run_lemark_json("audit", "--genesis", cluster.genesis_path, backup_directory, check=False)
        return report["directories"][0]["commit_index"] >= commit_index

    wait_until(try_copy, f"{name} stores a certificate for index {commit_index}")
    return backup_directory


def back_up_ledger(cluster, directory):
    """Returns a backup of r0 that has every earlier entry."""
    transfer = Transfer("first", "bank01", "bank04", 1, "EUR")
    index = cluster.connect_client("bank01").submit_transfer(transfer).receipt.index
    return back_up_replica(cluster, "r0", directory, index)
