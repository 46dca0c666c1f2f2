"""`lemark transfer`, `account open`, `balance`, `status` and `receipt` against a running cluster."""

import hashlib
import json
from datetime import datetime
from itertools import count

import pytest

from lemark import InvalidArgumentError, Status, Transfer
from support.programs import run_lemark, run_lemark_json, wait_until

REJECTED_EXIT_STATUS = 3


def run_transfer(cluster, *options, debtor="bank01", creditor="bank02", amount="12.50", currency="EUR"):
    return cluster.run_command("transfer", "--from", debtor, "--to", creditor, "--amount", amount,
                               "--currency", currency, *options, check=False)


def read_report(result, exit_status=0):
    assert result.returncode == exit_status, result.stderr
    return json.loads(result.stdout)


def get_balance(cluster, account, *options):
    return cluster.run_json("balance", "--account", account, "--currency", "EUR", *options)["balance_minor"]


@pytest.mark.sanitizer
def test_repeated_transfer_pays_once_and_every_replica_shows_it(shared_cluster):
    shared_cluster.run_command("account", "open", "--account", "bank02/once", "--currency", "eur")
    options = ("--reference", "once", "--json")
    reports = [read_report(run_transfer(shared_cluster, *options, creditor="bank02/once")) for _ in range(2)]
    assert reports[0]["outcome"] == "settled"
    for key in ("transaction_id", "created_at", "outcome"):
        assert reports[1][key] == reports[0][key]
    for replica in shared_cluster.get_replica_names():
        assert get_balance(shared_cluster, "bank02/once", "--replica", replica) == 1250


def test_reference_with_other_content_is_rejected_and_names_the_original(shared_cluster, tmp_path):
    receipt_path = tmp_path / "receipt"
    options = ("--reference", "reused", "--receipt", receipt_path, "--json")
    original = read_report(run_transfer(shared_cluster, *options))
    original_text = receipt_path.read_text()
    duplicate = read_report(run_transfer(shared_cluster, *options, amount="99"), REJECTED_EXIT_STATUS)
    assert (duplicate["reason_code"], duplicate["original_index"]) == ("AM05", original["index"])
    assert receipt_path.read_text() == original_text != (tmp_path / "receipt.duplicate").read_text()


@pytest.mark.parametrize("amount, currency", [("1.250", "EUR"), ("1.000", "JPY")])
def test_thousands_separator_is_not_read_as_a_decimal_point(shared_cluster, amount, currency):
    assert "thousands separator" in run_transfer(shared_cluster, amount=amount, currency=currency).stderr


def test_rejection_has_a_receipt_that_says_so(shared_cluster, tmp_path):
    receipt = tmp_path / "receipt"
    shared_cluster.run_command("account", "open", "--account", "bank01/empty", "--currency", "EUR")
    result = run_transfer(shared_cluster, "--receipt", receipt, debtor="bank01/empty")
    assert result.returncode == REJECTED_EXIT_STATUS
    output = run_lemark("receipt", "verify", receipt, "--genesis", shared_cluster.genesis_path).stdout
    assert output.startswith("REJECTED AM04")


def test_fetched_receipt_verifies_offline_with_its_payload_until_it_is_edited(shared_cluster, tmp_path):
    payload, receipt = tmp_path / "payload", tmp_path / "receipt"
    payload.write_bytes(bytes(range(256)) * 240)
    submitted = read_report(run_transfer(shared_cluster, "--payload-file", payload, "--json"))
    shared_cluster.run_command("receipt", "get", "--member", "bank01", "--reference", submitted["reference"],
                               "--receipt", receipt)
    command = ("receipt", "verify", receipt, "--genesis", shared_cluster.genesis_path)
    report = run_lemark_json(*command, "--payload-file", payload)
    assert report["valid"] and report["transaction_id"] == submitted["transaction_id"]
    assert report["payload_sha256"] == hashlib.sha256(payload.read_bytes()).hexdigest()

    payload.write_text("another message")
    assert "is not the payload" in run_lemark(*command, "--payload-file", payload, check=False).stderr
    index = report["index"]
    receipt.write_text(receipt.read_text().replace(f"index {index}\n", f"index {index - 1}\n"))
    assert read_report(run_lemark(*command, "--json", check=False), 1)["valid"] is False


