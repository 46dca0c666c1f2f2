// TOML 1.0, which is the version that replicas read. The library also accepts the additions of TOML 1.1.

import { parse } from "smol-toml";

// In a valid document: a comment, a string of one of the four kinds, a line end or any other visible character.
const tokenPattern = /#[^\n]*|"""(?:\\.|[^\\])*?"{3,5}|'''.*?'{3,5}|"(?:\\.|[^"\\])*"|'[^']*'|[^ \t\r]/gs;

function rejectNewerSyntax(text) {
  const openBrackets = [];
  let previousToken = "";
  for (const [token] of text.matchAll(tokenPattern)) {
    if (openBrackets.at(-1) === "{" && (token === "\n" || (token === "}" && previousToken === ","))) {
      throw new Error("an inline table must be on one line, without a trailing comma");
    }
    if (token.startsWith('"') && /\\[ex]/.test(token.replaceAll("\\\\", ""))) {
      throw new Error("TOML 1.0 has no \\e or \\x escape sequence");
    }
    if (token === "{" || token === "[") openBrackets.push(token);
    if (token === "}" || token === "]") openBrackets.pop();
    previousToken = token;
  }
}

// Integers are BigInts.
export function parseToml(text) {
  if (/\r(?!\n)|^\ufeff/.test(text))
    throw new Error("the file has a stray carriage return or byte order mark");
  const table = parse(text, { integersAsBigInt: true });
  rejectNewerSyntax(text);
  return table;
}
