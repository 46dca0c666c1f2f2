"""Governance commands on a local cluster."""

from datetime import datetime, timezone

from support.programs import TIMEOUT_SECONDS, run_lemark, wait_until


def generate_party_key(directory, role, name, file_stem=None):
    """Returns the paths of the private key and of the public file."""
    key_path, public_path = (directory / f"{file_stem or name}.{suffix}" for suffix in ("pem", "toml"))
    run_lemark("keygen", role, "--name", name, "--key", key_path, "--output", public_path)
    return key_path, public_path


def generate_replica_key(signer_directory, public_path, site, peer_address, client_address):
    """The replica's name is that of `signer_directory`."""
    run_lemark(
        *("keygen", "replica", "--name", signer_directory.name, "--signer-directory", signer_directory),
        *("--site", site, "--peer-address", peer_address, "--client-address", client_address),
        *("--output", public_path),
    )


def sign_proposal(cluster, path, signers=("governor1", "governor2"), **options):
    for signer in signers:
        cluster.run_command("governance", "sign", path, "--as", signer, **options)


def propose_change(cluster, *actions, **options):
    """Returns the path of the signed proposal file."""
    path = cluster.directory / f"proposal{len(list(cluster.directory.glob('proposal*')))}.toml"
    cluster.run_command("governance", "propose", "--output", path, *actions)
    sign_proposal(cluster, path, **options)
    return path


def apply_change(cluster, *actions, **options):
    """Returns the number of the new configuration."""
    path = propose_change(cluster, *actions, **options)
    return cluster.run_json("governance", "submit", path)["configuration_number"]


def run_transfer(cluster, debtor, creditor, *options, amount="1.00", currency="EUR", check=False):
    arguments = ["--from", debtor, "--to", creditor, "--amount", amount, "--currency", currency, *options]
    return cluster.run_command("transfer", *arguments, check=check)


def verify_receipt_file(cluster, receipt_path, history_path=None):
    options = ["--history", history_path] if history_path else []
    return run_lemark(
        "receipt", "verify", receipt_path, "--genesis", cluster.genesis_path, *options, check=False
    )


def start_without_history(cluster, name, settings=None):
    history_path = cluster.directory / "history.txt"
    history_text = history_path.read_text()
    # With its saved links, the command would not ask a removed replica for its status.
    for path in (history_path, *cluster.directory.glob("client-state/*.history")):
        path.unlink()
    cluster.start_replica(name, settings)
    history_path.write_text(history_text)


def reset_ledger_time(cluster):
    """Returns the time from which transfers settle."""
    reset_time = datetime.now(timezone.utc)
    apply_change(cluster, "--reset-ledger-time", reset_time.isoformat())
    return reset_time


def select_leader(cluster, name):
    def is_leader():
        cluster.run_command("replica", "transfer-leadership", "--to", name, "--timeout", 3, check=False)
        return cluster.wait_for_leader() == name

    wait_until(is_leader, f"{name} leads")


def replace_replica(cluster, name):
    cluster.stopped_names.add(name)
    cluster.run_command("cluster", "replace", "--replica", name, "--timeout", TIMEOUT_SECONDS)
    cluster.stopped_names -= cluster.get_replicas().keys()


def interrupt_change(cluster, link, *actions):
    """Ends all replicas once only r0 has the governance entry."""

    def count_uncommitted_entries():
        return cluster.get_metric("r0", "lemark_last_index") - cluster.get_metric("r0", "lemark_commit_index")

    link.limit_output(cluster, "r0")
    link.limit_input(cluster, "r0")
    # r0 must still lead when the proposal arrives. A follower whose connection times out stands at once.
    settings = {"election_timeout_ms": 10_000, "peer_timeout_ms": 60_000}
    for name in cluster.get_replica_names():
        cluster.stop_replica(name)
        cluster.start_replica(name, settings)
        cluster.wait_until_healthy()
    select_leader(cluster, "r0")
    run_transfer(cluster, "bank01", "bank02", check=True)
    proposal_path = propose_change(cluster, *actions)
    wait_until(lambda: count_uncommitted_entries() == 0, "r0 is idle")
    link.delay_seconds = 1000
    command = cluster.start_command("governance", "submit", proposal_path)
    wait_until(count_uncommitted_entries, "r0 has appended the proposal")
    command.kill()
    for name in ("r1", "r2", "r0"):
        cluster.stop_replica(name)
        config_path = cluster.get_config_path(name)
        lines = config_path.read_text().splitlines(keepends=True)
        config_path.write_text("".join(line for line in lines if not line.startswith(tuple(settings))))
    link.delay_seconds = 0
