"""Configuration changes without the command line, which takes four processes for each."""

from dataclasses import replace

import grpc
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from lemark import load_signing_key
from lemark.configuration import encode_configuration
from lemark.encoding import encode_list, encode_string
from lemark.keys import format_signing_key, get_public_key
from lemark.v1.ledger_pb2 import SubmitProposalRequest, SubmitProposalResponse
from support.programs import TIMEOUT_SECONDS, wait_until


class ChangeSubmitter:
    """Keeps the cluster's history file and keys current. Create a new one after any other change."""

    def __init__(self, cluster):
        self._directory = cluster.directory
        self._client = cluster.connect_client("operator")
        self.configuration = self._client.configuration
        self._replicas = list(self.configuration.replicas)

    def _try_submit(self, request):
        for _ in self._replicas:
            try:
                return self._client._connections.call_replica(
                    self._replicas[0], "SubmitProposal", request, SubmitProposalResponse, TIMEOUT_SECONDS
                ).link
            except grpc.RpcError:
                self._replicas.append(self._replicas.pop(0))

    def apply_change(self, **fields):
        base = self.configuration
        self.configuration = replace(base, number=base.number + 1, **fields)
        proposal = base.compute_digest() + encode_configuration(self.configuration) + b"\0"
        message = encode_string("lemark/governance/v1") + proposal

        def encode_signature(name):
            return encode_string(name) + load_signing_key(self._directory / f"keys/{name}.pem").sign(message)

        signatures = encode_list(["governor1", "governor2"], encode_signature)
        request = SubmitProposalRequest(signed_proposal=proposal + signatures)
        link = wait_until(lambda: self._try_submit(request), f"configuration {base.number + 1} commits")
        with open(self._directory / "history.txt", "ab") as history_file:
            history_file.write((b"" if history_file.tell() else b"lemark/history/v1\n") + link.encode())

    def change_caps(self, change_count):
        for _ in range(change_count):
            member, *other_members = self.configuration.members
            caps = tuple((currency, amount + 1) for currency, amount in member.debit_caps)
            self.apply_change(members=(replace(member, debit_caps=caps), *other_members))

    def rotate_key(self, role, name):
        """`role` is a field of the configuration, such as "members"."""
        key = Ed25519PrivateKey.generate()
        records = tuple(
            replace(record, public_key=get_public_key(key)) if record.name == name else record
            for record in getattr(self.configuration, role)
        )
        self.apply_change(**{role: records})
        (self._directory / f"keys/{name}.pem").write_bytes(format_signing_key(key))

    def use_replica_ids(self, replica_ids):
        """Adds learners that never run, and removes them."""
        replicas = self.configuration.replicas
        learners = (
            replace(
                replicas[0],
                id=replica_id,
                key_name=f"unused/r{replica_id}",
                public_key=get_public_key(Ed25519PrivateKey.generate()),
                peer_address=replicas[0].peer_address.replace("127.0.0.1", f"127.0.1.{replica_id}"),
                client_address=replicas[0].client_address.replace("127.0.0.1", f"127.0.1.{replica_id}"),
                is_voter=False,
            )
            for replica_id in replica_ids
        )
        self.apply_change(replicas=(*replicas, *learners))
        self.apply_change(replicas=replicas)
