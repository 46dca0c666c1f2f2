from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

CANCELLING: PaymentState
DESCRIPTOR: _descriptor.FileDescriptor
NOT_OPEN: PaymentState
PAUSED: PaymentState
QUEUED: PaymentState

class Certificate(_message.Message):
    __slots__ = ["configuration_number", "root", "signatures", "term", "tree_size"]
    CONFIGURATION_NUMBER_FIELD_NUMBER: _ClassVar[int]
    ROOT_FIELD_NUMBER: _ClassVar[int]
    SIGNATURES_FIELD_NUMBER: _ClassVar[int]
    TERM_FIELD_NUMBER: _ClassVar[int]
    TREE_SIZE_FIELD_NUMBER: _ClassVar[int]
    configuration_number: int
    root: bytes
    signatures: _containers.RepeatedCompositeFieldContainer[CoSignature]
    term: int
    tree_size: int
    def __init__(self, term: _Optional[int] = ..., tree_size: _Optional[int] = ..., root: _Optional[bytes] = ..., configuration_number: _Optional[int] = ..., signatures: _Optional[_Iterable[_Union[CoSignature, _Mapping]]] = ...) -> None: ...

class CheckReferencesRequest(_message.Message):
    __slots__ = ["transfers"]
    TRANSFERS_FIELD_NUMBER: _ClassVar[int]
    transfers: bytes
    def __init__(self, transfers: _Optional[bytes] = ...) -> None: ...

class CheckReferencesResponse(_message.Message):
    __slots__ = ["check_time", "format_version", "used_references"]
    CHECK_TIME_FIELD_NUMBER: _ClassVar[int]
    FORMAT_VERSION_FIELD_NUMBER: _ClassVar[int]
    USED_REFERENCES_FIELD_NUMBER: _ClassVar[int]
    check_time: int
    format_version: int
    used_references: _containers.RepeatedCompositeFieldContainer[SubmitResponse.UsedReference]
    def __init__(self, format_version: _Optional[int] = ..., check_time: _Optional[int] = ..., used_references: _Optional[_Iterable[_Union[SubmitResponse.UsedReference, _Mapping]]] = ...) -> None: ...

class CoSignature(_message.Message):
    __slots__ = ["replica_id", "signature"]
    REPLICA_ID_FIELD_NUMBER: _ClassVar[int]
    SIGNATURE_FIELD_NUMBER: _ClassVar[int]
    replica_id: int
    signature: bytes
    def __init__(self, replica_id: _Optional[int] = ..., signature: _Optional[bytes] = ...) -> None: ...

class FindPaymentsRequest(_message.Message):
    __slots__ = ["first_index", "member", "min_commit_index", "payments"]
    class Payment(_message.Message):
        __slots__ = ["identity", "same_message_or_flagged"]
        IDENTITY_FIELD_NUMBER: _ClassVar[int]
        SAME_MESSAGE_OR_FLAGGED_FIELD_NUMBER: _ClassVar[int]
        identity: bytes
        same_message_or_flagged: bool
        def __init__(self, identity: _Optional[bytes] = ..., same_message_or_flagged: bool = ...) -> None: ...
    FIRST_INDEX_FIELD_NUMBER: _ClassVar[int]
    MEMBER_FIELD_NUMBER: _ClassVar[int]
    MIN_COMMIT_INDEX_FIELD_NUMBER: _ClassVar[int]
    PAYMENTS_FIELD_NUMBER: _ClassVar[int]
    first_index: int
    member: str
    min_commit_index: int
    payments: _containers.RepeatedCompositeFieldContainer[FindPaymentsRequest.Payment]
    def __init__(self, member: _Optional[str] = ..., payments: _Optional[_Iterable[_Union[FindPaymentsRequest.Payment, _Mapping]]] = ..., first_index: _Optional[int] = ..., min_commit_index: _Optional[int] = ...) -> None: ...

class FindPaymentsResponse(_message.Message):
    __slots__ = ["candidates", "commit_index", "searched_id"]
    class Candidate(_message.Message):
        __slots__ = ["identity", "index", "is_marker"]
        IDENTITY_FIELD_NUMBER: _ClassVar[int]
        INDEX_FIELD_NUMBER: _ClassVar[int]
        IS_MARKER_FIELD_NUMBER: _ClassVar[int]
        identity: bytes
        index: int
        is_marker: bool
        def __init__(self, index: _Optional[int] = ..., identity: _Optional[bytes] = ..., is_marker: bool = ...) -> None: ...
    CANDIDATES_FIELD_NUMBER: _ClassVar[int]
    COMMIT_INDEX_FIELD_NUMBER: _ClassVar[int]
    SEARCHED_ID_FIELD_NUMBER: _ClassVar[int]
    candidates: _containers.RepeatedCompositeFieldContainer[FindPaymentsResponse.Candidate]
    commit_index: int
    searched_id: TransactionId
    def __init__(self, candidates: _Optional[_Iterable[_Union[FindPaymentsResponse.Candidate, _Mapping]]] = ..., searched_id: _Optional[_Union[TransactionId, _Mapping]] = ..., commit_index: _Optional[int] = ...) -> None: ...

