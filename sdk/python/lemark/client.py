"""The connection of one member or auditor to a ledger."""

import os
import threading
import time
import tomllib
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import Future
from dataclasses import replace
from datetime import datetime, timedelta, timezone
from functools import partial
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .answer_future import AnswerFuture
from .answers import Answer, Balance, Status
from .balance import BalanceReader
from .configuration import Configuration
from .connections import Connections
from .encoding import encode_integer, parse_decimal, to_utc
from .errors import InvalidArgumentError, NotFoundError, UnavailableError
from .external_signer import CheckedSigner
from .feed import SequenceChecker, TransferPage, is_incoming_payment, read_page
from .feed_subscription import FeedSubscription
from .identity import CHECKED_CONDITION, UNCHECKED_CONDITION, PaymentIdentity
from .keys import Signer, is_pkcs11_uri, load_signing_key
from .leaf import TransactionId
from .open_payments import (
    OpenPayment,
    OpenPaymentList,
    compute_payment_digest,
    create_command,
    create_payment_command,
    encode_amendment,
    read_open_payments,
)
from .originals import read_payment_status
from .payload import check_payload
from .payment_search import PaymentSearch, find_payments
from .queue_options import Priority
from .reader import read_reference, read_status
from .receipt import Receipt
from .resend_status import resolve_resend_status
from .signed_transfer import read_payload
from .submission import MAX_CURRENT_LEAD, ResultCallback, Submission, TransferSequence
from .submitter import Submitter
from .transfer import (
    Operation,
    Transfer,
    encode_transfer,
    encode_transfer_condition,
    is_uuid,
    normalize_reference,
    validate_texts,
    validate_transfer,
)
from .transfer_list import submit_list
from .v1 import ledger_pb2
from .verifier import Verifier

DEFAULT_TIMEOUT_SECONDS = 30.0
_WATCH_WAIT_MS = 1000
# The ledger refuses a batch, retryably, while a created_at in it is further ahead than this.
_MAX_CLOCK_SKEW = timedelta(seconds=5)
# Keeps any `timeout`, such as math.inf, within the ranges of datetime and of a lock's timeout.
_MAX_TIMEOUT_SECONDS = 1e9


def _normalize_transfer(transfer: Transfer) -> Transfer:
    """Also validates it."""
    reference = validate_transfer(transfer)
    return transfer if reference == transfer.reference else replace(transfer, reference=reference)


