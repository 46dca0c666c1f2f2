"""`lemark export postgres`, against a real PostgreSQL server."""

import json
import signal

import lemark
from lemark import Transfer
from support.lost_openings import recover_without_opening_events
from support.payments import create_transfers, format_pacs008, load_bics
from support.programs import wait_until
from support.queued_payments import fund_member, queue_payment, wait_until_ended
from support.raw_client import RawClient
from support.recovery import back_up_replica, recover_ledger

UETR = "97ed4827-7b6f-4491-a06f-b548d5a7512d"


def list_arguments(postgres, schema, party):
    return ["export", "postgres", "--url", postgres.url, "--schema", schema, "--as", party]


def export_to_end(cluster, postgres, schema, *options, party="auditor"):
    return cluster.run_json(*list_arguments(postgres, schema, party), "--no-follow", *options)


def watch_ledger(cluster, *options):
    result = cluster.run_command("watch", "--json", "--events", "--no-follow", *options)
    return [json.loads(line) for line in result.stdout.splitlines()]


def list_column(postgres, column, source):
    return [row[column] for row in postgres.fetch_rows(f"SELECT {column} FROM {source} ORDER BY entry_index")]


def wait_for_rows(postgres, schema, row_count):
    def has_rows():
        has_table = postgres.run_sql(f"SELECT to_regclass('{schema}.entries')")
        return has_table and int(postgres.run_sql(f"SELECT count(*) FROM {schema}.entries")) >= row_count

    wait_until(has_rows, f"schema {schema} has {row_count} rows")


def test_tables_hold_the_feed_and_users_text_unchanged(cluster, postgres):
    references = ["'); DROP TABLE entries; --", "\\N", "\\.", 'a\\tb"c\\', UETR]
    payloads = [b"a\0b", b"\xff\xfe\x80", b"\\.\n\\N\t\r\n", "é€".encode(), bytes(range(256)) * 240]
    transfers = [
        Transfer(reference, "bank01", "bank02", 1250, "EUR", payload=payload)
        for reference, payload in zip(references, payloads, strict=True)
    ]
    bics = load_bics(cluster)
    message = format_pacs008(bics["bank01"], bics["bank02"], {"message": "0.01"}).encode()
    transfers += [Transfer("message", "bank01", "bank02", 1, "EUR", payload=message)]
    transfers += [Transfer("huge", "bank01", "bank02", 10**18 - 1, "EUR")]
    transfers += [
        *create_transfers("other", 1, creditor="bank03"),
        *create_transfers("yen", 1, currency="JPY"),
    ]
    cluster.connect_client("bank01").submit_transfers(transfers)
    raw_client = RawClient(cluster, cluster.wait_for_leader(), "bank01")
    false_message = message.replace(b"0.01", "9\\é\t9".encode())
    raw_client.submit_batches(raw_client.sign_transfer("false", payload=false_message))
    raw_client.channel.close()
    cluster.run_command("account", "open", "--account", "bank02/payroll", "--currency", "EUR")

    assert export_to_end(cluster, postgres, "whole", "--payloads", "--receipts")["entry_count"] == 11
    rows = postgres.fetch_rows(
        "SELECT *, amount::text AS amount_text FROM whole.entries "
        "JOIN whole.receipts USING (entry_index, epoch) "
        "LEFT JOIN whole.payloads USING (entry_index, epoch) ORDER BY entry_index"
    )
    verifier = lemark.Verifier.load_files(cluster.genesis_path)
    keys = ["transaction_id", "cursor", "operation", "outcome", "reason_code", "member", "reference"]
    keys += ["debtor_account", "creditor_account", "amount_minor", "currency", "debtor_sequence"]
    for row, entry in zip(rows, watch_ledger(cluster, "--all-members", "--as", "auditor"), strict=True):
        assert [row[key] for key in keys] == [
            entry.get(key) if entry.get(key) != "" else None for key in keys
        ]
        assert (row["amount_text"], row["payload_sha256"]) == (
            entry["amount"],
            "\\x" + entry["payload_sha256"],
        )
        assert verifier.verify_receipt(row["receipt"]).index == row["entry_index"]
    assert [row["reference"] for row in rows[:5]] == references
    assert [bytes.fromhex(row["payload"][2:]) for row in rows[:6]] == [*payloads, message]
    assert [row["verdict"] for row in rows[4:7]] == ["unchecked", "match", None]
    assert (rows[9]["verdict"], rows[9]["payload"]) == ("mismatch", None)
    assert "IntrBkSttlmAmt" in rows[9]["mismatch"]
    assert list_column(postgres, "reference", f"whole.payments WHERE uetr = '{UETR.upper()}'") == [UETR]
    assert list_column(postgres, "reference", "whole.payments") == [
        *references,
        "message",
        "other0",
        "yen0",
        "false",
    ]

    # A second run adds nothing, and a member gets only its own entries.
    assert export_to_end(cluster, postgres, "whole", "--payloads", "--receipts")["entry_count"] == 0
    export_to_end(cluster, postgres, 'A"; b', party="bank03")
    assert list_column(postgres, "reference", '"A""; b".entries') == ["other0"]


