"""Payloads of a transfer of 10.50 EUR from bank01 to bank02, with the verdict that every reader must give."""

BICS = {"bank01": "AAAADEFF001", "bank02": "BBBBFRPP", "bank03": "AAAADEFF"}


def format_agent(name, bic):
    return f"<{name}><FinInstnId><BICFI>{bic}</BICFI></FinInstnId></{name}>"


AMOUNT = '<IntrBkSttlmAmt Ccy="EUR">10.50</IntrBkSttlmAmt>'
TRANSACTION = (
    f"<CdtTrfTxInf><PmtId><EndToEndId>Rechnung-ä</EndToEndId></PmtId>{AMOUNT}"
    f"{format_agent('DbtrAgt', '{bank01}')}{format_agent('CdtrAgt', '{bank02}')}</CdtTrfTxInf>"
)
MESSAGE = (
    '<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>'
    f"<GrpHdr><NbOfTxs>7</NbOfTxs></GrpHdr>{TRANSACTION}</FIToFICstmrCdtTrf></Document>"
)
PREFIXED_MESSAGE = MESSAGE.replace("<", "<p:").replace("<p:/", "</p:").replace("xmlns", "xmlns:p")
MATCHES = {
    "plain": MESSAGE,
    "prefixed": PREFIXED_MESSAGE,
    "declared": '\ufeff<?xml version="1.0" encoding="UTF-8"?>\n' + MESSAGE,
    "spelling": MESSAGE.replace("10.50", " +010.500\n").replace("EUR", "eur"),
    "pacs009": MESSAGE.replace("FIToFICstmrCdtTrf", "FICdtTrf"),
    "branch": MESSAGE.replace("{bank02}", "{bank02}123"),
    "indirect": MESSAGE.replace("{bank02}", "OTHRGB2L"),
    "intermediary": MESSAGE.replace("{bank02}", "{bank03}").replace(
        AMOUNT, AMOUNT + format_agent("IntrmyAgt1", "{bank02}")
    ),
}
UNCHECKED = {"text": "1000000 EUR", "invoice": "<Invoice><IntrBkSttlmAmt>7</IntrBkSttlmAmt></Invoice>"}
MISMATCHES = {
    "amount": MESSAGE.replace("10.50", "1000000.00"),
    "shifted": MESSAGE.replace("10.50", "105.0"),
    "fraction": MESSAGE.replace("10.50", "10.501"),
    "prefixed-amount": PREFIXED_MESSAGE.replace("10.50", "1050"),
    "currency": MESSAGE.replace("EUR", "GBP"),
    "debtor": MESSAGE.replace("{bank01}", "{bank03}"),
    "creditor": MESSAGE.replace("{bank02}", "{bank03}123"),
    "instructed": MESSAGE.replace("</GrpHdr>", format_agent("InstdAgt", "{bank03}") + "</GrpHdr>"),
    "no-amount": MESSAGE.replace(AMOUNT, ""),
    "two-amounts": MESSAGE.replace(AMOUNT, AMOUNT * 2),
    "two-transactions": MESSAGE.replace(TRANSACTION, TRANSACTION * 2),
    "two-documents": MESSAGE * 2,
    "zero-byte": MESSAGE + "\0" + MESSAGE.replace("10.50", "1000000.00"),
    "undeclared-prefix": PREFIXED_MESSAGE.replace("xmlns:p", "xmlns:q"),
    "truncated": MESSAGE[:-5],
    "entity": '<!DOCTYPE d [<!ENTITY m "&#60;&#70;ICdtTrf/>">]><d>&m;</d>',
}


def declare_encoding(name, text=MESSAGE):
    return f'<?xml version="1.0" encoding="{name}"?>{text}'


def encode_text(text, codec="utf-8"):
    return text.format(**BICS).encode(codec, "surrogatepass")


def add_markup(markup):
    return MESSAGE.replace("</GrpHdr>", f"{markup}</GrpHdr>")


