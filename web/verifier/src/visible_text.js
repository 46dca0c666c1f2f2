// Shows text from a file so that no character in it is invisible or reorders the others.

import { decodeText, toHex } from "./encoding.js";

const hiddenCharacter = /((?![\t\n]|\r\n)[\p{Cc}\p{Cf}\p{Zl}\p{Zp}\p{Default_Ignorable_Code_Point}])/u;
const strictDecoder = new TextDecoder("utf-8", { fatal: true });

function createMark(text) {
  return Object.assign(document.createElement("mark"), { textContent: `<${text.toUpperCase()}>` });
}

// Appends `text`, with each control or format character as its highlighted code point.
export function appendVisibleText(element, text) {
  for (const [index, part] of text.split(hiddenCharacter).entries()) {
    element.append(index % 2 ? createMark(`U+${part.codePointAt(0).toString(16).padStart(4, "0")}`) : part);
  }
}

// Returns the size of the UTF-8 character at `offset`, or 0 if the byte there starts none.
function getCharacterSize(bytes, offset) {
  const leadingOneCount = Math.clz32(~(bytes[offset] << 24));
  if (leadingOneCount === 0) return 1;
  try {
    strictDecoder.decode(bytes.subarray(offset, offset + leadingOneCount));
    return leadingOneCount;
  } catch {
    return 0;
  }
}

// The same for UTF-8 `bytes`, with each invalid byte as its highlighted value.
export function appendVisibleBytes(element, bytes) {
  let textOffset = 0;
  for (let offset = 0; offset < bytes.length;) {
    const size = getCharacterSize(bytes, offset);
    if (size === 0) {
      appendVisibleText(element, decodeText(bytes.subarray(textOffset, offset)));
      element.append(createMark(`byte ${toHex([bytes[offset]])}`));
      textOffset = offset + 1;
    }
    offset += Math.max(size, 1);
  }
  appendVisibleText(element, decodeText(bytes.subarray(textOffset)));
}