def test_status_by_reference_and_by_transaction_id(shared_cluster):
    def get_status(*options):
        return shared_cluster.run_json("status", *options)["status"]

    report = read_report(run_transfer(shared_cluster, "--json"))
    assert get_status("--member", "bank01", "--reference", report["reference"]) == "committed"
    assert get_status("--member", "bank01", "--reference", "never-used") == "unknown"
    assert get_status("--transaction-id", report["transaction_id"]) == "committed"
    assert get_status("--transaction-id", f"999999.{report['index']}") == "invalid"


def test_transfer_older_than_the_duplicate_window_is_expired(shared_cluster):
    options = ("--reference", "old", "--created-at", "2001-01-01T00:00:00Z")
    read_report(run_transfer(shared_cluster, "--json"))
    report = read_report(run_transfer(shared_cluster, *options, "--json"), REJECTED_EXIT_STATUS)
    assert report["status"] == "expired"
    assert shared_cluster.run_json("status", "--member", "bank01", *options)["status"] == "expired"


def test_config_file_selects_the_identity(shared_cluster):
    config = shared_cluster.directory / "bank03.toml"
    config.write_text('genesis = "genesis.toml"\nkey = "keys/bank03.pem"\nname = "bank03"\n')
    command = ("balance", "--config", config, "--currency", "JPY", "--account")
    assert run_lemark_json(*command, "bank03")["balance"] == "0"
    refusal = run_lemark(*command, "bank01", check=False)
    assert refusal.returncode == 1 and "bank03" in refusal.stderr


@pytest.mark.parametrize("fields, options, message", [
    ({"amount": "1,000.00"}, (), "without separators"),
    ({"amount": "1.234"}, (), "decimal places"),
    ({"currency": "XXX"}, (), "EUR"),
    ({"debtor": "nobody"}, (), "no key for 'nobody'"),
    ({}, ("--created-at", "yesterday"), "yesterday"),
    ({}, ("--created-at", "2999-01-01T00:00:00Z"), "in the future"),
    ({}, ("--receipt", "missing-directory/receipt"), "writable directory"),
])
def test_bad_input_names_its_cause_and_pays_nothing(shared_cluster, fields, options, message):
    balance = get_balance(shared_cluster, "bank01")
    result = run_transfer(shared_cluster, *options, **fields)
    assert result.returncode == 1 and message in result.stderr
    assert get_balance(shared_cluster, "bank01") == balance


@pytest.mark.parametrize("name, message", [("keys/bank03.pem", "a key"), ("genesis.toml", "a genesis")])
def test_output_never_replaces_a_key_or_genesis(shared_cluster, name, message):
    path = shared_cluster.directory / name
    content, balance = path.read_bytes(), get_balance(shared_cluster, "bank01")
    for result in (
        run_transfer(shared_cluster, "--receipt", path),
        shared_cluster.run_command("history", "export", "--output", path, check=False),
        shared_cluster.run_command("checkpoint", "get", "--output", path, check=False),
    ):
        assert result.returncode == 1 and f"would replace {message}" in result.stderr
    assert (path.read_bytes(), get_balance(shared_cluster, "bank01")) == (content, balance)


def test_generated_reference_is_printed_for_a_safe_retry(shared_cluster):
    result = run_transfer(shared_cluster, "--json")
    repeated = run_transfer(shared_cluster, *result.stderr.split()[-2:], "--json")
    assert read_report(repeated)["transaction_id"] == read_report(result)["transaction_id"]


@pytest.mark.parametrize("arguments, message", [
    ("trasnfer", "unknown subcommand 'trasnfer'; expected one of: cluster, transfer"),
    ("receipt check", "unknown subcommand 'check'; expected one of: get, verify"),
    ("governance show --timeout nan", "not a number"),
    ("watch --no-follow", "--directory requires --member"),
    ("watch --as bank01 --account bank01/missing --currency eur", "no account bank01/missing in EUR"),
    ("statement export --account bank01 --currency EUR --output out --csv ./out", "named for two files"),
])
def test_bad_arguments_name_their_cause(shared_cluster, tmp_path, arguments, message):
    result = shared_cluster.run_command(*arguments.split(), check=False, cwd=tmp_path)
    assert result.returncode != 0 and message in result.stderr