class FollowRequest(_message.Message):
    __slots__ = ["feed", "indexes_only"]
    FEED_FIELD_NUMBER: _ClassVar[int]
    INDEXES_ONLY_FIELD_NUMBER: _ClassVar[int]
    feed: WatchRequest
    indexes_only: bool
    def __init__(self, feed: _Optional[_Union[WatchRequest, _Mapping]] = ..., indexes_only: bool = ...) -> None: ...

class FollowResponse(_message.Message):
    __slots__ = ["certificate", "indexes", "page"]
    CERTIFICATE_FIELD_NUMBER: _ClassVar[int]
    INDEXES_FIELD_NUMBER: _ClassVar[int]
    PAGE_FIELD_NUMBER: _ClassVar[int]
    certificate: Certificate
    indexes: _containers.RepeatedScalarFieldContainer[int]
    page: WatchResponse
    def __init__(self, page: _Optional[_Union[WatchResponse, _Mapping]] = ..., certificate: _Optional[_Union[Certificate, _Mapping]] = ..., indexes: _Optional[_Iterable[int]] = ...) -> None: ...

class ForkProof(_message.Message):
    __slots__ = ["consistency_proof", "longer", "prefix_root", "shorter"]
    CONSISTENCY_PROOF_FIELD_NUMBER: _ClassVar[int]
    LONGER_FIELD_NUMBER: _ClassVar[int]
    PREFIX_ROOT_FIELD_NUMBER: _ClassVar[int]
    SHORTER_FIELD_NUMBER: _ClassVar[int]
    consistency_proof: _containers.RepeatedScalarFieldContainer[bytes]
    longer: Certificate
    prefix_root: bytes
    shorter: Certificate
    def __init__(self, shorter: _Optional[_Union[Certificate, _Mapping]] = ..., longer: _Optional[_Union[Certificate, _Mapping]] = ..., prefix_root: _Optional[bytes] = ..., consistency_proof: _Optional[_Iterable[bytes]] = ...) -> None: ...

class ForkReport(_message.Message):
    __slots__ = ["certificate", "proof"]
    CERTIFICATE_FIELD_NUMBER: _ClassVar[int]
    PROOF_FIELD_NUMBER: _ClassVar[int]
    certificate: Certificate
    proof: ForkProof
    def __init__(self, certificate: _Optional[_Union[Certificate, _Mapping]] = ..., proof: _Optional[_Union[ForkProof, _Mapping]] = ...) -> None: ...

class GetBalanceRequest(_message.Message):
    __slots__ = ["account", "currency", "earlier_index", "min_commit_index"]
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    CURRENCY_FIELD_NUMBER: _ClassVar[int]
    EARLIER_INDEX_FIELD_NUMBER: _ClassVar[int]
    MIN_COMMIT_INDEX_FIELD_NUMBER: _ClassVar[int]
    account: str
    currency: str
    earlier_index: int
    min_commit_index: int
    def __init__(self, account: _Optional[str] = ..., currency: _Optional[str] = ..., min_commit_index: _Optional[int] = ..., earlier_index: _Optional[int] = ...) -> None: ...

class GetBalanceResponse(_message.Message):
    __slots__ = ["balance_minor", "commit_index", "debit_cap_minor", "earlier", "sequence"]
    class Earlier(_message.Message):
        __slots__ = ["balance_minor", "sequence"]
        BALANCE_MINOR_FIELD_NUMBER: _ClassVar[int]
        SEQUENCE_FIELD_NUMBER: _ClassVar[int]
        balance_minor: int
        sequence: int
        def __init__(self, balance_minor: _Optional[int] = ..., sequence: _Optional[int] = ...) -> None: ...
    BALANCE_MINOR_FIELD_NUMBER: _ClassVar[int]
    COMMIT_INDEX_FIELD_NUMBER: _ClassVar[int]
    DEBIT_CAP_MINOR_FIELD_NUMBER: _ClassVar[int]
    EARLIER_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    balance_minor: int
    commit_index: int
    debit_cap_minor: int
    earlier: GetBalanceResponse.Earlier
    sequence: int
    def __init__(self, balance_minor: _Optional[int] = ..., debit_cap_minor: _Optional[int] = ..., sequence: _Optional[int] = ..., commit_index: _Optional[int] = ..., earlier: _Optional[_Union[GetBalanceResponse.Earlier, _Mapping]] = ...) -> None: ...

class GetConsistencyProofRequest(_message.Message):
    __slots__ = ["min_commit_index", "new_tree_size", "old_tree_size"]
    MIN_COMMIT_INDEX_FIELD_NUMBER: _ClassVar[int]
    NEW_TREE_SIZE_FIELD_NUMBER: _ClassVar[int]
    OLD_TREE_SIZE_FIELD_NUMBER: _ClassVar[int]
    min_commit_index: int
    new_tree_size: int
    old_tree_size: int
    def __init__(self, old_tree_size: _Optional[int] = ..., new_tree_size: _Optional[int] = ..., min_commit_index: _Optional[int] = ...) -> None: ...

