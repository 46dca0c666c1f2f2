"""Delegated keys and approvals on real replicas. tests/unit/queue has their execution rules."""

import json
import queue
import subprocess
import sys
from dataclasses import replace
from datetime import datetime, timedelta, timezone

import grpc
import pytest

import lemark
from interop.verifiers import get_browser_verdicts, get_cpp_verdicts, get_python_verdict
from lemark import CurrencyLimits, KeyGrant, KeyState, Outcome, Role, Transfer
from support.audit import copy_directory, run_audit, submit_archived_history
from support.gateway import Gateway
from support.governance import apply_change, generate_party_key, run_transfer
from support.history import SMALL_HISTORY, format_directories_option
from support.payments import format_pacs008, load_bics
from support.programs import run_lemark, wait_until
from support.raw_client import RawClient
from support.recovery import recover_ledger

# Twice the debit cap of a local cluster.
LARGE_AMOUNT = "20000000000.00"
THRESHOLD_OPTIONS = ("--approval-threshold", "EUR=100", "--amount-limit", "eur=1000")


class MemberKey:
    """A key file of `member`, with its public file and its config file."""

    def __init__(self, cluster, name, member="bank01", tls_key=None):
        self.name, self.directory = name, cluster.directory / "delegated"
        self.directory.mkdir(exist_ok=True)
        self.path, self.public_path, self.config_path = (
            self.directory / f"{name}.{suffix}" for suffix in ("pem", "public.toml", "toml")
        )
        run_lemark("keygen", "member", "--name", name, "--key", self.path, "--output", self.public_path)
        self.signer = lemark.load_signing_key(self.path)
        self.public_key = lemark.get_public_key(self.signer)
        fields = {
            "genesis": "../genesis.toml",
            "name": member,
            "key": self.path.name,
            "state_directory": "state",
        }
        fields |= {"tls_key": tls_key.path.name} if tls_key else {}
        self.config_path.write_text("".join(f'{field} = "{value}"\n' for field, value in fields.items()))

    def run_command(self, *arguments, **options):
        return run_lemark(*arguments, "--config", self.config_path, check=False, **options)

    def approve_requests(self, *arguments):
        result = self.run_command("approve", *arguments, input="approve\n")
        assert result.returncode == 0, result.stderr
        return result.stdout.strip()

    def pay_amount(self, amount, *options, currency="EUR"):
        """Returns the outcome or the reason code, or else the error message."""
        accounts = ("--from", "bank01", "--to", "bank02", "--amount", amount, "--currency", currency)
        return summarize_result(self.run_command("transfer", *accounts, "--json", *options))

    def connect_client(self):
        return lemark.Client.from_config(self.config_path)


def summarize_result(result):
    if not result.stdout:
        return result.stderr
    report = json.loads(result.stdout)
    return report.get("reason_code", report["outcome"])


def add_key(cluster, name, roles, *options, tls_key=None, member="bank01"):
    key = MemberKey(cluster, name, member, tls_key)
    cluster.run_command("key", "add", key.public_path, "--member", member, "--roles", roles, *options)
    return key


def list_states(cluster):
    return {
        key["name"]: key["state"] for key in cluster.run_json("key", "list", "--member", "bank01")["keys"]
    }


def get_reason_code(cluster, reference):
    result = cluster.run_command(
        "status", "--member", "bank01", "--reference", reference, "--json", check=False
    )
    return json.loads(result.stdout).get("reason_code")


