"""Payment files in which bank01 pays the next 39 members in turn. Amounts are in cents."""

import random
import uuid
from collections.abc import Iterator
from datetime import datetime, timezone

CREDITOR_COUNT = 39


def create_reference(index: int, is_numbered: bool) -> str:
    return f"payment-{index}" if is_numbered else str(uuid.uuid4())


def format_csv_rows(amounts: list[int], has_numbered_references: bool = False) -> Iterator[str]:
    created_at = datetime.now(timezone.utc).isoformat()
    yield "reference,created_at,debtor_account,creditor_account,amount,currency\n"
    for index, amount in enumerate(amounts):
        yield (
            f"{create_reference(index, has_numbered_references)},{created_at},"
            f"bank01,bank{2 + index % CREDITOR_COUNT:02},{amount // 100}.{amount % 100:02},EUR\n"
        )


def format_party(name: str) -> str:
    return (
        f"<{name}><Nm>Company {random.getrandbits(24)}</Nm><PstlAdr>"
        f"<StrtNm>Street {random.getrandbits(12)}</StrtNm>"
        f"<TwnNm>Town</TwnNm><Ctry>DE</Ctry></PstlAdr></{name}>"
        f"<{name}Acct><Id><IBAN>DE{random.getrandbits(64):020}</IBAN></Id></{name}Acct>"
    )


def format_pacs008_parts(bics: list[str], amounts: list[int]) -> Iterator[str]:
    yield (
        '<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf><GrpHdr>'
        f"<MsgId>{uuid.uuid4().hex}</MsgId><CreDtTm>{datetime.now(timezone.utc).isoformat()}</CreDtTm>"
        f"<NbOfTxs>{len(amounts)}</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>\n"
    )
    for index, amount in enumerate(amounts):
        yield (
            f"<CdtTrfTxInf><PmtId><EndToEndId>{index}</EndToEndId><UETR>{uuid.uuid4()}</UETR></PmtId>"
            f'<IntrBkSttlmAmt Ccy="EUR">{amount // 100}.{amount % 100:02}</IntrBkSttlmAmt>'
            "<ChrgBr>SLEV</ChrgBr>"
            f"{format_party('Dbtr')}<DbtrAgt><FinInstnId><BICFI>{bics[0]}</BICFI></FinInstnId></DbtrAgt>"
            f"<CdtrAgt><FinInstnId><BICFI>{bics[1 + index % CREDITOR_COUNT]}</BICFI>"
            "</FinInstnId></CdtrAgt>"
            f"{format_party('Cdtr')}</CdtTrfTxInf>\n"
        )
    yield "</FIToFICstmrCdtTrf></Document>\n"
