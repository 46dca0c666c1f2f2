"""The programs of banks that keep running across a disaster recovery, and follow the documented procedure."""

import json
import re

import lemark
from support.payments import CSV_HEADER, get_current_time

PAYEE = "bank02"
# Short, so that a system notices the end of an outage soon. Every request is repeated after a timeout.
REQUEST_TIMEOUT_SECONDS = 3


class GatewayPayer:
    """Pays through a running gateway."""

    def __init__(self, gateway):
        self.references = []
        self.receipts = []  # The text of every receipt that it has got.
        self._gateway = gateway

    def pay_new_transfers(self):
        references = [f"gateway-{len(self.references) + offset}" for offset in range(5)]
        self.references += references
        return self._send_transfers(references)

    def resubmit_transfers(self):
        offsets = range(0, len(self.references), 200)
        return all(self._send_transfers(self.references[offset : offset + 200]) for offset in offsets)

    def _send_transfers(self, references):
        fields = {"creditor_account": PAYEE, "amount": "0.01", "currency": "EUR"}
        transfers = [{"reference": reference, **fields} for reference in references]
        status, answers = self._gateway.send_request("POST", "/v1/transfers?receipt=true", transfers)
        assert status in (200, 429, 503), answers
        if status == 200:
            assert {answer["outcome"] for answer in answers} == {"settled"}
            self.receipts += [answer["receipt"] for answer in answers]
        return status == 200


class FilePayer:
    """Pays with `lemark submit`, which keeps a journal of receipts for each file."""

    def __init__(self, cluster, directory):
        self.references = []
        self._cluster = cluster
        self._directory = directory
        self._paths = []

    def pay_new_transfers(self):
        references = [f"file-{len(self.references) + offset}" for offset in range(20)]
        self.references += references
        created_at = get_current_time().isoformat()
        rows = [f"{reference},{created_at},bank03,{PAYEE},0.01,EUR\n" for reference in references]
        self._paths.append(self._directory / f"{references[0]}.csv")
        self._paths[-1].write_text(CSV_HEADER + "".join(rows))
        return self._submit_file(self._paths[-1])

    def resubmit_transfers(self):
        return all(map(self._submit_file, self._paths))

    def _submit_file(self, path):
        options = ["--member", "bank03", "--timeout", REQUEST_TIMEOUT_SECONDS]
        result = self._cluster.run_command("submit", path, *options, check=False)
        assert result.returncode == 0 or "timed out" in result.stderr, result.stdout + result.stderr
        return result.returncode == 0


class FeedConsumer:
    """Books each incoming payment. A subclass reads the feed through one interface."""

    def __init__(self):
        self.bookings = []  # (index, reference)
        self.revocation_count = 0
        self.cursor = 0

    def reverse_bookings(self, first_revoked_index, resume_cursor):
        self.bookings = [booking for booking in self.bookings if booking[0] < first_revoked_index]
        self.cursor = resume_cursor
        self.revocation_count += 1


class CommandLineConsumer(FeedConsumer):
    def __init__(self, cluster, cursor_path):
        super().__init__()
        self._cluster = cluster
        self._cursor_path = cursor_path

    def read_feed(self):
        """Returns whether the end of the feed was reached."""
        options = ["--cursor-file", self._cursor_path, "--timeout", REQUEST_TIMEOUT_SECONDS, "--no-follow"]
        result = self._cluster.run_command("watch", "--member", PAYEE, "--json", *options, check=False)
        entries = map(json.loads, result.stdout.splitlines())
        self.bookings += [(entry["index"], entry["reference"]) for entry in entries]
        if match := re.search(r"revoked entries (\d+) to .* resume from cursor (\d+)", result.stderr):
            self.reverse_bookings(*map(int, match.groups()))
            self._cursor_path.write_text(f"{self.cursor}\n")
        else:
            assert result.returncode == 0 or "timed out" in result.stderr, result.stderr
        return result.returncode == 0


class GatewayConsumer(FeedConsumer):
    def __init__(self, gateway):
        super().__init__()
        self._gateway = gateway

    def read_feed(self):
        status, body = self._gateway.send_request("GET", f"/v1/incoming-payments?cursor={self.cursor}")
        assert status in (200, 409, 503), body
        if status == 409:
            self.reverse_bookings(body["error"]["first_revoked_index"], body["error"]["resume_cursor"])
        if status != 200:
            return False
        self.bookings += [(payment["index"], payment["reference"]) for payment in body["payments"]]
        self.cursor = body["next_cursor"]
        return body["is_at_end"]


class PythonConsumer(FeedConsumer):
    def __init__(self, client):
        super().__init__()
        self._client = client

    def read_feed(self):
        try:
            page = self._client.read_transfers(self.cursor)
        except lemark.RevokedCursorError as error:
            self.reverse_bookings(error.revoked_indexes[0], error.resume_cursor)
            return False
        except lemark.UnavailableError:
            return False
        self.bookings += [(receipt.index, receipt.transfer.reference) for receipt in page.receipts]
        self.cursor = page.receipts[-1].cursor if page.receipts else page.next_cursor
        return page.is_at_end