def test_each_key_has_only_its_roles_and_limits(cluster, tmp_path, browser):
    reader = add_key(cluster, "reader", "read")
    administrator = add_key(cluster, "administrator", "administer", tls_key=reader)
    payer = MemberKey(cluster, "payer", tls_key=reader)
    assert "not signed by the current key" in payer.pay_amount("1")
    limits = ("--amount-limit", "EUR=100", "--daily-limit", "USD=0")
    add_arguments = ("key", "add", payer.public_path, "--json", "--roles")
    assert summarize_result(administrator.run_command(*add_arguments, "submit,administer")) == "AG01"
    assert summarize_result(administrator.run_command(*add_arguments, "submit", *limits)) == "applied"
    assert summarize_result(administrator.run_command(*add_arguments, "submit")) == "AG01"
    assert payer.pay_amount("100", "--reference", "paid") == "settled"
    assert [payer.pay_amount("100.01"), payer.pay_amount("1", currency="USD")] == ["AM14", "AM14"]
    for key in (reader, administrator):
        assert "lacks the role submit" in key.pay_amount("1", "--reference", "unused")
    assert run_transfer(cluster, "bank01", "bank02", "--reference", "unused").returncode == 0
    assert "lacks the role administer" in payer.run_command("key", "revoke", "reader").stderr
    assert "lacks the role read" in add_key(cluster, "unconnected", "submit").pay_amount("1")
    assert "may not read" in reader.run_command("balance", "--account", "bank02", "--currency", "EUR").stderr
    assert "may not read" in reader.run_command("key", "list", "--member", "bank02").stderr
    with cluster.connect_client("bank02") as client:
        assert client.revoke_key(payer.public_key).transfer.outcome == Outcome.UNKNOWN_KEY
    other_payer = MemberKey(cluster, "other", "bank02", tls_key=reader)
    accounts = ("--from", "bank02", "--to", "bank01", "--amount", "1", "--currency", "EUR")
    assert "may not submit" in other_payer.run_command("transfer", *accounts).stderr
    for options, message in [
        (("--roles", "pay"), "is not one of read"),
        (("--roles", "read", "--daily-limit", "EUR=1"), "require the role submit"),
        (("--roles", "submit", "--daily-limit", "100"), "CURRENCY=AMOUNT"),
        (("--roles", "submit", "--daily-limit", "EUR=1.250"), "1.250"),
    ]:
        assert message in administrator.run_command("key", "add", other_payer.public_path, *options).stderr

    statement = (
        "statement",
        "export",
        "--account",
        "bank01",
        "--currency",
        "EUR",
        "--output",
        tmp_path / "statement",
    )
    assert "COMPLETE: 2 settled" in reader.run_command(*statement).stdout

    gateway = Gateway(cluster, "bank01", tmp_path / "token", config_path=payer.config_path)
    wait_until(lambda: gateway.send_request("GET", "/healthz")[0] == 200, "the gateway is healthy")
    cluster.run_command("key", "revoke", "payer", "--member", "bank01")
    wait_until(
        lambda: "is revoked" in str(gateway.send_request("GET", "/healthz")), "the gateway is unhealthy"
    )
    _, public_path = generate_party_key(tmp_path, "member", "bank01")
    apply_change(cluster, "--rotate-key", public_path)
    assert "governors have replaced" in administrator.run_command("key", "list").stderr
    path = tmp_path / "evidence"
    options = ("--member", "bank01", "--reference", "paid", "--as", "bank02", "--output", path)
    signer = cluster.run_json("evidence", "export", *options)["signed_by"]
    assert (signer["name"], signer["added_by"]["name"]) == ("payer", "administrator")
    files = (cluster.genesis_path, path, None)
    verdicts = [*get_cpp_verdicts(files[0], [path], None), get_python_verdict(*files)]
    assert [*verdicts, *get_browser_verdicts(browser, [files])] == ["settled"] * 3


