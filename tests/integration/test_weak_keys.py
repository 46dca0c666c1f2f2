"""No party of any role enters a ledger with a key that is not a point of prime order."""

import shutil
from dataclasses import replace

import grpc
import pytest

from interop import edwards_curve as curve
from interop.receipt_vectors import GENESIS, create_replica, format_genesis, format_verifier_key
from lemark import Verifier, load_signing_key
from lemark.configuration import Party, encode_configuration
from lemark.encoding import encode_list, encode_string, to_base64
from support.programs import run_lemark, run_program
from support.raw_client import RawClient

WEAK_KEYS = {
    "replicas": curve.encode_point(curve.IDENTITY),
    "members": curve.encode_point(curve.ORDER_8_POINT),
    "governors": curve.MIXED_ORDER_ENCODING,
    "auditors": bytes(32),
    "operators": curve.OFF_CURVE_ENCODING,
    "validators": curve.encode_scalar(curve.FIELD_PRIME + 3),
}


def format_weak_record(role):
    if role != "replicas":
        return f'[[{role}]]\nname = "r20"\npublic_key = "{to_base64(WEAK_KEYS[role])}"\n'
    verifier_key = format_verifier_key(replace(create_replica(20), public_key=WEAK_KEYS[role]))
    return (
        f'[[replicas]]\nid = "r20"\nsite = "oslo"\nverifier_key = "{verifier_key}"\n'
        'peer_address = "127.0.0.1:1"\nclient_address = "127.0.0.1:2"\n'
    )


@pytest.mark.parametrize("role", WEAK_KEYS)
def test_commands_refuse_weak_key(shared_cluster, tmp_path, role):
    public_path, genesis_path, output_path = (tmp_path / name for name in ("public", "genesis", "output"))
    public_path.write_text("version = 1\n" + format_weak_record(role))
    genesis_path.write_text(format_genesis(GENESIS) + format_weak_record(role))
    options = ["--origin", "example.org/ledger", "--governor-threshold", 1, "--currency", "EUR:2"]
    for result in (
        run_lemark("genesis", "assemble", *options, "--output", output_path, public_path, check=False),
        run_lemark("genesis", "show", genesis_path, check=False),
        shared_cluster.run_command(
            "governance", "propose", "--output", output_path, "--add", public_path, check=False
        ),
    ):
        assert result.returncode != 0 and "of r20 is weak" in result.stderr
    assert not output_path.exists()


def test_leader_refuses_signed_proposal_with_weak_key(shared_cluster):
    base = Verifier.load_files(shared_cluster.genesis_path).configuration
    successor = replace(base, number=1, auditors=(Party("second", bytes(32)),))
    proposal = base.compute_digest() + encode_configuration(successor) + b"\0"

    def encode_signature(name):
        key = load_signing_key(shared_cluster.directory / "keys" / f"{name}.pem")
        return encode_string(name) + key.sign(encode_string("lemark/governance/v1") + proposal)

    client = RawClient(shared_cluster, shared_cluster.wait_for_leader(), "operator")
    signed_proposal = proposal + encode_list(["governor1", "governor2"], encode_signature)
    error = client.start_call("SubmitProposal", signed_proposal=signed_proposal).exception()
    assert error.code() == grpc.StatusCode.INVALID_ARGUMENT and "of second is weak" in error.details()


@pytest.mark.parametrize("role", ["members", "governors", "auditors", "operators"])
def test_replica_founds_no_ledger_with_weak_key(shared_cluster, tmp_path, role):
    (tmp_path / "genesis.toml").write_text(shared_cluster.genesis_path.read_text() + format_weak_record(role))
    for path in (tmp_path / "config/r0.toml", tmp_path / "signers/r0/key.pem"):
        path.parent.mkdir(parents=True)
        shutil.copy(shared_cluster.directory / path.relative_to(tmp_path), path)
    result = run_program("lemarkd", "--config", tmp_path / "config/r0.toml", check=False)
    assert result.returncode == 1 and "of r20 is weak" in result.stderr
    assert not (tmp_path / "data").exists()
