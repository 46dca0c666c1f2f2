"""The traces of a local cluster, and its live validator."""

import shutil
import subprocess
import tomllib
from contextlib import contextmanager

from lemark.v1 import ledger_pb2
from support.programs import BIN_DIRECTORY, TIMEOUT_SECONDS, wait_until
from support.raw_client import RawClient


def run_load(cluster):
    cluster.run_command(
        "bench", "--rate", 300, "--duration", 0.5, "--accounts", 4, "--timeout", TIMEOUT_SECONDS
    )


def fetch_status(cluster):
    return cluster.run_json("validator", "status", "--timeout", TIMEOUT_SECONDS, check=False)


def index_replicas(report):
    return {replica["id"]: replica for replica in report["replicas"]}


def list_segments(trace_directory):
    """Leaves out the empty segment that a running or killed replica has prepared."""
    return [path for path in sorted(trace_directory.glob("*.trace")) if path.read_bytes()[:1] != b"\0"]


def declare_trace_loss(cluster, name):
    shutil.rmtree(cluster.directory / "traces" / name)
    for file_name in ("trace-anchor", "state"):
        (cluster.directory / "signers" / name / file_name).unlink()


def list_charges(report):
    return [(violation["charged_replica"], violation["condition"]) for violation in report["violations"]]


def list_unbounded_tails(report):
    """Returns the names of the replicas that have one."""
    return sorted({window["replica"] for window in report["lost_windows"] if not window["bounded"]})


def fetch_final_status(cluster):
    """Waits until the validator has read the traces of all running replicas."""
    names = [name for name in cluster.get_replica_names() if cluster.get_pid(name)]

    def fetch_if_final():
        status = fetch_status(cluster)
        replicas = index_replicas(status)
        is_final = not status["behind"] and not any(replicas[name]["silent"] for name in names)
        return status if is_final or status["violations"] else None

    return wait_until(fetch_if_final, "the validator has read all traces")


def record_read_events(cluster, name, event_count):
    """Reads balances from the replica `name`, which takes no save of its signer state."""
    query = ledger_pb2.ReadRequest.Query(balance={"account": "bank01", "currency": "EUR"})
    client = RawClient(cluster, name, "auditor")
    with client.channel:
        while event_count > 0:
            request = ledger_pb2.ReadRequest(queries=[query] * min(event_count, 256))
            responses = client.open_read_stream([request] * min(event_count // 256 + 1, 8))
            event_count -= sum(
                answer.HasField("balance") for response in responses for answer in response.answers
            )


@contextmanager
def run_validator(cluster, state_directory, *options, genesis_path=None, should_wait=True):
    """Runs a validator on the address of the cluster's own, which must be stopped."""
    address = tomllib.loads(cluster.get_config_path("validator").read_text())["listen_address"]
    command = [BIN_DIRECTORY / "lemark", "validator", "run", "--listen", address, *options]
    command += ["--genesis", genesis_path or cluster.genesis_path, "--state-directory", state_directory]
    with subprocess.Popen([*command, "--key", cluster.directory / "keys/validator.pem"]) as validator:
        try:
            if should_wait:
                wait_until(
                    lambda: cluster.run_command("validator", "status", check=False).stdout,
                    "the validator answers",
                )
            yield validator
        finally:
            validator.terminate()