def test_revocation_ends_reads_streams_and_open_payments_of_only_that_key(cluster):
    stolen = add_key(cluster, "stolen", "read,submit")
    retired = add_key(cluster, "retired", "read,submit")
    kept = add_key(cluster, "kept", "read,submit")
    for key in (retired, stolen):
        assert key.pay_amount(LARGE_AMOUNT, "--mode", "queue", "--reference", key.name) == "open"
    watch = cluster.start_command("watch", "--member", "bank01", "--json", config_path=stolen.config_path)
    raw_client, no_requests = RawClient(cluster, "r0", "bank01", stolen.signer), queue.SimpleQueue()
    wait_until(
        lambda: raw_client.start_call("ListKeys", member="bank01").code() == grpc.StatusCode.OK,
        "r0 has the key",
    )
    # None of them sends a request.
    idle_streams = [
        raw_client.channel.stream_stream(f"/lemark.v1.Ledger/{method}")(iter(no_requests.get, None), 60)
        for method in ("Submit", "Read", "Follow", "ListKeys")
    ]
    with stolen.connect_client() as client:
        client.submit_transfer(Transfer("before", "bank01", "bank02", 1, "EUR"))
        assert "before" in watch.stdout.readline()
        cluster.run_command("key", "revoke", "stolen", "--compromised", "--member", "bank01")
        cluster.run_command("key", "revoke", "retired", "--member", "bank01")
        with pytest.raises(lemark.PermissionDeniedError, match="is revoked"):
            client.get_balance("bank01", "EUR")
        with pytest.raises(lemark.PermissionDeniedError, match="is revoked"):
            client.submit_transfer(Transfer("after", "bank01", "bank02", 1, "EUR"))
    assert kept.pay_amount("1", "--reference", "after") == "settled"
    output, errors = watch.communicate(timeout=60)
    assert not output and "is revoked" in errors
    assert {stream.code() for stream in idle_streams} == {grpc.StatusCode.UNAVAILABLE}
    for _ in idle_streams:
        no_requests.put(None)
    assert wait_until(lambda: get_reason_code(cluster, "stolen"), "the payment ends") == "DS02"
    payments = cluster.run_json("payment", "list", "--member", "bank01")["payments"]
    assert [(payment["reference"], payment["payment_state"]) for payment in payments] == [
        ("retired", "queued")
    ]
    assert list_states(cluster) == {"stolen": "compromised", "retired": "revoked", "kept": "active"}

    cluster.run_command("governance", "freeze", "--as", "bank01")
    assert "frozen" in kept.run_command("balance", "--account", "bank01", "--currency", "EUR").stderr