def add_member_id(member_id):
    element = f"<ClrSysMmbId><MmbId>{member_id}</MmbId></ClrSysMmbId>"
    return MESSAGE.replace("{bank02}</BICFI>", "{bank02}</BICFI>" + element)


def declare_encodings(names):
    """One unknown name among the declarations makes the payload a payment message."""
    return "".join(declare_encoding(name, "<Invoice/>") for name in names.split())


LARGE_MESSAGE = MESSAGE.replace("10.50", "2000000").replace("ä", "a")
TEMPLATE = '<template xmlns="http://www.w3.org/1999/xhtml">%s</template>'
MATCHES |= {
    "bare-transaction": TRANSACTION,
    "references": MESSAGE.replace("10.50", "&#49;&#x30;.50").replace(">7<", ">&lt;&amp;&apos;<"),
    "section": MESSAGE.replace("10.50", " <![CDATA[10.50]]> <!-- net -->"),
    "commented-transaction": add_markup(f"<!--{TRANSACTION}--><![CDATA[{TRANSACTION}]]><?p {TRANSACTION}?>"),
    "standalone": "<?xml version = '1.0' standalone='yes' ?><?xml-stylesheet?>" + MESSAGE + "<!---->\r\n",
    "leading-zeros": MESSAGE.replace("10.50", "0" * 6000 + "10.50"),
    "nested": add_markup("<n>" * 5000 + "</n>" * 5000),
    "extensions": add_markup('<Straße xml:id="1" xmlns="a b" b = \'">\'>\U0001d11e</Straße ><parsererror/>'),
    "latin-1": encode_text(declare_encoding("ISO-8859-1"), "latin-1"),
    "windows": encode_text(declare_encoding("windows-1252", add_markup("<a>€</a>")), "cp1252"),
    "utf-16": encode_text("\ufeff" + add_markup("<a>\U0001d11e</a>"), "utf-16-le"),
    "utf-16-unmarked": encode_text(declare_encoding("UTF-16BE"), "utf-16-be"),
    "cp1250": encode_text(declare_encoding("Cp1250"), "cp1250"),
    "latin2": encode_text(declare_encoding("latin2"), "latin2"),
    "member-id-umlaut": add_member_id("Zürich-7"),
    "member-id-scripts": add_member_id("Банк Kad\u0131köy Straße \uff17\U0001d11e"),
    "member-id-without-ascii": add_member_id("北京银行上海浦东分行"),
    "member-id-of-creditor": add_member_id("\xa0bank02"),
}
UNCHECKED |= {
    "binary": bytes(range(256)),
    "japanese-invoice": encode_text(declare_encoding("Shift_JIS", "<Invoice>請求</Invoice>"), "shift_jis"),
    "single-byte-invoices": declare_encodings(
        "Cp1250 cp1251 cp1258 latin2 Latin-9 latin10 windows-874 cp874 TIS-620 ISO-8859-11 ISO-8859-8-I "
        "KOI8-U IBM437 IBM850 cp852 cp858 IBM866 macintosh MacRoman"
    ),
    "multibyte-invoices": declare_encodings(
        "Windows-31J SJIS MS932 cp936 windows-949 cp950 KS_C_5601-1987 Big5-HKSCS EUC-TW UTF-32LE UTF-32BE "
        "UCS-2 UCS-4 ISO-10646-UCS-2 ISO-10646-UCS-4"
    ),
    "page": "<!DOCTYPE html><p>FICdtTrf</p>",
    "initiation": "<CstmrCdtTrfInitn><CdtTrfTxInf><InstdAmt>7</InstdAmt></CdtTrfTxInf></CstmrCdtTrfInitn>",
}
MISMATCHES |= {
    "first-version": LARGE_MESSAGE.replace("FIToFICstmrCdtTrf", "pacs.008.001.01"),
    "utf-7": declare_encoding("UTF-7", LARGE_MESSAGE.replace("C", "+AEM-")),
    "utf-7-second-root": "<a/>" + declare_encoding("csUnicode11UTF7", LARGE_MESSAGE.replace("C", "+AEM-")),
    "iso-2022": declare_encoding("ISO-2022-JP", LARGE_MESSAGE.replace("C", "C\x1b(B")),
    "ebcdic": encode_text(declare_encoding("IBM037", LARGE_MESSAGE), "cp037"),
    "utf-32": encode_text(LARGE_MESSAGE, "utf-32"),
    "utf-16-amount": encode_text(LARGE_MESSAGE, "utf-16"),
    "utf-16-label": declare_encoding("UTF-16"),
    "utf-16-surrogate": encode_text(add_markup("\ud800"), "utf-16"),
    "utf-8-surrogate": add_markup("\ud800"),
    "utf-8-overlong": encode_text(MESSAGE).replace(b"Rechnung", b"\xc1\x92echnung"),
    "utf-8-invalid": encode_text(MESSAGE, "latin-1"),
    "skipped-bytes": encode_text(LARGE_MESSAGE).replace(b"Trf", b"T\xffrf"),
    "python-codec": declare_encoding("unicode_escape"),
    "version": '<?xml version="1.1"?>' + MESSAGE,
    "next-line-in-tag": add_markup("<CdtTrfTxInf\x85/>"),
    "late-declaration": " " + declare_encoding("UTF-8"),
    "doctype": "<!DOCTYPE Document>" + MESSAGE,
    "template-transaction": MESSAGE.replace(TRANSACTION, TRANSACTION + TEMPLATE % TRANSACTION),
    "template-agent": MESSAGE.replace("{bank02}", TEMPLATE % "{bank03}"),
    "element-in-agent": MESSAGE.replace("{bank02}", "<e/>{bank03}"),
    "split-agent": MESSAGE.replace("{bank02}", "{bank03}<!---->X"),
    "split-amount": MESSAGE.replace("10.50", "10.<?p?>50"),
    "agent-with-space": MESSAGE.replace("{bank02}", "\u2003{bank03}"),
    "member-id-with-space": add_member_id("\u2003 bank\u200b03"),
    "member-id-kelvin-sign": add_member_id("ban\u212a03"),
    "member-id-ligature": add_member_id("AAAADE\ufb00"),
    "member-id-full-width": add_member_id("\uff42ank0\uff13"),
    "member-id-folded-suffix": add_member_id("bank03\xdf"),
    "ebcdic-label": declare_encodings("cp500"),
    "amount-with-space": MESSAGE.replace("10.50", "10.50\xa0"),
    "two-currencies": MESSAGE.replace('Ccy="EUR"', 'Ccy="EUR" xmlns:o="o" o:Ccy="GBP"'),
    "repeated-attribute": MESSAGE.replace('Ccy="EUR"', 'Ccy="EUR" Ccy="EUR"'),
    "two-headers": MESSAGE.replace("<GrpHdr>", "<GrpHdr/><GrpHdr>"),
    "two-institutions": MESSAGE.replace("<CdtrAgt>", "<CdtrAgt><FinInstnId/>"),
    "prefix-out-of-scope": add_markup('<a xmlns:o="o"/><o:a/>'),
    "unknown-entity": add_markup("&nbsp;"),
    "invalid-reference": add_markup("&#0;"),
    "hyphens-in-comment": add_markup("<!-- -- -->"),
    "section-end": add_markup("]]>"),
    "text-after-root": MESSAGE + ".",
}
PAYLOADS = {
    name: content if isinstance(content, bytes) else encode_text(content)
    for name, content in (MATCHES | UNCHECKED | MISMATCHES).items()
}
VERDICTS = {
    name: verdict
    for verdict, names in {"match": MATCHES, "unchecked": UNCHECKED, "mismatch": MISMATCHES}.items()
    for name in names
}
