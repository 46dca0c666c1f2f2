// Parses the subset of XML 1.0 that docs/formats.md allows in a payment message. libxml2, Expat and browsers
// each accept other documents and build other trees, so all three verifiers implement this grammar.

const space = "[ \t\r\n]";
const nameStart = "A-Za-z_\xc0-\xd6\xd8-\xf6\xf8-\u02ff\u0386-\u167f\u3041-\ud7ff";
const plainName = `[${nameStart}][${nameStart}0-9.-]*`;
const qualifiedName = `${plainName}(?::${plainName})?`;
const attribute = `${space}+(${qualifiedName})${space}*=${space}*("[^<"]*"|'[^<']*')`;
const attributePattern = new RegExp(attribute, "g");
const tokenPattern = new RegExp(
  [
    "(?<text>[^<]+)",
    `</(?<endName>${qualifiedName})${space}*>`,
    `<(?<name>${qualifiedName})(?<attributes>(?:${attribute})*)${space}*(?<empty>/?)>`,
    "<!--(?:-?[^-])*-->",
    "<!\\[CDATA\\[(?<cdata>.*?)]]>",
    `<\\?(?<target>${plainName})(?:${space}.*?)??\\?>`,
  ].join("|"),
  "gsy",
);
const invalidCharacterPattern = /[\0-\x08\x0b\x0c\x0e-\x1f\p{Surrogate}\ufffe\uffff]/u;
const referencePattern = /&(?:(lt|gt|amp|quot|apos);|#0*(\d{1,7});|#x0*([\da-fA-F]{1,6});)?/g;
const entities = { lt: "<", gt: ">", amp: "&", quot: '"', apos: "'" };
const namespacePrefix = "xmlns:";

// Unlike `trim`, it keeps what is not white space in XML.
export const stripXmlWhiteSpace = (text) => /[^ \t\r\n](.*[^ \t\r\n])?/s.exec(text)?.[0] ?? "";

function requireWellFormed(condition) {
  if (!condition) throw new Error("it is not one well-formed XML document");
}

function resolveReferences(text) {
  return text.replace(referencePattern, (_, entityName, decimal, hexadecimal = "0") => {
    if (entityName) return entities[entityName];
    const code = decimal ? Number(decimal) : parseInt(hexadecimal, 16);
    requireWellFormed(code <= 0x10ffff && !invalidCharacterPattern.test(String.fromCodePoint(code)));
    return String.fromCodePoint(code);
  });
}

class TreeBuilder {
  elements = [];
  openTags = [];
  // In scope, by namespace prefix.
  declarationCounts = new Map(Object.entries({ xml: 1, xmlns: 1 }));

  addToken({ name, attributes, empty, endName, cdata, target, text = "" }) {
    if (name) {
      this.openElement(name, attributes);
      if (empty) this.closeElement(name);
    } else if (endName) {
      this.closeElement(endName);
    } else if (cdata !== undefined) {
      this.addText(cdata);
    } else if (target) {
      requireWellFormed(target.toLowerCase() !== "xml");
    } else if (stripXmlWhiteSpace(text)) {
      requireWellFormed(!text.includes("]]>"));
      this.addText(resolveReferences(text));
    }
  }

  addText(text) {
    requireWellFormed(this.openTags.length > 0);
    const part = stripXmlWhiteSpace(text);
    if (part) this.openTags.at(-1).element.textParts.push(part);
  }

  countDeclarations({ attributes }, increment) {
    for (const name of attributes.keys()) {
      if (!name.startsWith(namespacePrefix)) continue;
      const prefix = name.slice(namespacePrefix.length);
      this.declarationCounts.set(prefix, (this.declarationCounts.get(prefix) ?? 0) + increment);
    }
  }

  openElement(name, attributeText) {
    requireWellFormed(this.elements.length === 0 || this.openTags.length > 0);
    const element = {
      name: name.split(":").at(-1),
      index: this.elements.length,
      parentIndex: this.openTags.at(-1)?.element.index,
      attributes: new Map(),
      textParts: [],
    };
    for (const [, attributeName, quotedValue] of attributeText.matchAll(attributePattern)) {
      requireWellFormed(!element.attributes.has(attributeName));
      element.attributes.set(attributeName, resolveReferences(quotedValue.slice(1, -1)));
    }
    this.countDeclarations(element, 1);
    for (const usedName of [name, ...element.attributes.keys()])
      requireWellFormed(!usedName.includes(":") || this.declarationCounts.get(usedName.split(":")[0]) > 0);
    this.elements.push(element);
    this.openTags.push({ name, element });
  }

  closeElement(name) {
    requireWellFormed(this.openTags.at(-1)?.name === name);
    const { element } = this.openTags.pop();
    element.endIndex = this.elements.length;
    this.countDeclarations(element, -1);
  }
}

// Returns the elements of `text`, a result of decodeMessageText, in document order. Each has its `name` without
// a prefix, `index`, `parentIndex`, the `endIndex` after its descendants, `attributes` by their prefixed names,
// and `textParts`: the runs of text and CDATA sections that are more than white space, stripped of it.
export function parseMessage(text) {
  requireWellFormed(!invalidCharacterPattern.test(text));
  const builder = new TreeBuilder();
  let offset = 0;
  for (const token of text.matchAll(tokenPattern)) {
    builder.addToken(token.groups);
    offset += token[0].length;
  }
  if (text.startsWith("<!DOCTYPE", offset)) throw new Error("it has a DOCTYPE");
  requireWellFormed(offset === text.length && builder.elements.length > 0 && builder.openTags.length === 0);
  return builder.elements;
}