def test_approval_covers_exactly_what_its_approver_has_seen(cluster, tmp_path):
    payer = add_key(cluster, "payer", "read,submit,approve", *THRESHOLD_OPTIONS)
    approver = add_key(cluster, "approver", "approve")
    terms = ("transfer", "--from", "bank01", "--to", "bank02", "--amount", "500", "--currency", "EUR")
    assert payer.pay_amount("500") == "DS0A"
    refusal = approver.run_command("approve", *terms, "--reference", "a", input="yes\n")
    assert not refusal.stdout and "bank01 -> bank02  500.00 EUR" in refusal.stderr
    token = approver.approve_requests(*terms, "--reference", "a")
    assert "not for these" in payer.pay_amount("501", "--reference", "a", "--approval", token)
    assert "not for these" in payer.pay_amount("500", "--reference", "b", "--approval", token)
    assert "240 hexadecimal" in payer.pay_amount("500", "--reference", "a", "--approval", token[2:])
    assert payer.pay_amount("500", "--reference", "a", "--approval", token) == "settled"
    own_token = payer.approve_requests(*terms, "--reference", "own")
    assert payer.pay_amount("500", "--reference", "own", "--approval", own_token) == "DS0A"

    bics, path = load_bics(cluster), tmp_path / "payments.xml"
    path.write_text(
        format_pacs008(bics["bank01"], bics["bank02"], {"x": "1.00", "y": "200.00", "z": "300.00"})
    )
    assert "exceeds the approval threshold" in payer.run_command("submit", path).stderr
    assert "not for these" in payer.run_command("submit", path, "--approval", token).stderr
    token = approver.approve_requests("file", path)
    for replayed_count in (0, 3):
        summary = json.loads(payer.run_command("submit", path, "--approval", token, "--json").stdout)
        assert (summary["settled_count"], summary["replayed_count"]) == (3, replayed_count)
    evidence_path = tmp_path / "evidence"
    options = ("--member", "bank01", "--reference", "y", "--as", "bank02", "--output", evidence_path)
    assert cluster.run_json("evidence", "export", *options)["approved_by"]["name"] == "approver"
    command = (sys.executable, "-m", "lemark", "--genesis", cluster.genesis_path, evidence_path)
    source_directory = lemark.__path__[0] + "/.."
    assert "Approver: key 'approver'" in subprocess.check_output(command, text=True, cwd=source_directory)

    gateway = Gateway(cluster, "bank01", tmp_path / "token", config_path=payer.config_path)
    with payer.connect_client() as client:
        transfers = [Transfer(f"list-{number}", "bank01", "bank02", 20000, "EUR") for number in range(3)]
        token = lemark.sign_approval(client.configuration.origin, "bank01", approver.signer, transfers)
    body = [
        {"reference": item.reference, "creditor_account": "bank02", "amount": "200.00", "currency": "EUR"}
        for item in transfers
    ]
    assert gateway.send_request("POST", f"/v1/transfers?approval={token}", body[::-1])[0] == 400
    _, answers = gateway.send_request("POST", f"/v1/transfers?approval={token}", body)
    assert [answer["outcome"] for answer in answers] == ["settled"] * 3
    created_at = datetime.now(timezone.utc).isoformat()
    path = tmp_path / "payments.csv"
    path.write_text(
        "reference,created_at,debtor_account,creditor_account,amount,currency\n"
        f"row-1,{created_at},bank01,bank02,200.00,EUR\nrow-2,{created_at},bank01,bank02,1000.01,EUR\n"
    )
    target = f"/v1/transfers?approval={approver.approve_requests('file', path)}"
    rows = gateway.send_request("POST", target, path.read_text(), "text/csv")[1].splitlines()
    assert "settled" in rows[1] and "AM14" in rows[2]
    listed_payer = gateway.send_request("GET", "/v1/keys")[1]["keys"][0]
    assert (listed_payer["state"], listed_payer["limits"][0]["approval_threshold"]) == ("active", "100.00")


def test_administrator_changes_keys_only_with_an_approval(cluster, tmp_path):
    administrator = add_key(cluster, "administrator", "read,administer", "--changes-need-approval")
    approver, payer = add_key(cluster, "approver", "approve"), MemberKey(cluster, "payer")
    request_path = tmp_path / "request"
    for change, expected_text, expected_state in [
        (("add", payer.public_path, "--roles", "read,submit"), "read,submit; NO LIMIT", "active"),
        (("revoke", "payer", "--compromised"), "cancel its open payments", "compromised"),
    ]:
        assert summarize_result(administrator.run_command("key", *change, "--json")) == "DS0A"
        assert administrator.run_command("key", *change, "--output", request_path).returncode == 0
        approval = approver.run_command("approve", "key-change", request_path, "--yes")
        assert expected_text in approval.stderr
        for _ in range(2):
            arguments = ("key", "submit", request_path, "--approval", approval.stdout, "--json")
            assert summarize_result(administrator.run_command(*arguments)) == "applied"
        assert list_states(cluster)["payer"] == expected_state
    assert "is not the --output" in approver.run_command("approve", "key-change", payer.public_path).stderr


