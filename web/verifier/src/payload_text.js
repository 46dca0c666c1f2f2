// Recognizes and decodes the text of a payment message. docs/formats.md defines both for every verifier.

// "<?xm", as appendix F of XML 1.0 lists it.
const ebcdicDeclarationStart = "\x4c\x6f\xa7\x94";
// An entity could hide the message's name.
const messagePattern = /[<:](FIToFICstmrCdtTrf|FICdtTrf|FinInstnCdtTrf)|<!ENTITY/;
// Encoding names are in lower case, without hyphens and underscores.
const singleByteEncoding = new RegExp(
  "^((us)?ascii|latin([1-9]|10)|iso8859([1-9]|1[013-6]|8i)|(windows|cp)(874|125[0-8])" +
    "|(ibm|cp)(437|85[028]|866)|koi8[ru]|tis620|macintosh|macroman)$",
);
// These too spell each ASCII letter only as its byte, apart from zero bytes.
const multibyteEncoding = new RegExp(
  "^(utf8|utf(16|32)(le|be)?|(iso10646)?ucs[24]|big5(hkscs)?|euc(jp|kr|tw)|gb2312|gb18030|gbk" +
    "|shiftjis|sjis|windows31j|ksc56011987|(windows|cp|ms)(932|936|949|950))$",
);
const space = "[ \t\r\n]";
const value = `${space}*=${space}*("[\\w.-]*"|'[\\w.-]*')`;
const declarationPattern = new RegExp(
  `^<\\?xml${space}+version${value}(?:${space}+encoding${value})?(?:${space}+standalone${value})?${space}*\\?>`,
);
const encodingError = "it is not XML 1.0 in correctly declared UTF-8, UTF-16, ISO 8859 or Windows-125x";

const normalizeValue = (quotedValue) => quotedValue?.slice(1, -1).replace(/[-_]/g, "").toLowerCase();
// TextDecoder would take Latin-1 for Windows-1252.
const decodeLatin1 = (bytes) => Array.from(bytes, (byte) => String.fromCharCode(byte)).join("");

// A file can hold several documents, so every declaration counts.
function declaresUnknownEncoding(text) {
  return (text.match(/<\?xml[ \t\r\n][^<>]*/g) ?? [])
    .flatMap((declaration) => [...declaration.matchAll(new RegExp(`encoding(?:${value})?`, "g"))])
    .map(([, quotedName]) => normalizeValue(quotedName) ?? "")
    .some((name) => !singleByteEncoding.test(name) && !multibyteEncoding.test(name));
}

// True if some XML parser may read `payload` as a payment. It reads bytes, so that a malformed message counts
// too, and so does XML in an encoding that can spell a name with other bytes.
export function isPaymentMessage(payload) {
  const bytes = decodeLatin1(payload);
  // This leaves the ASCII characters of UTF-16, and what a parser reads that skips invalid bytes.
  const text = bytes.replace(/[^ -~\t\r\n]/g, "");
  if (bytes.startsWith(ebcdicDeclarationStart) || messagePattern.test(text)) return true;
  if (/[<:]CdtTrfTxInf/.test(text) && /[<:]IntrBkSttlmAmt/.test(text)) return true;
  const isXml = text.trimStart().startsWith("<");
  return isXml && (bytes.includes(ebcdicDeclarationStart) || declaresUnknownEncoding(text));
}

// Returns the declared encoding or "", and the offset after the XML declaration.
function readDeclaration(text) {
  if (!/^<\?xml[ \t\r\n]/.test(text)) return ["", 0];
  const [declaration, ...values] = declarationPattern.exec(text) ?? [];
  const [version, encoding, standalone = "no"] = values.map(normalizeValue);
  if (version !== "1.0" || encoding === "" || !["yes", "no"].includes(standalone))
    throw new Error(encodingError);
  return [encoding ?? "", declaration.length];
}

function decodeBytes(bytes, encoding) {
  try {
    return new TextDecoder(encoding, { fatal: true, ignoreBOM: true }).decode(bytes);
  } catch {
    throw new Error(encodingError);
  }
}

// Returns the characters after the byte order mark and the XML declaration.
export function decodeMessageText(payload) {
  const bytes = decodeLatin1(payload);
  const isBigEndian = /^(\xfe\xff|\0<)/.test(bytes);
  if (isBigEndian || /^(\xff\xfe|<\0)/.test(bytes)) {
    const byteOrder = isBigEndian ? "be" : "le";
    const text = decodeBytes(payload, `utf-16${byteOrder}`).replace(/^\ufeff/, "");
    const [encoding, offset] = readDeclaration(text);
    if (!["", "utf16", `utf16${byteOrder}`].includes(encoding)) throw new Error(encodingError);
    return text.slice(offset);
  }
  const markSize = bytes.startsWith("\xef\xbb\xbf") ? 3 : 0;
  const [encoding, offset] = readDeclaration(bytes.slice(markSize));
  if (["", "utf8"].includes(encoding)) return decodeBytes(payload.subarray(markSize + offset), "utf-8");
  if (markSize > 0 || !singleByteEncoding.test(encoding)) throw new Error(encodingError);
  // Only ASCII is compared, which these encodings share with Latin-1.
  return bytes.slice(offset);
}