class GetConsistencyProofResponse(_message.Message):
    __slots__ = ["certificate", "proof"]
    CERTIFICATE_FIELD_NUMBER: _ClassVar[int]
    PROOF_FIELD_NUMBER: _ClassVar[int]
    certificate: Certificate
    proof: bytes
    def __init__(self, proof: _Optional[bytes] = ..., certificate: _Optional[_Union[Certificate, _Mapping]] = ...) -> None: ...

class GetHistoryRequest(_message.Message):
    __slots__ = ["first_number"]
    FIRST_NUMBER_FIELD_NUMBER: _ClassVar[int]
    first_number: int
    def __init__(self, first_number: _Optional[int] = ...) -> None: ...

class GetHistoryResponse(_message.Message):
    __slots__ = ["latest_number", "links"]
    LATEST_NUMBER_FIELD_NUMBER: _ClassVar[int]
    LINKS_FIELD_NUMBER: _ClassVar[int]
    latest_number: int
    links: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, links: _Optional[_Iterable[str]] = ..., latest_number: _Optional[int] = ...) -> None: ...

class GetReplicaStatusRequest(_message.Message):
    __slots__ = []
    def __init__(self) -> None: ...

class GetReplicaStatusResponse(_message.Message):
    __slots__ = ["commit_index", "configuration_number", "durable_index", "format_version", "health_detail", "is_healthy", "is_upgraded", "last_checkpoint_index", "last_index", "leader_id", "queue_delay_us", "replica_id", "role", "term", "trace_event_count"]
    COMMIT_INDEX_FIELD_NUMBER: _ClassVar[int]
    CONFIGURATION_NUMBER_FIELD_NUMBER: _ClassVar[int]
    DURABLE_INDEX_FIELD_NUMBER: _ClassVar[int]
    FORMAT_VERSION_FIELD_NUMBER: _ClassVar[int]
    HEALTH_DETAIL_FIELD_NUMBER: _ClassVar[int]
    IS_HEALTHY_FIELD_NUMBER: _ClassVar[int]
    IS_UPGRADED_FIELD_NUMBER: _ClassVar[int]
    LAST_CHECKPOINT_INDEX_FIELD_NUMBER: _ClassVar[int]
    LAST_INDEX_FIELD_NUMBER: _ClassVar[int]
    LEADER_ID_FIELD_NUMBER: _ClassVar[int]
    QUEUE_DELAY_US_FIELD_NUMBER: _ClassVar[int]
    REPLICA_ID_FIELD_NUMBER: _ClassVar[int]
    ROLE_FIELD_NUMBER: _ClassVar[int]
    TERM_FIELD_NUMBER: _ClassVar[int]
    TRACE_EVENT_COUNT_FIELD_NUMBER: _ClassVar[int]
    commit_index: int
    configuration_number: int
    durable_index: int
    format_version: int
    health_detail: str
    is_healthy: bool
    is_upgraded: bool
    last_checkpoint_index: int
    last_index: int
    leader_id: int
    queue_delay_us: int
    replica_id: int
    role: str
    term: int
    trace_event_count: int
    def __init__(self, replica_id: _Optional[int] = ..., role: _Optional[str] = ..., term: _Optional[int] = ..., leader_id: _Optional[int] = ..., last_index: _Optional[int] = ..., last_checkpoint_index: _Optional[int] = ..., durable_index: _Optional[int] = ..., commit_index: _Optional[int] = ..., configuration_number: _Optional[int] = ..., trace_event_count: _Optional[int] = ..., is_healthy: bool = ..., health_detail: _Optional[str] = ..., format_version: _Optional[int] = ..., is_upgraded: bool = ..., queue_delay_us: _Optional[int] = ...) -> None: ...

class GetSignedTransferRequest(_message.Message):
    __slots__ = ["index", "min_commit_index"]
    INDEX_FIELD_NUMBER: _ClassVar[int]
    MIN_COMMIT_INDEX_FIELD_NUMBER: _ClassVar[int]
    index: int
    min_commit_index: int
    def __init__(self, index: _Optional[int] = ..., min_commit_index: _Optional[int] = ...) -> None: ...

