// The `shortcut` lines of a proof file, each of which holds a link as its difference from a configuration.

import { configurationCodec } from "./configuration.js";
import { bytes, concatenateBytes, decodeText, decodeValue, toBase64, u32, u64 } from "./encoding.js";
import { defineList, defineRecord } from "./encoding.js";
import { maxReceiptBytes } from "./verifier.js";

const shortcutCodec = defineRecord({
  number: u64,
  baseNumber: u64,
  prefix: bytes,
  parts: defineList(defineRecord({ literal: bytes, offset: u32, size: u32 })),
  suffix: bytes,
});

export async function applyShortcut(verifier, encoded) {
  const { number, baseNumber, prefix, parts, suffix } = decodeValue(shortcutCodec, encoded);
  if (verifier.findConfiguration(number)) return;
  const baseConfiguration = verifier.findConfiguration(baseNumber);
  if (!baseConfiguration) {
    throw new Error(`the shortcut to configuration ${number} needs the unknown configuration ${baseNumber}`);
  }
  const base = configurationCodec.encode(baseConfiguration);
  let contentSize = 0;
  const chunks = parts.flatMap(({ literal, offset, size }) => {
    contentSize += literal.length + size;
    if (offset + size > base.length || contentSize > maxReceiptBytes) {
      throw new Error(
        `a copy of ${size} bytes from offset ${offset} exceeds the base of ${base.length} bytes, ` +
          `or the limit of ${maxReceiptBytes}`,
      );
    }
    return [literal, base.subarray(offset, offset + size)];
  });
  const link = decodeText(prefix) + toBase64(concatenateBytes(chunks)) + decodeText(suffix);
  await verifier.addShortcut(number, link);
}