def test_python_client_manages_keys_and_sends_approved_transfers(cluster):
    reader, approver = MemberKey(cluster, "reader"), MemberKey(cluster, "approver")
    payer = MemberKey(cluster, "payer", tls_key=reader)
    limits = (
        CurrencyLimits("EUR", amount_limit_minor=500, approval_threshold_minor=100),
        CurrencyLimits("USD"),
    )
    grants = [
        KeyGrant(reader.public_key, "reader", Role.READ),
        KeyGrant(approver.public_key, "approver", Role.APPROVE),
        KeyGrant(payer.public_key, "payer", Role.SUBMIT, limits),
    ]
    with cluster.connect_client("bank01") as owner, payer.connect_client() as client:
        transfers = [Transfer(f"t{number}", "bank01", "bank02", 500, "EUR") for number in range(5)]
        requests = [transfers[0], *map(owner.create_add_key_request, grants), transfers[1]]
        assert {answer.receipt.transfer.outcome for answer in owner.submit_transfers(requests)} == {
            Outcome.SETTLED
        }
        assert [key.grant for key in client.list_keys().keys] == grants
        with pytest.raises(lemark.InvalidArgumentError, match="require the role SUBMIT"):
            owner.add_key(replace(grants[0], limits=limits))

        def send_approved(items, **options):
            token = lemark.sign_approval(
                client.configuration.origin, "bank01", approver.signer, items, **options
            )
            return [answer.receipt for answer in client.submit_transfers(items, approval=token)]

        receipts = send_approved(
            [replace(transfers[2], payload=b"text"), replace(transfers[3], mode="queue")]
        )
        assert [receipt.transfer.outcome for receipt in receipts] == [Outcome.SETTLED] * 2
        assert owner.get_payload(receipts[0]) == b"text"
        [receipt] = send_approved(transfers[4:], expires_at=datetime.now(timezone.utc) - timedelta(hours=1))
        assert receipt.transfer.outcome.reason_code == "DS0A"
        assert owner.revoke_key(approver.public_key).is_applied
        [receipt] = send_approved([replace(transfers[4], reference="late")])
        assert receipt.transfer.outcome == Outcome.APPROVAL_MISSING
        assert [key.state for key in owner.list_keys().keys] == [
            KeyState.ACTIVE,
            KeyState.REVOKED,
            KeyState.ACTIVE,
        ]
        assert owner.resume_keys(owner.list_keys().recovery_id).is_applied


def test_keys_outlast_snapshots_and_are_paused_by_a_recovery(start_cluster, archives, tmp_path):
    cluster = start_cluster(format_directories_option(archives), settings=SMALL_HISTORY)
    payer = add_key(cluster, "payer", "read,submit", "--daily-limit", f"EUR={LARGE_AMOUNT}")
    stolen, revoked = add_key(cluster, "stolen", "read,submit"), add_key(cluster, "revoked", "read,submit")
    assert payer.pay_amount("1", "--reference", "first") == "settled"
    assert (
        stolen.pay_amount(LARGE_AMOUNT, "--mode", "queue", "--reference", "queued", currency="USD") == "open"
    )
    cluster.run_command("key", "revoke", "revoked", "--member", "bank01")
    submit_archived_history(cluster, "first")
    cluster.stop_all()
    backup = copy_directory(cluster.directory / "data/r0", tmp_path / "backup")
    cluster.start_all()
    assert "is revoked" in revoked.pay_amount("1")
    cluster.run_command("key", "revoke", "stolen", "--compromised", "--member", "bank01")
    cluster.stop_all()
    recover_ledger(cluster, [backup, archives[0]], ["r3", "r4", "r5"])

    assert list_states(cluster) == {"payer": "paused", "stolen": "paused", "revoked": "revoked"}
    assert "is paused" in stolen.pay_amount("1") and "is paused" in stolen.run_command("key", "resume").stderr
    cluster.run_command("key", "revoke", "stolen", "--compromised", "--member", "bank01")
    assert wait_until(lambda: get_reason_code(cluster, "queued"), "the payment ends") == "DS02"
    cluster.run_command("key", "resume", "--member", "bank01")
    assert payer.pay_amount("1") == "settled" and "is revoked" in stolen.pay_amount("1")
    options = ("--member", "bank01", "--reference", "first", "--output", tmp_path / "evidence")
    assert cluster.run_json("evidence", "export", *options)["signed_by"]["name"] == "payer"
    disk = cluster.directory / "data" / cluster.wait_for_leader()
    cluster.stop_all()
    for options in ((), ("--from-snapshot", backup / "snapshots")):
        assert run_audit(cluster, disk, "--archive", archives[0], *options)["problems"] == []