class Client:
    """Uses the nearest healthy replica, batches, signs, retries and verifies every receipt. Thread-safe.

    Each request is retried for `timeout` seconds, and then raises UnavailableError. The client adopts a
    disaster recovery or a later configuration as soon as the file at `history_path` has it.
    """

    def __init__(
        self,
        verifier: Verifier,
        name: str,
        key: Signer,
        timeout: float = DEFAULT_TIMEOUT_SECONDS,
        history_path: str | Path | None = None,
    ) -> None:
        self.name = name
        self._timeout = timeout = min(timeout, _MAX_TIMEOUT_SECONDS)
        if not isinstance(key, Ed25519PrivateKey):
            key = CheckedSigner(key, timeout)
        self._connections = Connections(verifier, key, Path(history_path) if history_path else None)
        self._balance_reader = BalanceReader(self._connections)
        self._process_id = os.getpid()
        self._create_submitter = partial(Submitter, self._connections, name, key, timeout)
        self._submitter = self._create_submitter()
        # By whether their transfers become valid within the timeout.
        self._postdated_submitters: dict[bool, Submitter] = {}
        self._thread_state = threading.local()  # Has `sequences`, the TransferSequence of each submitter.
        self._has_sent_funding = False
        self._postdated_lock = threading.Lock()
        self._postdated_interval = timedelta(seconds=timeout) + _MAX_CLOCK_SKEW

    @classmethod
    def from_directory(
        cls, directory: str | Path, name: str, timeout: float = DEFAULT_TIMEOUT_SECONDS
    ) -> "Client":
        """Connects as the party `name` to the local cluster in `directory`."""
        verifier = Verifier.load_files(Path(directory, "genesis.toml"))
        key = load_signing_key(Path(directory, "keys", f"{name}.pem"))
        return cls(verifier, name, key, timeout, Path(directory, "history.txt"))

    @classmethod
    def from_config(cls, path: str | Path, timeout: float = DEFAULT_TIMEOUT_SECONDS) -> "Client":
        """Reads a TOML file with `name`, `genesis`, `key`, and optionally `history` and `passphrase_file`."""
        try:
            fields = tomllib.loads(Path(path).read_text("utf-8-sig"))
        except ValueError as error:
            raise InvalidArgumentError(f"{path} is not valid TOML: {error}") from error
        if missing_names := {"genesis", "key", "name"} - fields.keys():
            raise InvalidArgumentError(f"{path} has no key {', '.join(sorted(missing_names))}")
        directory = Path(path).parent
        genesis_path = directory / fields["genesis"]
        history_path = (
            directory / fields["history"] if "history" in fields else genesis_path.with_name("history.txt")
        )
        # A client needs no history file, since it fetches missing links from the replicas.
        verifier = Verifier.load_files(genesis_path, history_path if history_path.exists() else None)
        key = load_signing_key(
            fields["key"] if is_pkcs11_uri(fields["key"]) else directory / fields["key"],
            directory / fields["passphrase_file"] if "passphrase_file" in fields else None,
        )
        return cls(verifier, fields["name"], key, timeout, history_path)

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception_details: object) -> None:
        self.close()

    def close(self) -> None:
        """Fails the unanswered submissions, which may still commit."""
        self._connections.close_channels()
        self._submitter.join_workers()
        with self._postdated_lock:
            postdated_submitters = list(self._postdated_submitters.values())
        for postdated_submitter in postdated_submitters:
            postdated_submitter.join_workers()

    @property
    def configuration(self) -> Configuration:
        """The latest known configuration. Before the first receipt, it asks the replicas for up to 1 s."""
        if self._connections.commit_index == 0:
            self._connections.poll_configuration()
        return self._connections.verifier.configuration

    @property
    def commit_index(self) -> int:
        """The highest index that a verified certificate covers. Every read is at least this fresh."""
        return self._connections.commit_index

    @property
    def fork_proof(self) -> bytes | None:
        """A verified, serialized lemark.v1.ForkProof. With one, the client accepts no further receipt."""
        proof = self._connections.fork_detector.proof
        return None if proof is None else bytes(proof.SerializeToString())

    def raise_commit_index(self, index: int) -> None:
        """Takes the index of a receipt that this client has not seen, such as one from an earlier process."""
        self._connections.raise_commit_index(index)

    def submit_transfer(self, transfer: Transfer) -> Answer:
        """Returns COMMITTED with a verified receipt, which may be a rejection, or EXPIRED.

        A payment that waits in the queue is PENDING, with a payment_state and its opening event.
        """
        return self.submit_transfers([transfer])[0]

    def submit_transfer_async(self, transfer: Transfer) -> "Future[Answer]":
        """Requires created_at. The future's callbacks must not block.

        Blocks only while the queue is full, for up to the timeout. If a transfer fails that may not have
        executed, so do this thread's unanswered ones, which it may fund. A call that is blocked at that time
        raises the error, so that a loop does not continue with the next transfer.
        """
        if (created_at := transfer.created_at) is None:
            raise InvalidArgumentError("submit_transfer_async requires created_at")
        self._check_process()
        transfer = _normalize_transfer(transfer)
        submitter = self._select_submitter([transfer])
        sequences = self._thread_state.__dict__.setdefault("sequences", {})
        if (sequence := sequences.get(submitter)) is None or sequence.failure:
            sequence = sequences[submitter] = TransferSequence()
        future = AnswerFuture()
        submission = self._create_submission(AnswerFuture.set_outcome, sequence, created_at, future, transfer)
        if submitter.add_submissions([submission]) and sequence.failure:
            raise sequence.failure
        return future

    def submit_transfers(self, transfers: Iterable[Transfer]) -> list[Answer]:
        """Checks all transfers, sends them in order, and returns their answers.

        If one fails, the others may still be paid: the error's `results` has each one's answer or error.
        After UnavailableError, call it again with the same transfers: none is paid twice.
        """
        self._check_process()
        transfers = list(map(_normalize_transfer, transfers))
        start_transfers = partial(self._start_transfers, self._select_submitter(transfers))
        return submit_list(self._connections, transfers, start_transfers)

    def get_balance(self, account: str, currency: str) -> Balance:
        validate_texts(account=account, currency=currency)
        return self._balance_reader.read_balance(account, currency, self._get_deadline())

    def get_status(
        self, reference: str, created_at: datetime | None = None, member: str | None = None
    ) -> Answer:
        """`member` defaults to this client. `created_at` narrows the search and permits EXPIRED.

        This client's ISO 20022 resend under another reference has the status of its original.
        """
        return self._read_status(reference, created_at, self._select_member(member))[1]

    def _read_status(self, reference: str, created_at: datetime | None, member: str) -> tuple[Answer, Answer]:
        """Returns the status of the reference's own entry, and that of its payment."""
        validate_texts(reference=reference)
        created_at = None if created_at is None else to_utc(created_at)
        connections, deadline = self._connections, self._get_deadline()
        answer = read_reference(connections, member, reference, created_at, deadline)
        if answer.receipt is None:
            self._require_member(member)
        if member != self.name:
            return answer, answer
        return answer, resolve_resend_status(connections, member, reference, created_at, answer, deadline)

    def _select_member(self, member: str | None) -> str:
        validate_texts(member=member or self.name)
        return member or self.name

    def _require_member(self, name: str) -> None:
        """A name that is no member's has no transfers, which must not pass for UNKNOWN or EXPIRED."""

        def is_member() -> bool:
            return any(member.name == name for member in self._connections.verifier.configuration.members)

        if not is_member():
            self._connections.poll_configuration()
            if not is_member():
                raise NotFoundError(f"{name} is not a member")

    def get_transaction_status(self, transaction_id: TransactionId | str) -> Answer:
        term, _, index = str(transaction_id).partition(".")
        key = ledger_pb2.TransactionId(term=parse_decimal("term", term), index=parse_decimal("index", index))
        return read_status(
            self._connections, ledger_pb2.GetStatusRequest(transaction_id=key), self._get_deadline()
        )

    def list_open_payments(self, member: str | None = None) -> OpenPaymentList:
        """`member` defaults to this client."""
        return read_open_payments(self._connections, self._select_member(member), self._get_deadline())

    def cancel_payment(self, reference: str, created_at: datetime | None = None) -> Answer:
        """Returns the status of the payment, which may have settled first: check `is_cancelled`."""
        answer, payment = self._look_up_payment(reference, created_at)
        if answer is not None and not answer.is_open:
            return answer
        command = create_payment_command(Operation.CANCEL_PAYMENT, payment)
        if isinstance(payment, OpenPayment):
            cursor = self.read_transfers(None).next_cursor
            self._submit_command(command)
            return self._wait_for_final_entry(payment, cursor)
        self._submit_command(command)
        return read_payment_status(self._connections, payment, self._get_deadline())

    def amend_payment(
        self,
        reference: str,
        created_at: datetime | None = None,
        *,
        priority: Priority | str | None = None,
        expires_at: datetime | None = None,
    ) -> Receipt:
        """Returns the receipt of the command: check `is_applied`."""
        amendment = encode_amendment(priority, expires_at)
        _, payment = self._look_up_payment(reference, created_at)
        return self._submit_command(create_payment_command(Operation.AMEND_PAYMENT, payment, amendment))

    def resume_payments(self, pause_id: int) -> Receipt:
        """Ends the pause that list_open_payments has reported. Check `is_applied` of the receipt."""
        if type(pause_id) is not int or not 0 < pause_id < 1 << 64:
            raise InvalidArgumentError(f"pause_id is {pause_id!r}, expected that of list_open_payments")
        currency, payload = self.configuration.currencies[0].code, encode_integer(pause_id, 8)
        return self._submit_command(create_command(Operation.RESUME_PAYMENTS, self.name, currency, payload))

    def _look_up_payment(
        self, reference: str, created_at: datetime | None
    ) -> tuple[Answer | None, Receipt | OpenPayment]:
        """If the history has lost the opening event, only the list of open payments has the payment."""
        error: Exception
        created_at = None if created_at is None else to_utc(created_at)
        try:
            own_answer, answer = self._read_status(reference, created_at, self.name)
            entry = own_answer.receipt.transfer if own_answer.receipt else None
            # A UUID names one payment, and a replay of it can have any created_at.
            has_uuid = is_uuid(normalize_reference(reference))
            if entry and not has_uuid and created_at not in (None, entry.created_at):
                error = NotFoundError(
                    f"reference {reference!r} has no payment with created_at {created_at}, but one with "
                    f"{entry.created_at}"
                )
            elif answer.receipt is not None:
                return answer, answer.receipt
            else:
                error = NotFoundError(
                    f"reference {reference!r} has no committed payment: its status is {answer.status.name}"
                )
        except UnavailableError as status_error:
            error = status_error
        for payment in self.list_open_payments().payments:
            is_named = normalize_reference(payment.reference) == normalize_reference(reference)
            if is_named and created_at in (None, payment.created_at):
                return None, payment
        raise error

    def _wait_for_final_entry(self, payment: OpenPayment, cursor: int) -> Answer:
        digest, deadline = compute_payment_digest(payment), self._get_deadline()
        while time.monotonic() < deadline:
            page = self.read_transfers(cursor)
            for receipt in page.receipts:
                if compute_payment_digest(receipt) == digest:
                    return Answer(Status.COMMITTED, receipt)
            if page.next_cursor == cursor:
                time.sleep(0.02)
            cursor = page.next_cursor
        raise UnavailableError(f"the feed has no final entry of the payment {payment.reference!r}")

    def _submit_command(self, command: Transfer) -> Receipt:
        receipt = self.submit_transfer(command).receipt
        if receipt is None:
            raise UnavailableError("the command has expired; check the clock of this host")
        return receipt

    def get_payload(self, receipt: Receipt, *, allow_mismatch: bool = False) -> bytes:
        """Fetches the payload of a committed transfer, and verifies it and the member's signature.

        Without `allow_mismatch`, the payload must also pass check_payload. A payload that came with its feed
        needs no call, and the receipt alone proves it. Raises PayloadLostError for one in a lost range.
        """
        payload = receipt.feed_payload
        if payload is None:
            payload = read_payload(self._connections, receipt, self._get_deadline())
        if not allow_mismatch:
            check_payload(self._connections.verifier, receipt, payload)
        return payload

    def find_payments(
        self, identities: Sequence[PaymentIdentity], first_index: int = 0, member: str | None = None
    ) -> PaymentSearch:
        """Lists the committed entries that a payment with one of up to 4,096 `identities` may repeat."""
        return find_payments(
            self._connections, self._select_member(member), identities, first_index, self._get_deadline()
        )

    def read_transfers(
        self,
        cursor: int | None = 0,
        member: str | None = None,
        wait: bool = False,
        *,
        include_events: bool = False,
        include_payloads: bool = False,
    ) -> TransferPage:
        """Reads one page of the entries that `member` submitted, and of the settled transfers that credit it.

        `member` defaults to this client. The page starts after `cursor`, or after the latest entry if it is
        None. With `wait`, an empty page returns only after a second. Raises RevokedCursorError if a disaster
        recovery discarded entries at or before `cursor`. `include_events` adds the member's commands, and the
        opening events of its payments. With `include_payloads`, get_payload needs no further call. An auditor
        reads every member's entries with the member "*".
        """
        if cursor is not None and not 0 <= cursor < 1 << 64:
            raise InvalidArgumentError(f"cursor is {cursor}, expected an unsigned 64-bit integer")
        request = ledger_pb2.WatchRequest(
            member=self._select_member(member),
            cursor=cursor,
            start_at_end=cursor is None,
            include_events=include_events,
            include_payloads=include_payloads,
            wait_ms=_WATCH_WAIT_MS if wait and cursor is not None else 0,
        )
        return read_page(self._connections, request, self._get_deadline())

    def watch_transfers(
        self,
        cursor: int | None = 0,
        member: str | None = None,
        incoming_only: bool = False,
        *,
        include_events: bool = False,
        include_payloads: bool = False,
    ) -> Iterator[Receipt]:
        """Yields the entries of read_transfers without end, gap or repeat. `receipt.cursor` resumes it."""
        # A generator would not fix the start before its first next().
        if cursor is None:
            cursor = self.read_transfers(None, member).next_cursor
        feed = ledger_pb2.WatchRequest(
            member=self._select_member(member),
            include_events=include_events,
            include_payloads=include_payloads,
        )
        return self._follow_feed(cursor, feed, incoming_only)

    def _follow_feed(
        self, cursor: int, feed: ledger_pb2.WatchRequest, incoming_only: bool
    ) -> Iterator[Receipt]:
        checker = SequenceChecker(feed.member)
        subscription = FeedSubscription(self._connections, feed)
        options = {"include_events": feed.include_events, "include_payloads": feed.include_payloads}
        page = self.read_transfers(cursor, feed.member, **options)
        try:
            while True:
                for receipt in page.receipts:
                    checker.check_entry(receipt)
                    if not incoming_only or is_incoming_payment(feed.member, receipt):
                        yield receipt
                self._check_process()
                cursor = page.next_cursor
                page = subscription.read_page(cursor) or self.read_transfers(
                    cursor, feed.member, wait=not subscription.is_idle, **options
                )
        finally:
            subscription.close_streams()

    def _get_deadline(self) -> float:
        return time.monotonic() + self._timeout

    def _check_process(self) -> None:
        if os.getpid() != self._process_id:
            raise InvalidArgumentError(
                f"process {self._process_id} created this Client, and its threads do not survive fork(); "
                "nothing was sent. Create a Client in each process"
            )

    def _is_funding(self, transfer: Transfer) -> bool:
        """Whether it opens or credits an account of this member."""
        return transfer.creditor_account.partition("/")[0] in ("", self.name)

    def _select_submitter(self, transfers: list[Transfer]) -> Submitter:
        """A submitter sends nothing past a refused batch, so postdated transfers have their own.

        Once the client has sent a funding, those that become valid within the timeout keep their position,
        since a debit that overtakes its funding is rejected for good.
        """
        now = datetime.now(timezone.utc)
        created_at = limit = now + _MAX_CLOCK_SKEW
        for transfer in transfers:
            if self._is_funding(transfer):
                self._has_sent_funding = True
            if transfer.created_at and transfer.created_at > created_at:
                created_at = transfer.created_at
        if created_at is limit:
            return self._submitter
        becomes_valid = created_at <= now + self._postdated_interval
        if becomes_valid and self._has_sent_funding:
            return self._submitter
        with self._postdated_lock:
            if becomes_valid not in self._postdated_submitters:
                self._postdated_submitters[becomes_valid] = self._create_submitter()
            return self._postdated_submitters[becomes_valid]

    def _start_transfers(
        self,
        submitter: Submitter,
        transfers: list[Transfer],
        deliver_result: ResultCallback,
        keys: Iterable[object],
        sequence: TransferSequence,
        now: datetime,
    ) -> None:
        create_submission = partial(self._create_submission, deliver_result, sequence, now)
        submitter.add_submissions(list(map(create_submission, keys, transfers)))

    def _create_submission(
        self,
        deliver_result: ResultCallback,
        sequence: TransferSequence,
        now: datetime,
        key: object,
        transfer: Transfer,
    ) -> Submission:
        created_at = transfer.created_at or now
        if created_at.tzinfo is not timezone.utc:
            created_at = to_utc(created_at)
        record, fields = encode_transfer(self.name, transfer, created_at)
        submission = Submission(
            transfer.reference, created_at, record, fields, UNCHECKED_CONDITION, deliver_result, key, sequence
        )
        if (transfer.condition or transfer.mode) and (condition := encode_transfer_condition(transfer)):
            submission.condition = condition
            submission.is_resolved_by_caller = transfer.condition is not None
        elif transfer.created_at is None or is_uuid(transfer.reference):
            submission.condition = CHECKED_CONDITION
        submission.has_created_at = transfer.created_at is not None
        if self._is_funding(transfer) and created_at > datetime.now(timezone.utc) + MAX_CURRENT_LEAD:
            submission.funding_time = created_at
        return submission