class GetSignedTransferResponse(_message.Message):
    __slots__ = ["batch_root", "commit_index", "condition", "offset", "payload", "proof", "public_key", "receipt", "signature", "transfer_count"]
    BATCH_ROOT_FIELD_NUMBER: _ClassVar[int]
    COMMIT_INDEX_FIELD_NUMBER: _ClassVar[int]
    CONDITION_FIELD_NUMBER: _ClassVar[int]
    OFFSET_FIELD_NUMBER: _ClassVar[int]
    PAYLOAD_FIELD_NUMBER: _ClassVar[int]
    PROOF_FIELD_NUMBER: _ClassVar[int]
    PUBLIC_KEY_FIELD_NUMBER: _ClassVar[int]
    RECEIPT_FIELD_NUMBER: _ClassVar[int]
    SIGNATURE_FIELD_NUMBER: _ClassVar[int]
    TRANSFER_COUNT_FIELD_NUMBER: _ClassVar[int]
    batch_root: bytes
    commit_index: int
    condition: bytes
    offset: int
    payload: bytes
    proof: _containers.RepeatedScalarFieldContainer[bytes]
    public_key: bytes
    receipt: ReceiptRange
    signature: bytes
    transfer_count: int
    def __init__(self, receipt: _Optional[_Union[ReceiptRange, _Mapping]] = ..., payload: _Optional[bytes] = ..., public_key: _Optional[bytes] = ..., signature: _Optional[bytes] = ..., transfer_count: _Optional[int] = ..., batch_root: _Optional[bytes] = ..., offset: _Optional[int] = ..., proof: _Optional[_Iterable[bytes]] = ..., commit_index: _Optional[int] = ..., condition: _Optional[bytes] = ...) -> None: ...

class GetStatusRequest(_message.Message):
    __slots__ = ["allow_stale_absence", "any_spelling", "first_use", "include_receipt", "min_commit_index", "reference", "transaction_id"]
    class Reference(_message.Message):
        __slots__ = ["created_at", "created_day", "member", "reference"]
        CREATED_AT_FIELD_NUMBER: _ClassVar[int]
        CREATED_DAY_FIELD_NUMBER: _ClassVar[int]
        MEMBER_FIELD_NUMBER: _ClassVar[int]
        REFERENCE_FIELD_NUMBER: _ClassVar[int]
        created_at: int
        created_day: int
        member: str
        reference: str
        def __init__(self, member: _Optional[str] = ..., reference: _Optional[str] = ..., created_at: _Optional[int] = ..., created_day: _Optional[int] = ...) -> None: ...
    ALLOW_STALE_ABSENCE_FIELD_NUMBER: _ClassVar[int]
    ANY_SPELLING_FIELD_NUMBER: _ClassVar[int]
    FIRST_USE_FIELD_NUMBER: _ClassVar[int]
    INCLUDE_RECEIPT_FIELD_NUMBER: _ClassVar[int]
    MIN_COMMIT_INDEX_FIELD_NUMBER: _ClassVar[int]
    REFERENCE_FIELD_NUMBER: _ClassVar[int]
    TRANSACTION_ID_FIELD_NUMBER: _ClassVar[int]
    allow_stale_absence: bool
    any_spelling: bool
    first_use: bool
    include_receipt: bool
    min_commit_index: int
    reference: GetStatusRequest.Reference
    transaction_id: TransactionId
    def __init__(self, transaction_id: _Optional[_Union[TransactionId, _Mapping]] = ..., reference: _Optional[_Union[GetStatusRequest.Reference, _Mapping]] = ..., include_receipt: bool = ..., min_commit_index: _Optional[int] = ..., allow_stale_absence: bool = ..., any_spelling: bool = ..., first_use: bool = ...) -> None: ...