def test_open_payment_is_not_shown_as_settled(cluster, postgres):
    for reference in ("cancelled", "settled", "waiting"):
        queue_payment(cluster, reference)
    export_to_end(cluster, postgres, "queue")
    assert list_column(postgres, "outcome", "queue.entries") == ["open"] * 3
    assert list_column(postgres, "reference", "queue.open_payments") == ["cancelled", "settled", "waiting"]
    assert list_column(postgres, "reference", "queue.payments") == []

    cluster.run_command("payment", "cancel", "--member", "bank01", "--reference", "cancelled")
    fund_member(cluster, "bank01", "bank03")
    wait_until_ended(cluster.connect_client("bank01"), "settled")
    export_to_end(cluster, postgres, "queue")
    assert list_column(postgres, "reference", "queue.open_payments") == ["waiting"]
    assert list_column(postgres, "reference", "queue.payments WHERE payer = 'bank01'") == ["settled"]


def test_each_entry_is_stored_once_across_kills_failovers_and_database_faults(cluster, postgres):
    def start_exporter():
        return cluster.start_command(
            *list_arguments(postgres, "faults", "auditor"), "--receipts", "--payloads"
        )

    def kill_exporter():
        exporters.pop(0).kill()
        exporters.append(start_exporter())

    def fail_over():
        leader = cluster.wait_for_leader()
        cluster.kill_replicas(leader)
        cluster.wait_for_leader(excluded=[leader])
        cluster.start_replica(leader)
        cluster.wait_until_healthy()

    def restart_database():
        postgres.crash_server()
        postgres.start_server()

    def pause_exporter():
        exporters[0].send_signal(signal.SIGSTOP)
        postgres.run_sql(
            "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE backend_xid IS NOT NULL"
        )
        wait_for_rows(postgres, "faults", len(futures))
        exporters[0].send_signal(signal.SIGCONT)

    def roll_back_database():
        """As a failover to an asynchronous standby does."""
        tables = ("entries", "payloads", "receipts")
        postgres.run_sql(
            "UPDATE faults.export_state SET cursor = 100, last_index = 100;"
            + "".join(f"DELETE FROM faults.{table} WHERE entry_index > 100;" for table in tables)
        )

    def wait_until_started(exporter):
        while not exporter.stderr.readline().startswith(("Following", "Another exporter")):
            assert exporter.poll() is None

    client, futures = cluster.connect_client("bank01"), []
    exporters = [start_exporter(), start_exporter()]
    faults = [kill_exporter, kill_exporter, fail_over, restart_database, roll_back_database, pause_exporter]
    started_exporters = []
    for number, inject_fault in enumerate([*faults, kill_exporter]):
        # An exporter does not wait for a database that is down at its start.
        for exporter in set(exporters) - set(started_exporters):
            wait_until_started(exporter)
        started_exporters += exporters
        row_count = len(futures)
        transfers = create_transfers(f"{number}-", 600, payload=b"x" * 500)
        futures += [client.submit_transfer_async(transfer) for transfer in transfers]
        wait_for_rows(postgres, "faults", row_count + 1)
        inject_fault()
    expected_indexes = sorted(future.result().receipt.index for future in futures)
    wait_for_rows(postgres, "faults", len(futures))
    for table in ("entries", "payloads", "receipts"):
        assert list_column(postgres, "entry_index", f"faults.{table}") == expected_indexes
    assert [exporter.poll() for exporter in exporters] == [None, None]