def test_timeout_without_a_majority_gives_the_options_for_a_safe_retry(cluster):
    created_at = read_report(run_transfer(cluster, "--json"))["created_at"]
    options = ("--reference", "retry", "--created-at", created_at)
    followers = set(cluster.get_replica_names()) - {cluster.wait_for_leader()}
    cluster.kill_replicas(*followers)
    result = run_transfer(cluster, *options, "--timeout", "1")
    assert result.returncode == 1 and f"--reference 'retry' --created-at {created_at}" in result.stderr
    cluster.start_all()
    assert read_report(run_transfer(cluster, *options, "--json"))["outcome"] == "settled"
    assert get_balance(cluster, "bank01") == -2500


def test_concurrent_transfers_with_one_reference_all_get_the_original_receipt(shared_cluster):
    shared_cluster.run_command("account", "open", "--account", "bank02/race", "--currency", "EUR")
    round_count = 5
    for index in range(round_count):
        arguments = ("transfer", "--from", "bank01", "--to", "bank02/race", "--reference", f"race{index}")
        processes = [
            shared_cluster.start_command(*arguments, "--amount", "1.00", "--currency", "EUR", "--json")
            for _ in range(6)
        ]
        reports = [json.loads(process.communicate()[0]) for process in processes]
        assert {report["outcome"] for report in reports} == {"settled"}
        assert len({report["transaction_id"] for report in reports}) == 1
    assert get_balance(shared_cluster, "bank02/race") == round_count * 100


def test_other_content_beyond_the_duplicate_window_names_the_original(start_cluster):
    cluster = start_cluster("--duplicate-window", 4)
    original = read_report(run_transfer(cluster, "--reference", "old", "--json"))
    created_at = datetime.fromisoformat(original["created_at"])
    client = cluster.connect_client("bank01")
    probes = (Transfer(f"probe{index}", "bank01", "bank03", 1, "EUR", created_at) for index in count())
    wait_until(lambda: client.submit_transfer(next(probes)).status == Status.EXPIRED, "the window has passed")

    cause = f"reference 'old' belongs to transaction {original['transaction_id']}, with other content"
    retry_options = ["--reference", "old", "--created-at", original["created_at"]]
    result = run_transfer(cluster, *retry_options, amount="99.00")
    assert result.returncode != 0 and cause in result.stderr, result.stderr
    with pytest.raises(InvalidArgumentError, match=cause):
        client.submit_transfer(Transfer("old", "bank01", "bank02", 9900, "EUR", created_at))
    repeated = read_report(run_transfer(cluster, *retry_options, "--json"))
    assert repeated["transaction_id"] == original["transaction_id"]
    assert get_balance(cluster, "bank02") == 1250


@pytest.mark.parametrize(
    "arguments",
    [
        ("cluster", "stop", "--directory", ".", "--replica"),
        ("receipt", "verify", __file__, "--genesis", __file__, "--payload-file"),
        ("watch", "--directory", ".", "--member", "bank01", "--cursor-file"),
    ],
)
def test_empty_value_is_not_an_absent_option(arguments):
    result = run_lemark(*arguments, "", check=False)
    assert result.returncode != 0 and f"{arguments[-1]}: the value is empty" in result.stderr


def test_integer_option_is_decimal(shared_cluster, tmp_path):
    path = tmp_path / "payments.csv"
    rows = [f"decimal-{index},{datetime.utcnow():%Y-%m-%d},bank01,bank02,1,EUR\n" for index in range(8)]
    path.write_text("reference,created_at,debtor_account,creditor_account,amount,currency\n" + "".join(rows))
    command = ("submit", path, "--member", "bank01", "--check")
    for value in ("8", "008", "+08"):
        shared_cluster.run_command(*command, f"--transfer-count={value}")
    for value, error in (("010", "--transfer-count is 10, but"), ("-8", "the value is negative")):
        result = shared_cluster.run_command(*command, f"--transfer-count={value}", check=False)
        assert result.returncode != 0 and error in result.stderr, result.stderr
