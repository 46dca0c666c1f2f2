// The binary and text encodings of docs/formats.md. Every parser throws an Error that names the cause.

const textEncoder = new TextEncoder();
const textDecoder = new TextDecoder("utf-8", { ignoreBOM: true });

export const encodeText = (text) => textEncoder.encode(text);
export const decodeText = (bytes) => textDecoder.decode(bytes);
export const toHex = (bytes) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
export const areBytesEqual = (left, right) =>
  left.length === right.length && left.every((byte, index) => byte === right[index]);
export const decodeInteger = (bytes) => bytes.reduceRight((sum, byte) => (sum << 8n) | BigInt(byte), 0n);
export const quoteText = (text) => JSON.stringify(text.slice(0, 80));

export function concatenateBytes(parts) {
  const result = new Uint8Array(parts.reduce((size, part) => size + part.length, 0));
  let offset = 0;
  for (const part of parts) {
    result.set(part, offset);
    offset += part.length;
  }
  return result;
}

function encodeLatin1(text) {
  const bytes = new Uint8Array(text.length);
  for (let index = 0; index < text.length; index++) bytes[index] = text.charCodeAt(index);
  return bytes;
}

export const toBase64 = (bytes) => btoa(Array.from(bytes, (byte) => String.fromCharCode(byte)).join(""));

// Accepts only the canonical encoding and, if `size` is set, only that many bytes.
export function parseBase64(fieldName, text, size) {
  const isCanonical =
    /^[A-Za-z0-9+/]*={0,2}$/.test(text) && text.length % 4 === 0 && btoa(atob(text)) === text;
  if (!isCanonical) throw new Error(`${fieldName} ${quoteText(text)} is not base64`);
  const bytes = encodeLatin1(atob(text));
  if (size !== undefined && bytes.length !== size) {
    throw new Error(`${fieldName} has ${bytes.length} bytes, expected ${size}`);
  }
  return bytes;
}

export function parseDecimal(fieldName, text) {
  if (!/^(0|[1-9][0-9]{0,19})$/.test(text) || BigInt(text) >= 1n << 64n) {
    throw new Error(`${fieldName} ${quoteText(text)} is not a 64-bit number without leading zeros`);
  }
  return BigInt(text);
}

export function stripWhiteSpace(text) {
  const whiteSpace = " \t\r\n\u00a0\ufeff";
  let [begin, end] = [0, text.length];
  while (begin < end && whiteSpace.includes(text[begin])) begin++;
  while (begin < end && whiteSpace.includes(text[end - 1])) end--;
  return text.slice(begin, end);
}

// Removes surrounding white space and carriage returns at line ends, and adds one final newline.
export const normalizeTextFile = (text) => stripWhiteSpace(text).replace(/(?<!\r)\r+\n/g, "\n") + "\n";

export class LineReader {
  #lines;

  constructor(text) {
    if (!text.endsWith("\n")) throw new Error("the last line has no newline");
    this.#lines = text.split("\n").slice(0, -1).reverse();
  }

  hasLines() {
    return this.#lines.length > 0;
  }

  // Returns the next line without its required `prefix`.
  readLine(fieldName, prefix = "") {
    if (!this.hasLines()) throw new Error(`the text ends before its ${fieldName} line`);
    const line = this.#lines.pop();
    if (!line.startsWith(prefix)) {
      throw new Error(`${fieldName} line ${quoteText(line)} does not start with ${quoteText(prefix)}`);
    }
    return line.slice(prefix.length);
  }

  expectLine(fieldName, expected) {
    const line = this.readLine(fieldName);
    if (line !== expected)
      throw new Error(`${fieldName} is ${quoteText(line)}, expected ${quoteText(expected)}`);
  }
}

export class ByteReader {
  #remaining;

  constructor(bytes) {
    this.#remaining = bytes;
  }

  readRaw(size) {
    if (size > this.#remaining.length) {
      throw new Error(`truncated input: expected ${size} bytes, found ${this.#remaining.length}`);
    }
    const bytes = this.#remaining.subarray(0, size);
    this.#remaining = this.#remaining.subarray(size);
    return bytes;
  }

  expectEnd() {
    if (this.#remaining.length > 0) throw new Error(`${this.#remaining.length} trailing bytes`);
  }
}

// A codec has read(reader), which returns a value, and encode(value), which returns its bytes.

function defineInteger(size, convertValue) {
  return {
    read: (reader) => convertValue(decodeInteger(reader.readRaw(size))),
    encode: (value) =>
      Uint8Array.from({ length: size }, (_, index) => Number((BigInt(value) >> BigInt(8 * index)) & 255n)),
  };
}

function definePrefixedBytes(lengthCodec) {
  return {
    read: (reader) => reader.readRaw(lengthCodec.read(reader)),
    encode: (bytes) => concatenateBytes([lengthCodec.encode(bytes.length), bytes]),
  };
}

export const defineFixedBytes = (size) => ({
  read: (reader) => reader.readRaw(size),
  encode: (bytes) => bytes,
});
export const u8 = defineInteger(1, Number);
export const u32 = defineInteger(4, Number);
export const u64 = defineInteger(8, BigInt);
export const i64 = defineInteger(8, (value) => BigInt.asIntN(64, value));
export const boolean = defineInteger(1, (value) => {
  if (value > 1n) throw new Error(`boolean byte is ${value}, expected 0 or 1`);
  return value === 1n;
});
export const digest = defineFixedBytes(32);
export const publicKey = defineFixedBytes(32);
export const signature = defineFixedBytes(64);
export const bytes = definePrefixedBytes(u32);
const shortBytes = definePrefixedBytes(u8);
// Valid strings are ASCII. One character per byte lets any other string encode to its original bytes.
export const string = {
  read: (reader) => String.fromCharCode(...shortBytes.read(reader)),
  encode: (text) => shortBytes.encode(encodeLatin1(text)),
};

export function defineList(element) {
  return {
    read(reader) {
      const values = [];
      for (let count = u32.read(reader); count > 0; count--) values.push(element.read(reader));
      return values;
    },
    encode: (values) => concatenateBytes([u32.encode(values.length), ...values.map(element.encode)]),
  };
}

export function defineRecord(codecsByName) {
  const fields = Object.entries(codecsByName);
  return {
    read: (reader) => Object.fromEntries(fields.map(([name, codec]) => [name, codec.read(reader)])),
    encode: (record) => concatenateBytes(fields.map(([name, codec]) => codec.encode(record[name]))),
  };
}

export function decodeValue(codec, encoded) {
  const reader = new ByteReader(encoded);
  const value = codec.read(reader);
  reader.expectEnd();
  return value;
}