def test_disaster_recoveries_mark_the_revoked_rows(cluster, postgres, tmp_path):
    def pay(prefix):
        client = cluster.connect_client("bank01")
        return client.submit_transfers(create_transfers(prefix, 3))[-1].receipt.index

    def list_references(schema, condition):
        return list_column(postgres, "reference", f"{schema}.entries WHERE {condition}")

    def expand_prefixes(*prefixes):
        return [f"{prefix}{index}" for prefix in prefixes for index in range(3)]

    disk = back_up_replica(cluster, "r0", tmp_path / "disk", pay("kept"))
    pay("lost")
    export_to_end(cluster, postgres, "stopped")
    exporter = cluster.start_command(*list_arguments(postgres, "running", "auditor"), "--timeout", 5)
    wait_for_rows(postgres, "running", 6)
    cluster.stop_all()
    recover_ledger(cluster, [disk], ["r3", "r4", "r5"])
    pay("new")
    wait_for_rows(postgres, "running", 9)
    exporter.kill()
    export_to_end(cluster, postgres, "stopped")
    for schema in ("running", "stopped"):
        assert list_references(schema, "is_revoked") == expand_prefixes("lost")
        assert list_column(postgres, "reference", f"{schema}.payments") == expand_prefixes("kept", "new")

    # This recovery discards the first one, so the stored cursor is unknown to its history.
    cluster.stop_all()
    recover_ledger(cluster, [disk], ["r6", "r7", "r8"])
    pay("last")
    export_to_end(cluster, postgres, "stopped")
    assert sorted(list_references("stopped", "is_revoked")) == expand_prefixes("lost", "new")
    assert list_references("stopped", "NOT is_revoked") == expand_prefixes("kept", "last")


def test_lost_range_is_skipped_only_on_request(start_cluster, archives, postgres):
    cluster = recover_without_opening_events(
        start_cluster, archives, ["queued"], ("--payload-file", __file__)
    )
    result = cluster.run_command(*list_arguments(postgres, "lost", "auditor"), "--payloads", check=False)
    assert "were lost in a disaster recovery; --skip-through" in result.stderr
    cluster.run_command("payment", "cancel", "--member", "bank03", "--reference", "queued", "--timeout", 5)
    export_to_end(cluster, postgres, "lost", "--payloads", "--skip-through", 400)
    source = "lost.entries JOIN lost.payloads USING (entry_index, epoch) WHERE reason_code = 'DS02'"
    assert list_column(postgres, "verdict", source) == ["lost"]


def test_bad_input_gets_a_clear_error(cluster, start_cluster, postgres, tmp_path):
    def get_error(*options, url=postgres.url, party="auditor", ledger=cluster):
        arguments = ["export", "postgres", "--url", url, "--as", party, *options]
        result = ledger.run_command(*arguments, check=False)
        assert result.returncode == 1 and "secret" not in result.stderr
        return result.stderr

    export_to_end(cluster, postgres, "lemark")
    postgres.run_sql("CREATE DATABASE latin ENCODING LATIN1 TEMPLATE template0")
    postgres.run_sql("CREATE ROLE reader LOGIN")
    assert "not a libpq connection string" in get_error(url="postgresql://user:secret@[")
    assert "connection to server" in get_error(url=f"postgresql://user:secret@/absent?host={tmp_path}")
    assert "expected UTF8" in get_error(url=postgres.url.replace("/postgres?", "/latin?"))
    assert "permission denied" in get_error("--schema", "new", url=postgres.url.replace("test@", "reader@"))
    assert "more than 63 bytes" in get_error("--schema", "s" * 64)
    assert "with --payloads" in get_error("--payloads")
    assert "with member" in get_error(party="bank01")
    assert "with genesis digest" in get_error(ledger=start_cluster(replicas=1))
    assert "bank99 is not a member" in get_error("--member", "bank99")
    assert "may not" in get_error("--member", "bank02", party="bank01")
    assert "may not" in get_error(party="operator")
    assert "is not before" in get_error("--skip-through", 10**9)
    cluster.stop_all()
    assert "failed to connect" in get_error("--timeout", 1)
