"""Reads a balance from two replicas, of which one is correct."""

import threading
import time
from dataclasses import dataclass, replace
from weakref import WeakValueDictionary

from .answers import Balance
from .call_pair import CallPair
from .configuration import Replica
from .connections import Connections
from .errors import InvalidArgumentError, NotFoundError, UnavailableError
from .feed import read_page
from .reader import read_with_confirmation, read_with_retries
from .v1 import ledger_pb2

# These bound the receipts that a replica can make a client read by claiming an old state.
_MAX_PAGE_COUNT = 16
_MAX_PAGE_TRANSFER_COUNT = 2048


def _advance_balance(
    connections: Connections, account: str, currency: str, balance: Balance, sequence: int, deadline: float
) -> Balance | None:
    """Applies the account's verified receipts through `sequence`. Returns None if one is missing."""
    if sequence - balance.sequence > _MAX_PAGE_COUNT * _MAX_PAGE_TRANSFER_COUNT:
        return None
    cursor = connections.verifier.cursor_codec.encode_index(balance.commit_index)
    for _ in range(_MAX_PAGE_COUNT):
        request = ledger_pb2.WatchRequest(
            member=account.partition("/")[0],
            cursor=cursor,
            account=account,
            currency=currency,
            settled_only=True,
            max_count=min(sequence - balance.sequence, _MAX_PAGE_TRANSFER_COUNT),
        )
        try:
            page = read_page(connections, request, deadline, needs_confirmation=False)
        except (InvalidArgumentError, NotFoundError):
            return None
        for receipt in page.receipts:
            transfer = receipt.transfer
            changes = {
                (transfer.debtor_account, transfer.debtor_sequence): -transfer.amount_minor,
                (transfer.creditor_account, transfer.creditor_sequence): transfer.amount_minor,
            }
            change = changes.get((account, balance.sequence + 1))
            if change is None or transfer.currency != currency or not receipt.is_settled:
                return None
            balance = Balance(
                balance.balance_minor + change, balance.debit_cap_minor, balance.sequence + 1, receipt.index
            )
            if balance.sequence == sequence:
                return balance
        if page.is_at_end:
            break
        cursor = page.next_cursor
    return None


def _confirm_earlier_state(
    connections: Connections, account: str, currency: str, source: Replica, balance: Balance, deadline: float
) -> bool:
    """Whether a replica other than `source` has `balance` as the account's state at its commit_index.

    A replica omits that state if the index is not recent, if it is busy, or in release 1.3.0.
    """

    def read_replica(replica: Replica, timeout: float) -> bool:
        request = ledger_pb2.GetBalanceRequest(
            account=account,
            currency=currency,
            min_commit_index=connections.commit_index,
            earlier_index=balance.commit_index,
        )
        response = connections.call_replica(
            replica, "GetBalance", request, ledger_pb2.GetBalanceResponse, timeout
        )
        earlier = response.earlier
        is_equal = (earlier.balance_minor, earlier.sequence) == (balance.balance_minor, balance.sequence)
        return replica != source and response.HasField("earlier") and is_equal

    try:
        return read_with_retries(connections, deadline, read_replica, [source])
    except (InvalidArgumentError, NotFoundError):
        return False


def _read_balance(connections: Connections, account: str, currency: str, deadline: float) -> Balance:
    """Two answers for a busy account differ in `sequence`, and a further one must confirm the newer.

    If that is a bad replica's, the older shows that its index is recent enough. Without a confirmation, the
    receipts between them must lead from one to the other.
    """
    balances: dict[Replica, Balance] = {}
    pair = CallPair(connections)

    def read_replica(replica: Replica, timeout: float) -> Balance:
        request = ledger_pb2.GetBalanceRequest(account=account, currency=currency)
        response = pair.call_replica(replica, "GetBalance", request, ledger_pb2.GetBalanceResponse, timeout)
        if response.commit_index < request.min_commit_index:
            raise UnavailableError(
                f"commit_index {response.commit_index} is below {request.min_commit_index}"
            )
        return Balance(
            response.balance_minor, response.debit_cap_minor, response.sequence, response.commit_index
        )

    def compare_balances(*answers: tuple[Replica, Balance]) -> Balance | None:
        (_, older), (source, newer) = sorted(
            answers, key=lambda item: (item[1].sequence, item[1].commit_index)
        )
        advanced: Balance | None = older
        if older.sequence < newer.sequence:
            if older.commit_index < newer.commit_index and older.debit_cap_minor == newer.debit_cap_minor:
                if _confirm_earlier_state(connections, account, currency, source, newer, deadline):
                    return newer
            advanced = _advance_balance(connections, account, currency, older, newer.sequence, deadline)
        return advanced if advanced and replace(advanced, commit_index=newer.commit_index) == newer else None

    def confirm_balance(replica: Replica, balance: Balance) -> Balance | None:
        balances.pop(replica, None)
        for other in reversed(balances.items()):
            if confirmed := compare_balances(other, (replica, balance)):
                return confirmed
        if all(other.sequence == balance.sequence for other in balances.values()):
            balances[replica] = balance
        else:  # While the receipts were read, a busy account may have moved as far again.
            balances.clear()
        return None

    with pair:
        return read_with_confirmation(connections, deadline, read_replica, confirm_balance, pair=pair)


@dataclass
class _AccountReads:
    started_count: int = 0
    is_running: bool = False
    balance: Balance | None = None
    balance_number: int = 0  # The started_count of the read that returned `balance`.


class BalanceReader:
    """Runs one read per account at a time. The calls that arrive meanwhile share the next one. Thread-safe.

    Otherwise each would verify the receipts of a busy account by itself, and delay the others until they need
    more receipts.
    """

    def __init__(self, connections: Connections) -> None:
        self._connections = connections
        self._changed = threading.Condition()
        self._accounts: WeakValueDictionary[tuple[str, str], _AccountReads] = WeakValueDictionary()

    def read_balance(self, account: str, currency: str, deadline: float) -> Balance:
        with self._changed:
            reads = self._accounts.setdefault((account, currency), _AccountReads())
            earlier_count = reads.started_count
            timeout = min(deadline - time.monotonic(), threading.TIMEOUT_MAX)
            if not self._changed.wait_for(
                lambda: reads.balance_number > earlier_count or not reads.is_running, timeout
            ):
                raise UnavailableError(f"the request timed out behind another read of {account}")
            if reads.balance and reads.balance_number > earlier_count:
                return reads.balance
            reads.started_count += 1
            reads.is_running = True
        balance = None
        try:
            balance = _read_balance(self._connections, account, currency, deadline)
            return balance
        finally:
            with self._changed:
                reads.is_running = False
                if balance:
                    reads.balance, reads.balance_number = balance, reads.started_count
                self._changed.notify_all()
