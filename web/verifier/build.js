// Bundles src/ and its dependencies into a single HTML file. Usage: node build.js OUTPUT_PATH
import { createHash } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";

import { buildSync } from "esbuild";

function bundleFile(path) {
  const options = { entryPoints: [path], bundle: true, minify: true, write: false, legalComments: "eof" };
  return buildSync(options).outputFiles[0].text;
}

function formatSourceHash(text) {
  return `'sha256-${createHash("sha256").update(text).digest("base64")}'`;
}

const script = bundleFile("src/page.js");
const style = bundleFile("src/page.css");
// The policy blocks every network request, and every script except the bundle.
const policy = `default-src 'none'; script-src ${formatSourceHash(script)}; style-src ${formatSourceHash(style)}`;
const page = readFileSync("src/page.html", "utf8")
  .replace(/^\s+/gm, "")
  .replaceAll("\n", " ")
  .replace("<!-- policy -->", `<meta http-equiv="Content-Security-Policy" content="${policy}">`)
  .replace("<!-- style -->", () => `<style>${style}</style>`)
  .replace("<!-- script -->", () => `<script>${script}</script>`);
writeFileSync(process.argv[2], `${page}\n<!-- Generated from web/verifier by "npm run build". -->\n`);