class GetStatusResponse(_message.Message):
    __slots__ = ["commit_index", "payment_state", "receipt", "status", "transaction_id"]
    class Status(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    COMMITTED: GetStatusResponse.Status
    COMMIT_INDEX_FIELD_NUMBER: _ClassVar[int]
    EXPIRED: GetStatusResponse.Status
    INVALID: GetStatusResponse.Status
    PAYMENT_STATE_FIELD_NUMBER: _ClassVar[int]
    PENDING: GetStatusResponse.Status
    RECEIPT_FIELD_NUMBER: _ClassVar[int]
    STATUS_FIELD_NUMBER: _ClassVar[int]
    TRANSACTION_ID_FIELD_NUMBER: _ClassVar[int]
    UNKNOWN: GetStatusResponse.Status
    commit_index: int
    payment_state: PaymentState
    receipt: ReceiptRange
    status: GetStatusResponse.Status
    transaction_id: TransactionId
    def __init__(self, status: _Optional[_Union[GetStatusResponse.Status, str]] = ..., transaction_id: _Optional[_Union[TransactionId, _Mapping]] = ..., receipt: _Optional[_Union[ReceiptRange, _Mapping]] = ..., commit_index: _Optional[int] = ..., payment_state: _Optional[_Union[PaymentState, str]] = ...) -> None: ...

class ListOpenPaymentsRequest(_message.Message):
    __slots__ = ["after_index", "max_count", "member", "min_commit_index"]
    AFTER_INDEX_FIELD_NUMBER: _ClassVar[int]
    MAX_COUNT_FIELD_NUMBER: _ClassVar[int]
    MEMBER_FIELD_NUMBER: _ClassVar[int]
    MIN_COMMIT_INDEX_FIELD_NUMBER: _ClassVar[int]
    after_index: int
    max_count: int
    member: str
    min_commit_index: int
    def __init__(self, member: _Optional[str] = ..., after_index: _Optional[int] = ..., max_count: _Optional[int] = ..., min_commit_index: _Optional[int] = ...) -> None: ...

class ListOpenPaymentsResponse(_message.Message):
    __slots__ = ["commit_index", "has_more", "pause_id", "payments"]
    class Payment(_message.Message):
        __slots__ = ["amount_minor", "created_at", "creditor_account", "currency", "debtor_account", "expires_at", "index", "payload_digest", "position", "priority", "reference", "state"]
        AMOUNT_MINOR_FIELD_NUMBER: _ClassVar[int]
        CREATED_AT_FIELD_NUMBER: _ClassVar[int]
        CREDITOR_ACCOUNT_FIELD_NUMBER: _ClassVar[int]
        CURRENCY_FIELD_NUMBER: _ClassVar[int]
        DEBTOR_ACCOUNT_FIELD_NUMBER: _ClassVar[int]
        EXPIRES_AT_FIELD_NUMBER: _ClassVar[int]
        INDEX_FIELD_NUMBER: _ClassVar[int]
        PAYLOAD_DIGEST_FIELD_NUMBER: _ClassVar[int]
        POSITION_FIELD_NUMBER: _ClassVar[int]
        PRIORITY_FIELD_NUMBER: _ClassVar[int]
        REFERENCE_FIELD_NUMBER: _ClassVar[int]
        STATE_FIELD_NUMBER: _ClassVar[int]
        amount_minor: int
        created_at: int
        creditor_account: str
        currency: str
        debtor_account: str
        expires_at: int
        index: int
        payload_digest: bytes
        position: int
        priority: int
        reference: str
        state: PaymentState
        def __init__(self, index: _Optional[int] = ..., reference: _Optional[str] = ..., created_at: _Optional[int] = ..., debtor_account: _Optional[str] = ..., creditor_account: _Optional[str] = ..., amount_minor: _Optional[int] = ..., currency: _Optional[str] = ..., payload_digest: _Optional[bytes] = ..., state: _Optional[_Union[PaymentState, str]] = ..., priority: _Optional[int] = ..., position: _Optional[int] = ..., expires_at: _Optional[int] = ...) -> None: ...
    COMMIT_INDEX_FIELD_NUMBER: _ClassVar[int]
    HAS_MORE_FIELD_NUMBER: _ClassVar[int]
    PAUSE_ID_FIELD_NUMBER: _ClassVar[int]
    PAYMENTS_FIELD_NUMBER: _ClassVar[int]
    commit_index: int
    has_more: bool
    pause_id: int
    payments: _containers.RepeatedCompositeFieldContainer[ListOpenPaymentsResponse.Payment]
    def __init__(self, payments: _Optional[_Iterable[_Union[ListOpenPaymentsResponse.Payment, _Mapping]]] = ..., has_more: bool = ..., pause_id: _Optional[int] = ..., commit_index: _Optional[int] = ...) -> None: ...

class ReadRequest(_message.Message):
    __slots__ = ["first_query_id", "queries"]
    class Query(_message.Message):
        __slots__ = ["balance", "status"]
        BALANCE_FIELD_NUMBER: _ClassVar[int]
        STATUS_FIELD_NUMBER: _ClassVar[int]
        balance: GetBalanceRequest
        status: GetStatusRequest
        def __init__(self, balance: _Optional[_Union[GetBalanceRequest, _Mapping]] = ..., status: _Optional[_Union[GetStatusRequest, _Mapping]] = ...) -> None: ...
    FIRST_QUERY_ID_FIELD_NUMBER: _ClassVar[int]
    QUERIES_FIELD_NUMBER: _ClassVar[int]
    first_query_id: int
    queries: _containers.RepeatedCompositeFieldContainer[ReadRequest.Query]
    def __init__(self, queries: _Optional[_Iterable[_Union[ReadRequest.Query, _Mapping]]] = ..., first_query_id: _Optional[int] = ...) -> None: ...

class ReadResponse(_message.Message):
    __slots__ = ["answers"]
    class Answer(_message.Message):
        __slots__ = ["balance", "failure", "query_id", "status"]
        BALANCE_FIELD_NUMBER: _ClassVar[int]
        FAILURE_FIELD_NUMBER: _ClassVar[int]
        QUERY_ID_FIELD_NUMBER: _ClassVar[int]
        STATUS_FIELD_NUMBER: _ClassVar[int]
        balance: GetBalanceResponse
        failure: ReadResponse.Failure
        query_id: int
        status: GetStatusResponse
        def __init__(self, balance: _Optional[_Union[GetBalanceResponse, _Mapping]] = ..., status: _Optional[_Union[GetStatusResponse, _Mapping]] = ..., failure: _Optional[_Union[ReadResponse.Failure, _Mapping]] = ..., query_id: _Optional[int] = ...) -> None: ...
    class Failure(_message.Message):
        __slots__ = ["code", "message"]
        CODE_FIELD_NUMBER: _ClassVar[int]
        MESSAGE_FIELD_NUMBER: _ClassVar[int]
        code: int
        message: str
        def __init__(self, code: _Optional[int] = ..., message: _Optional[str] = ...) -> None: ...
    ANSWERS_FIELD_NUMBER: _ClassVar[int]
    answers: _containers.RepeatedCompositeFieldContainer[ReadResponse.Answer]
    def __init__(self, answers: _Optional[_Iterable[_Union[ReadResponse.Answer, _Mapping]]] = ...) -> None: ...

class ReceiptRange(_message.Message):
    __slots__ = ["certificate", "first_index", "leaves", "range_proof"]
    CERTIFICATE_FIELD_NUMBER: _ClassVar[int]
    FIRST_INDEX_FIELD_NUMBER: _ClassVar[int]
    LEAVES_FIELD_NUMBER: _ClassVar[int]
    RANGE_PROOF_FIELD_NUMBER: _ClassVar[int]
    certificate: Certificate
    first_index: int
    leaves: _containers.RepeatedScalarFieldContainer[bytes]
    range_proof: bytes
    def __init__(self, first_index: _Optional[int] = ..., leaves: _Optional[_Iterable[bytes]] = ..., range_proof: _Optional[bytes] = ..., certificate: _Optional[_Union[Certificate, _Mapping]] = ...) -> None: ...

class SubmitError(_message.Message):
    __slots__ = ["code", "leader_id", "message", "retry_delay_ms"]
    class Code(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    BAD_SIGNATURE: SubmitError.Code
    CODE_FIELD_NUMBER: _ClassVar[int]
    CODE_UNSPECIFIED: SubmitError.Code
    INVALID_ARGUMENT: SubmitError.Code
    LEADER_ID_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    NOT_LEADER: SubmitError.Code
    OVERLOADED: SubmitError.Code
    PERMISSION_DENIED: SubmitError.Code
    RETRY_DELAY_MS_FIELD_NUMBER: _ClassVar[int]
    UNAVAILABLE: SubmitError.Code
    code: SubmitError.Code
    leader_id: int
    message: str
    retry_delay_ms: int
    def __init__(self, code: _Optional[_Union[SubmitError.Code, str]] = ..., message: _Optional[str] = ..., leader_id: _Optional[int] = ..., retry_delay_ms: _Optional[int] = ...) -> None: ...

class SubmitProposalRequest(_message.Message):
    __slots__ = ["signed_proposal"]
    SIGNED_PROPOSAL_FIELD_NUMBER: _ClassVar[int]
    signed_proposal: bytes
    def __init__(self, signed_proposal: _Optional[bytes] = ...) -> None: ...

class SubmitProposalResponse(_message.Message):
    __slots__ = ["link"]
    LINK_FIELD_NUMBER: _ClassVar[int]
    link: str
    def __init__(self, link: _Optional[str] = ...) -> None: ...

class SubmitRequest(_message.Message):
    __slots__ = ["age_ms", "batch", "compact_receipts", "forward", "further_requests", "group_responses", "lookup_index", "omit_pending", "reference_checks", "request_id", "timeout_ms", "uncompressed_size"]
    class ReferenceCheck(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    AGE_MS_FIELD_NUMBER: _ClassVar[int]
    ANY_AGE: SubmitRequest.ReferenceCheck
    BATCH_FIELD_NUMBER: _ClassVar[int]
    COMPACT_RECEIPTS_FIELD_NUMBER: _ClassVar[int]
    FORWARD_FIELD_NUMBER: _ClassVar[int]
    FURTHER_REQUESTS_FIELD_NUMBER: _ClassVar[int]
    GROUP_RESPONSES_FIELD_NUMBER: _ClassVar[int]
    LOOKUP_INDEX_FIELD_NUMBER: _ClassVar[int]
    NONE: SubmitRequest.ReferenceCheck
    OMIT_PENDING_FIELD_NUMBER: _ClassVar[int]
    REFERENCE_CHECKS_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    SPELLINGS: SubmitRequest.ReferenceCheck
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    UNCOMPRESSED_SIZE_FIELD_NUMBER: _ClassVar[int]
    age_ms: int
    batch: bytes
    compact_receipts: bool
    forward: bool
    further_requests: _containers.RepeatedCompositeFieldContainer[SubmitRequest]
    group_responses: bool
    lookup_index: int
    omit_pending: bool
    reference_checks: _containers.RepeatedScalarFieldContainer[SubmitRequest.ReferenceCheck]
    request_id: int
    timeout_ms: int
    uncompressed_size: int
    def __init__(self, request_id: _Optional[int] = ..., batch: _Optional[bytes] = ..., omit_pending: bool = ..., further_requests: _Optional[_Iterable[_Union[SubmitRequest, _Mapping]]] = ..., group_responses: bool = ..., uncompressed_size: _Optional[int] = ..., forward: bool = ..., compact_receipts: bool = ..., lookup_index: _Optional[int] = ..., timeout_ms: _Optional[int] = ..., reference_checks: _Optional[_Iterable[_Union[SubmitRequest.ReferenceCheck, str]]] = ..., age_ms: _Optional[int] = ...) -> None: ...

class SubmitResponse(_message.Message):
    __slots__ = ["error", "expired_offsets", "format_version", "further_responses", "is_final", "is_lookup_stale", "pending", "queue_delay_us", "receipts", "request_id", "skipped_transfers", "used_references"]
    class CompactLeaves(_message.Message):
        __slots__ = ["creditor_sequences", "debtor_sequences", "details", "ledger_time", "outcomes", "term"]
        CREDITOR_SEQUENCES_FIELD_NUMBER: _ClassVar[int]
        DEBTOR_SEQUENCES_FIELD_NUMBER: _ClassVar[int]
        DETAILS_FIELD_NUMBER: _ClassVar[int]
        LEDGER_TIME_FIELD_NUMBER: _ClassVar[int]
        OUTCOMES_FIELD_NUMBER: _ClassVar[int]
        TERM_FIELD_NUMBER: _ClassVar[int]
        creditor_sequences: _containers.RepeatedScalarFieldContainer[int]
        debtor_sequences: _containers.RepeatedScalarFieldContainer[int]
        details: _containers.RepeatedScalarFieldContainer[int]
        ledger_time: int
        outcomes: _containers.RepeatedScalarFieldContainer[int]
        term: int
        def __init__(self, term: _Optional[int] = ..., ledger_time: _Optional[int] = ..., outcomes: _Optional[_Iterable[int]] = ..., debtor_sequences: _Optional[_Iterable[int]] = ..., creditor_sequences: _Optional[_Iterable[int]] = ..., details: _Optional[_Iterable[int]] = ...) -> None: ...
    class PendingRun(_message.Message):
        __slots__ = ["count", "first_id", "first_offset", "is_replay"]
        COUNT_FIELD_NUMBER: _ClassVar[int]
        FIRST_ID_FIELD_NUMBER: _ClassVar[int]
        FIRST_OFFSET_FIELD_NUMBER: _ClassVar[int]
        IS_REPLAY_FIELD_NUMBER: _ClassVar[int]
        count: int
        first_id: TransactionId
        first_offset: int
        is_replay: bool
        def __init__(self, first_offset: _Optional[int] = ..., count: _Optional[int] = ..., first_id: _Optional[_Union[TransactionId, _Mapping]] = ..., is_replay: bool = ...) -> None: ...
    class ReceiptRun(_message.Message):
        __slots__ = ["compact_leaves", "first_offset", "is_replay", "receipts"]
        COMPACT_LEAVES_FIELD_NUMBER: _ClassVar[int]
        FIRST_OFFSET_FIELD_NUMBER: _ClassVar[int]
        IS_REPLAY_FIELD_NUMBER: _ClassVar[int]
        RECEIPTS_FIELD_NUMBER: _ClassVar[int]
        compact_leaves: SubmitResponse.CompactLeaves
        first_offset: int
        is_replay: bool
        receipts: ReceiptRange
        def __init__(self, first_offset: _Optional[int] = ..., receipts: _Optional[_Union[ReceiptRange, _Mapping]] = ..., compact_leaves: _Optional[_Union[SubmitResponse.CompactLeaves, _Mapping]] = ..., is_replay: bool = ...) -> None: ...
    class SkippedTransfer(_message.Message):
        __slots__ = ["offset", "reason"]
        class Reason(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
            __slots__ = []
        OFFSET_FIELD_NUMBER: _ClassVar[int]
        OUT_OF_ORDER: SubmitResponse.SkippedTransfer.Reason
        REASON_FIELD_NUMBER: _ClassVar[int]
        REASON_UNSPECIFIED: SubmitResponse.SkippedTransfer.Reason
        REFERENCE_USED: SubmitResponse.SkippedTransfer.Reason
        SEARCH_REQUIRED: SubmitResponse.SkippedTransfer.Reason
        offset: int
        reason: SubmitResponse.SkippedTransfer.Reason
        def __init__(self, offset: _Optional[int] = ..., reason: _Optional[_Union[SubmitResponse.SkippedTransfer.Reason, str]] = ...) -> None: ...
    class UsedReference(_message.Message):
        __slots__ = ["offset", "spelling"]
        OFFSET_FIELD_NUMBER: _ClassVar[int]
        SPELLING_FIELD_NUMBER: _ClassVar[int]
        offset: int
        spelling: str
        def __init__(self, offset: _Optional[int] = ..., spelling: _Optional[str] = ...) -> None: ...
    ERROR_FIELD_NUMBER: _ClassVar[int]
    EXPIRED_OFFSETS_FIELD_NUMBER: _ClassVar[int]
    FORMAT_VERSION_FIELD_NUMBER: _ClassVar[int]
    FURTHER_RESPONSES_FIELD_NUMBER: _ClassVar[int]
    IS_FINAL_FIELD_NUMBER: _ClassVar[int]
    IS_LOOKUP_STALE_FIELD_NUMBER: _ClassVar[int]
    PENDING_FIELD_NUMBER: _ClassVar[int]
    QUEUE_DELAY_US_FIELD_NUMBER: _ClassVar[int]
    RECEIPTS_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    SKIPPED_TRANSFERS_FIELD_NUMBER: _ClassVar[int]
    USED_REFERENCES_FIELD_NUMBER: _ClassVar[int]
    error: SubmitError
    expired_offsets: _containers.RepeatedScalarFieldContainer[int]
    format_version: int
    further_responses: _containers.RepeatedCompositeFieldContainer[SubmitResponse]
    is_final: bool
    is_lookup_stale: bool
    pending: _containers.RepeatedCompositeFieldContainer[SubmitResponse.PendingRun]
    queue_delay_us: int
    receipts: _containers.RepeatedCompositeFieldContainer[SubmitResponse.ReceiptRun]
    request_id: int
    skipped_transfers: _containers.RepeatedCompositeFieldContainer[SubmitResponse.SkippedTransfer]
    used_references: _containers.RepeatedCompositeFieldContainer[SubmitResponse.UsedReference]
    def __init__(self, request_id: _Optional[int] = ..., pending: _Optional[_Iterable[_Union[SubmitResponse.PendingRun, _Mapping]]] = ..., receipts: _Optional[_Iterable[_Union[SubmitResponse.ReceiptRun, _Mapping]]] = ..., expired_offsets: _Optional[_Iterable[int]] = ..., error: _Optional[_Union[SubmitError, _Mapping]] = ..., is_final: bool = ..., further_responses: _Optional[_Iterable[_Union[SubmitResponse, _Mapping]]] = ..., format_version: _Optional[int] = ..., skipped_transfers: _Optional[_Iterable[_Union[SubmitResponse.SkippedTransfer, _Mapping]]] = ..., is_lookup_stale: bool = ..., used_references: _Optional[_Iterable[_Union[SubmitResponse.UsedReference, _Mapping]]] = ..., queue_delay_us: _Optional[int] = ...) -> None: ...

class TransactionId(_message.Message):
    __slots__ = ["index", "term"]
    INDEX_FIELD_NUMBER: _ClassVar[int]
    TERM_FIELD_NUMBER: _ClassVar[int]
    index: int
    term: int
    def __init__(self, term: _Optional[int] = ..., index: _Optional[int] = ...) -> None: ...

class WatchRequest(_message.Message):
    __slots__ = ["account", "currency", "cursor", "include_events", "include_payloads", "incoming_only", "is_cursor_checked", "last_index", "max_count", "member", "min_commit_index", "settled_only", "start_at_end", "wait_ms"]
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    CURRENCY_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    INCLUDE_EVENTS_FIELD_NUMBER: _ClassVar[int]
    INCLUDE_PAYLOADS_FIELD_NUMBER: _ClassVar[int]
    INCOMING_ONLY_FIELD_NUMBER: _ClassVar[int]
    IS_CURSOR_CHECKED_FIELD_NUMBER: _ClassVar[int]
    LAST_INDEX_FIELD_NUMBER: _ClassVar[int]
    MAX_COUNT_FIELD_NUMBER: _ClassVar[int]
    MEMBER_FIELD_NUMBER: _ClassVar[int]
    MIN_COMMIT_INDEX_FIELD_NUMBER: _ClassVar[int]
    SETTLED_ONLY_FIELD_NUMBER: _ClassVar[int]
    START_AT_END_FIELD_NUMBER: _ClassVar[int]
    WAIT_MS_FIELD_NUMBER: _ClassVar[int]
    account: str
    currency: str
    cursor: int
    include_events: bool
    include_payloads: bool
    incoming_only: bool
    is_cursor_checked: bool
    last_index: int
    max_count: int
    member: str
    min_commit_index: int
    settled_only: bool
    start_at_end: bool
    wait_ms: int
    def __init__(self, member: _Optional[str] = ..., cursor: _Optional[int] = ..., start_at_end: bool = ..., account: _Optional[str] = ..., currency: _Optional[str] = ..., max_count: _Optional[int] = ..., wait_ms: _Optional[int] = ..., min_commit_index: _Optional[int] = ..., settled_only: bool = ..., last_index: _Optional[int] = ..., is_cursor_checked: bool = ..., include_events: bool = ..., incoming_only: bool = ..., include_payloads: bool = ...) -> None: ...

class WatchResponse(_message.Message):
    __slots__ = ["commit_index", "next_cursor", "payloads", "receipts"]
    COMMIT_INDEX_FIELD_NUMBER: _ClassVar[int]
    NEXT_CURSOR_FIELD_NUMBER: _ClassVar[int]
    PAYLOADS_FIELD_NUMBER: _ClassVar[int]
    RECEIPTS_FIELD_NUMBER: _ClassVar[int]
    commit_index: int
    next_cursor: int
    payloads: _containers.RepeatedScalarFieldContainer[bytes]
    receipts: _containers.RepeatedCompositeFieldContainer[ReceiptRange]
    def __init__(self, receipts: _Optional[_Iterable[_Union[ReceiptRange, _Mapping]]] = ..., next_cursor: _Optional[int] = ..., commit_index: _Optional[int] = ..., payloads: _Optional[_Iterable[bytes]] = ...) -> None: ...

class PaymentState(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []
