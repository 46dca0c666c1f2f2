"""Reads a balance from two replicas, of which one is correct."""

from dataclasses import replace

from .answers import Balance
from .configuration import Replica
from .connections import Connections
from .errors import InvalidArgumentError, NotFoundError, UnavailableError
from .feed import read_page
from .reader import read_with_confirmation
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


def read_balance(connections: Connections, account: str, currency: str, deadline: float) -> Balance:
    """If two answers differ in `sequence`, the receipts between them must lead from one to the other."""
    balances: dict[Replica, Balance] = {}

    def read_replica(replica: Replica, timeout: float) -> Balance:
        request = ledger_pb2.GetBalanceRequest(
            account=account, currency=currency, min_commit_index=connections.commit_index
        )
        response = connections.call_replica(
            replica, "GetBalance", request, ledger_pb2.GetBalanceResponse, timeout
        )
        if response.commit_index < request.min_commit_index:
            raise UnavailableError(
                f"commit_index {response.commit_index} is below {request.min_commit_index}"
            )
        return Balance(
            response.balance_minor, response.debit_cap_minor, response.sequence, response.commit_index
        )

    def compare_balances(*pair: Balance) -> Balance | None:
        older, newer = sorted(pair, key=lambda balance: (balance.sequence, balance.commit_index))
        advanced: Balance | None = older
        if older.sequence < newer.sequence:
            advanced = _advance_balance(connections, account, currency, older, newer.sequence, deadline)
        return advanced if advanced and replace(advanced, commit_index=newer.commit_index) == newer else None

    def confirm_balance(replica: Replica, balance: Balance) -> Balance | None:
        balances.pop(replica, None)
        for other in reversed(balances.values()):
            if confirmed := compare_balances(other, balance):
                return confirmed
        balances[replica] = balance
        return None

    return read_with_confirmation(connections, deadline, read_replica, confirm_balance)
