"""No history is evicted to a bucket whose lifecycle rules may delete it, even if no response says so."""

import pytest

from support.history import (
    SMALL_HISTORY,
    format_archives_option,
    get_history_metric,
    submit_history,
    wait_until_evicted,
)
from support.programs import wait_until
from support.s3_mock import start_s3_cluster
from support.s3_server import ACCESS_KEY_ID, SECRET_ACCESS_KEY, run_s3_server

EXPIRATION = "<Expiration><Days>30</Days></Expiration>"
NONCURRENT = "<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>"
DATED_EXPIRATION = "<Expiration><Date>2100-01-01</Date></Expiration>"
TAG = "<Tag><Key>class</Key><Value>temporary</Value></Tag>"


def format_rule(selection, action=EXPIRATION, status="Enabled"):
    return f"<Rule><ID>cleanup</ID><Status>{status}</Status>{selection}{action}</Rule>"


def format_rules(*rules):
    return f"<LifecycleConfiguration>{''.join(rules)}</LifecycleConfiguration>"


def build_response(*rules):
    return 200, format_rules(*rules).encode()


HARMLESS_RULES = (
    format_rule("<Filter/>", status="Disabled"),
    format_rule("<Filter><Prefix>logs/</Prefix></Filter>"),
    format_rule(f"<Filter><And><Prefix>ab</Prefix>{TAG}</And></Filter>"),
    format_rule("", "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>"),
    format_rule("", NONCURRENT),
)
UNSAFE_RESPONSES = {
    "prefix": (build_response(*HARMLESS_RULES, format_rule("<Prefix>a/0</Prefix>")), "may delete"),
    "tag": (build_response(format_rule(f"<Filter>{TAG}</Filter>")), "may delete"),
    "date": (build_response(format_rule("", DATED_EXPIRATION)), "may delete"),
    "google": (build_response("<Rule><Action><Delete/></Action><Condition/></Rule>"), "may delete"),
    "denied": ((403, "AccessDenied"), "s3:GetLifecycleConfiguration"),
    "truncated": ((200, b"<LifecycleConfiguration><Rule>"), "no LifecycleConfiguration"),
}


def wait_until_refused(cluster, expected_message):
    evicted_count = get_history_metric(cluster, "r0", "segments")
    submit_history(cluster.connect_client("bank01"), "refused", batch_count=14)
    wait_until(lambda: expected_message in cluster.read_log("r0"), "r0 refuses the bucket")
    wait_until(lambda: get_history_metric(cluster, "r0", "unarchived_segments") > 1, "segments accumulate")
    assert get_history_metric(cluster, "r0", "evicted_segments") <= evicted_count


@pytest.mark.parametrize("name", UNSAFE_RESPONSES)
def test_later_rule_stops_evictions_until_it_is_removed(s3_mock, start_cluster, monkeypatch, name):
    s3_mock.lifecycle_response = build_response(*HARMLESS_RULES)
    cluster = start_s3_cluster(s3_mock, start_cluster, monkeypatch, replicas=1, settings=SMALL_HISTORY)
    submit_history(cluster.connect_client("bank01"), "old", batch_count=7)
    wait_until_evicted(cluster)
    s3_mock.lifecycle_response, expected_message = UNSAFE_RESPONSES[name]
    wait_until_refused(cluster, expected_message)
    s3_mock.lifecycle_response = build_response(*HARMLESS_RULES)
    wait_until_evicted(cluster)


@pytest.mark.parametrize("response", [(404, b""), (200, b"<ListBucketResult/>")], ids=["garage", "rclone"])
def test_bucket_of_a_server_without_rules_gets_history(s3_mock, start_cluster, monkeypatch, response):
    s3_mock.lifecycle_response = response
    cluster = start_s3_cluster(s3_mock, start_cluster, monkeypatch, replicas=1, settings=SMALL_HISTORY)
    submit_history(cluster.connect_client("bank01"), "old", batch_count=7)
    wait_until_evicted(cluster)
    assert get_history_metric(cluster, "r0", "evicted_segments") > 0


def test_expiration_rule_of_seaweedfs_stops_evictions(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", ACCESS_KEY_ID)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", SECRET_ACCESS_KEY)
    with run_s3_server(tmp_path, "bucket") as server:
        rules = format_rules(format_rule("<Filter><Prefix></Prefix></Filter>"))
        assert server.send_request("PUT", "bucket?lifecycle=", rules) is not None
        archives = [{"url": f"{server.url}/bucket/{prefix}"} for prefix in "ab"]
        cluster = start_cluster(format_archives_option(*archives), replicas=1, settings=SMALL_HISTORY)
        wait_until_refused(cluster, "may delete")
        assert server.send_request("DELETE", "bucket?lifecycle=") is not None
        wait_until_evicted(cluster)
