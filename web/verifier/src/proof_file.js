// The line format that evidence files and statements share.

import { decodeText, parseBase64, quoteText, stripWhiteSpace } from "./encoding.js";
import { applyShortcut } from "./shortcut.js";
import { Verifier, recoveryHeader } from "./verifier.js";

const linkPrefix = "link ";
const shortcutPrefix = "shortcut ";

// Returns the first line that is not blank, which names the format of a file.
export const getHeaderLine = (text) => stripWhiteSpace(stripWhiteSpace(text).split("\n", 1)[0]);

// Reads the lines of the form "name base64" after the header, and adds each new link that it passes to `verifier`.
export class ProofFileReader {
  #verifier;
  #reversedLines;
  #linkCount = 0n;
  #hasDiscardedLinks = false;
  #usesShortcuts;

  constructor(verifier, text) {
    this.#verifier = verifier;
    this.#usesShortcuts = getHeaderLine(text).endsWith("/v2");
    this.#reversedLines = text.split("\n").map(stripWhiteSpace).filter(Boolean).slice(1).reverse();
  }

  async #applyLink(encoded) {
    if (++this.#linkCount > this.#verifier.getLatestConfiguration().number) {
      await this.#verifier.addLink(decodeText(parseBase64("link", encoded)));
    } else if (!this.#verifier.findConfiguration(this.#linkCount)) {
      await this.#verifier.addShortcut(this.#linkCount, decodeText(parseBase64("link", encoded)));
    } else if (this.#verifier.isCreatedByRecovery(this.#linkCount)) {
      this.#hasDiscardedLinks = !decodeText(parseBase64("link", encoded)).startsWith(recoveryHeader);
    }
  }

  async #peekLine() {
    while (this.#usesShortcuts && this.#reversedLines.at(-1)?.startsWith(shortcutPrefix)) {
      const encoded = this.#reversedLines.pop().slice(shortcutPrefix.length);
      await applyShortcut(this.#verifier, parseBase64("shortcut", encoded));
    }
    while (!this.#usesShortcuts && this.#reversedLines.at(-1)?.startsWith(linkPrefix)) {
      const encoded = this.#reversedLines.pop().slice(linkPrefix.length);
      if (!this.#hasDiscardedLinks) await this.#applyLink(encoded);
    }
    return this.#reversedLines.at(-1) ?? "";
  }

  // Returns null if the next line has another name.
  async readOptionalValue(name) {
    if (!(await this.#peekLine()).startsWith(`${name} `)) return null;
    return parseBase64(name, this.#reversedLines.pop().slice(name.length + 1));
  }

  async readValue(name) {
    const value = await this.readOptionalValue(name);
    if (!value) throw new Error(`expected a line named ${name}, found ${quoteText(await this.#peekLine())}`);
    return value;
  }

  async skipValues() {
    while (await this.#peekLine()) this.#reversedLines.pop();
  }

  async expectEnd() {
    const line = await this.#peekLine();
    if (line) throw new Error(`unexpected line ${quoteText(line)}`);
  }
}

// Returns the verifier of a later epoch that an evidence file or a statement proves, or else `verifier`.
export async function applyProvedRecoveries(verifier, text) {
  // `verifier` may have other configurations with the same numbers, which the recovery has discarded.
  const proved = new Verifier(verifier.getConfigurations()[0]);
  // The file's own verdict reports an invalid link. Those before it count.
  await new ProofFileReader(proved, text).skipValues().catch(() => {});
  return verifier.selectLaterEpoch(proved);
}
