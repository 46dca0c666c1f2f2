// Offline verification of receipts against genesis.toml and the configuration history.

import {
  checkpointCodec,
  computeKeyId,
  configurationCodec,
  proposalCodec,
  verifyProposal,
} from "./configuration.js";
import { computeRootFromInclusion, hashLeaf, isSignatureValid } from "./crypto.js";
import {
  LineReader,
  areBytesEqual,
  encodeText,
  normalizeTextFile,
  parseBase64,
  parseDecimal,
  quoteText,
  stripWhiteSpace,
  toHex,
} from "./encoding.js";
import { parseLeaf } from "./leaf.js";

export const receiptHeader = "c2sp.org/tlog-proof@v1";
export const historyHeader = "lemark/history/v1";
export const recoveryHeader = "lemark/recovery/v1";
const linkStart = /(?<=\n)(?=(?:c2sp\.org\/tlog-proof@v1|lemark\/recovery\/v1)\n)/;
export const maxReceiptBytes = 16 << 20;
const queueRulesVersion = 2;
const maxClockSkewMicroseconds = 5_000_000n; // By which created_at can be ahead of the ledger time.
const keyIdSize = 4;
const maxSignatureLineCount = 100;

export const areCheckpointsEqual = (left, right) =>
  areBytesEqual(checkpointCodec.encode(left), checkpointCodec.encode(right));

function requireOrigin(noteOrigin, { origin }) {
  if (noteOrigin !== origin) {
    throw new Error(
      `it is from another ledger: its origin is ${quoteText(noteOrigin)}, expected ${quoteText(origin)}`,
    );
  }
}

const areProposalsEqual = (left, right) =>
  areBytesEqual(proposalCodec.encode(left), proposalCodec.encode(right));

// Reads a note up to its signature lines. Returns the origin, the checkpoint and the signed text.
function readCheckpoint(reader) {
  const origin = reader.readLine("origin");
  const treeSize = parseDecimal("tree size", reader.readLine("tree size"));
  const rootText = reader.readLine("root");
  const term = parseDecimal("term", reader.readLine("term", "term "));
  const configurationNumber = parseDecimal("config", reader.readLine("config", "config "));
  reader.expectLine("separator", "");
  if (treeSize === 0n) throw new Error("tree size is 0");
  return {
    origin,
    checkpoint: { term, index: treeSize - 1n, root: parseBase64("root", rootText, 32), configurationNumber },
    signedText: `${origin}\n${treeSize}\n${rootText}\nterm ${term}\nconfig ${configurationNumber}\n`,
  };
}

// Verifies the remaining lines of a note, and returns the replicas that signed it.
// Ignores unknown keys.
async function verifySignatureLines(configuration, signedText, reader) {
  const keyIds = await Promise.all(configuration.replicas.map(computeKeyId));
  const signers = new Set();
  for (let lineCount = 1; reader.hasLines(); lineCount++) {
    if (lineCount > maxSignatureLineCount)
      throw new Error(`the note has more than ${maxSignatureLineCount} signature lines`);
    const [keyName, ...rest] = reader.readLine("signature", "\u2014 ").split(" ");
    const data = parseBase64("signature", rest.join(" "));
    if (data.length < keyIdSize) throw new Error(`the signature line of ${quoteText(keyName)} has no key ID`);
    const replica = configuration.replicas.find(
      (candidate, index) =>
        candidate.keyName === keyName && areBytesEqual(keyIds[index], data.subarray(0, keyIdSize)),
    );
    if (!replica) continue;
    if (!(await isSignatureValid(replica.publicKey, encodeText(signedText), data.subarray(keyIdSize)))) {
      throw new Error(`the signature of r${replica.id} does not verify`);
    }
    signers.add(replica);
  }
  return signers;
}

// Trusts a genesis configuration, and the later ones that verified links lead to.
export class Verifier {
  #proposals;

  constructor(genesis) {
    this.#proposals = [{ configuration: genesis, resumeCheckpoint: null }];
  }

  getLatestConfiguration() {
    return this.#proposals.at(-1).configuration;
  }

  getConfigurations() {
    return this.#proposals.map(({ configuration }) => configuration);
  }

  #countThrough(number) {
    return this.#proposals.findLastIndex(({ configuration }) => configuration.number <= number) + 1;
  }

  findConfiguration(number) {
    const { configuration } = this.#proposals[this.#countThrough(number) - 1];
    return configuration.number === number ? configuration : null;
  }

  // Returns the one under which the entry of `receipt` has executed, or null if the history may omit it.
  findEntryConfiguration(receipt) {
    const { configuration } = this.#proposals.findLast(
      ({ resumeCheckpoint, entryIndex }) =>
        (resumeCheckpoint?.index ?? entryIndex ?? 0n) < receipt.leaf.index,
    );
    const isExact =
      configuration.number >= receipt.configuration.number ||
      this.findConfiguration(configuration.number + 1n);
    return isExact ? configuration : null;
  }

  // Returns those before `executing` under which a queued payment can have opened, with null for an omitted one.
  listOpeningConfigurations(executing, createdAt) {
    return this.#proposals
      .slice(1, this.#countThrough(executing.number))
      .filter(({ configuration }) => configuration.rulesVersion >= queueRulesVersion)
      .filter(({ entryTime }) => entryTime === undefined || entryTime >= createdAt - maxClockSkewMicroseconds)
      .map(({ configuration }) => this.findConfiguration(configuration.number - 1n))
      .filter((opening) => !opening || opening.rulesVersion >= queueRulesVersion);
  }

  isCreatedByRecovery(number) {
    const { configuration, resumeCheckpoint } = this.#proposals[this.#countThrough(number) - 1];
    return configuration.number === number && resumeCheckpoint !== null;
  }

  #findRecoveryThrough(number) {
    return this.#proposals
      .slice(0, this.#countThrough(number))
      .findLast(({ resumeCheckpoint }) => resumeCheckpoint !== null);
  }

  // Returns a verifier whose further links do not affect this one.
  copyHistory() {
    const verifier = new Verifier(this.#proposals[0].configuration);
    verifier.#proposals = [...this.#proposals];
    return verifier;
  }

  // True if this history has every link of `other`, except for changes that one of its own recoveries lost.
  // Neither history may have shortcuts.
  supersedes(other) {
    const number = other.#proposals.findIndex(
      (proposal, index) =>
        index > 0 &&
        (index >= this.#proposals.length || !areProposalsEqual(proposal, this.#proposals[index])),
    );
    return (
      number < 0 ||
      (this.isCreatedByRecovery(BigInt(number)) &&
        other.#proposals.slice(number).every(({ resumeCheckpoint }) => resumeCheckpoint === null))
    );
  }

  isDrill() {
    return this.getLatestConfiguration().origin !== this.#proposals[0].configuration.origin;
  }

  // Returns the index of the last entry that a drill shares with production. Requires isDrill().
  getLastProductionIndex() {
    const { origin } = this.#proposals[0].configuration;
    return this.#proposals.find(({ configuration }) => configuration.origin !== origin).resumeCheckpoint
      .index;
  }

  // Returns the proposals of the recoveries that `known` lacks.
  listUnknownRecoveries(known) {
    const [recoveries, knownRecoveries] = [this, known].map((verifier) =>
      verifier.#proposals.filter(({ resumeCheckpoint }) => resumeCheckpoint !== null),
    );
    return recoveries.filter(
      (recovery) => !knownRecoveries.some((other) => areProposalsEqual(recovery, other)),
    );
  }

  // True if a link that `known` lacks reaches its threshold only with keys that `known` has revoked.
  #dependsOnRevokedGovernors(known) {
    const listKeys = ({ governors }) => governors.map(({ publicKey }) => toHex(publicKey));
    const latest = known.getLatestConfiguration();
    const revokedKeys = new Set(known.getConfigurations().flatMap(listKeys));
    for (const key of listKeys(latest)) revokedKeys.delete(key);
    const recoveries = this.listUnknownRecoveries(known);
    return this.#proposals.slice(1).some((proposal) => {
      const { configuration, signerKeys, requiredSignerCount } = proposal;
      if (signerKeys.filter((key) => !revokedKeys.has(toHex(key))).length >= requiredSignerCount)
        return false;
      const existing = known.findConfiguration(configuration.number);
      const isNew = existing
        ? !areBytesEqual(configurationCodec.encode(existing), configurationCodec.encode(configuration))
        : configuration.number > latest.number;
      return isNew || recoveries.includes(proposal);
    });
  }

  // Returns this verifier, or if `proved` has a later epoch, that with the configurations of both.
  selectLaterEpoch(proved) {
    const [ownTail, provedTail] = [this.listUnknownRecoveries(proved), proved.listUnknownRecoveries(this)];
    const getFirstTerm = (tail) => tail.at(-1).recovery.firstTerm ?? 0n;
    if (
      provedTail.length === 0 ||
      proved.getLatestConfiguration().origin !== this.getLatestConfiguration().origin ||
      (ownTail.length > 0 && getFirstTerm(provedTail) <= getFirstTerm(ownTail)) ||
      proved.#dependsOnRevokedGovernors(this)
    )
      return this;
    const merged = proved.copyHistory();
    for (const proposal of this.#proposals) {
      const { number } = proposal.configuration;
      if (proposal === ownTail[0] || number >= provedTail[0].configuration.number) break;
      if (!merged.findConfiguration(number))
        merged.#proposals.splice(merged.#countThrough(number), 0, proposal);
    }
    return merged;
  }

  // Returns the ledger time of `leaf`, or the lowest time to which a later entry has reset ledger time.
  getCorrectedTime(leaf) {
    return this.#proposals
      .filter(({ recovery, entryIndex }) => recovery?.resetTime !== undefined && entryIndex > leaf.index)
      .reduce(
        (time, { recovery }) => (recovery.resetTime < time ? recovery.resetTime : time),
        leaf.ledgerTime,
      );
  }

  // Requires that no link has been added yet.
  async addHistory(text) {
    const history = normalizeTextFile(text);
    new LineReader(history).expectLine("history header", historyHeader);
    for (const link of history.slice(historyHeader.length).split(linkStart).filter(stripWhiteSpace)) {
      try {
        await this.addLink(link);
      } catch (error) {
        throw new Error(`history link to configuration ${this.#proposals.length}: ${error.message}`);
      }
    }
  }

  async addLink(text) {
    this.#insertProposal(await this.#verifyLink(text, true));
  }

  #insertProposal(proposal) {
    if (proposal.recovery.isDrill && !this.#proposals[0].configuration.expectsDrill)
      throw new Error("it is from a recovery DRILL, which needs that drill's genesis and history files");
    this.#proposals.splice(this.#countThrough(proposal.configuration.number), 0, proposal);
  }

  // Verifies the link to the unknown configuration `number` with the nearest earlier one's signers.
  async addShortcut(number, link) {
    const base = this.#proposals[this.#countThrough(number) - 1].configuration;
    const isBaseExact = base.number + 1n === number;
    // Without members, no freeze verifies.
    const verifier = new Verifier(isBaseExact ? base : { ...base, number: number - 1n, members: [] });
    this.#insertProposal(await verifier.#verifyLink(link, isBaseExact));
  }

  async #verifyLink(text, isBaseExact) {
    const link = normalizeTextFile(text);
    const base = this.getLatestConfiguration();
    const isRecovery = link.startsWith(`${recoveryHeader}\n`);
    let signedProposal, entryIndex, entryTime;
    if (isRecovery) {
      signedProposal = parseBase64("recovery link", link.slice(recoveryHeader.length + 1, -1));
    } else {
      const { leaf, configuration } = await this.verifyReceipt(link);
      if (leaf.kind !== "governance" || configuration !== base) {
        throw new Error(`the link is not a governance entry of configuration ${base.number}`);
      }
      [signedProposal, entryIndex, entryTime] = [leaf.body, leaf.index, leaf.ledgerTime];
    }
    const proposal = await verifyProposal(this.getConfigurations(), signedProposal, isBaseExact);
    if (isRecovery !== (proposal.resumeCheckpoint !== null)) {
      throw new Error("a link has a resume checkpoint exactly if it is a recovery link");
    }
    return { ...proposal, entryIndex, entryTime };
  }

  // Returns the configuration that `checkpoint` names, unless a recovery has revoked the checkpoint.
  #getSigningConfiguration(checkpoint) {
    const number = checkpoint.configurationNumber;
    const signingConfiguration = this.findConfiguration(number);
    if (!signingConfiguration) {
      const latestNumber = this.getLatestConfiguration().number;
      const relation = number > latestNumber ? "ends at" : "omits it before";
      throw new Error(
        `the checkpoint names configuration ${number}, but the history ${relation} ${latestNumber}; ` +
          "add the file that `lemark history export` writes" +
          (this.#findRecoveryThrough(number)
            ? ", unless a disaster recovery has discarded that configuration"
            : ""),
      );
    }
    for (const { configuration, resumeCheckpoint } of this.#proposals.slice(this.#countThrough(number))) {
      if (resumeCheckpoint === null) continue;
      if (checkpoint.index < resumeCheckpoint.index && checkpoint.term <= resumeCheckpoint.term) continue;
      if (!areCheckpointsEqual(checkpoint, resumeCheckpoint)) {
        if (configuration.origin !== signingConfiguration.origin)
          throw new Error("the checkpoint is not part of this drill; use production's files");
        throw new Error(`the recovery to configuration ${configuration.number} revoked this checkpoint`);
      }
    }
    return signingConfiguration;
  }

  // Verifies the signed note that is the rest of `reader`.
  async readCertificate(reader) {
    const { origin, checkpoint, signedText } = readCheckpoint(reader);
    // A drill keeps the earlier checkpoints of production.
    if (origin !== this.#proposals[0].configuration.origin)
      requireOrigin(origin, this.getLatestConfiguration());
    const configuration = this.#getSigningConfiguration(checkpoint);
    requireOrigin(origin, configuration);
    const signers = await verifySignatureLines(configuration, signedText, reader);
    const recovery = signers.size === 0 && this.#findRecoveryThrough(configuration.number);
    if (recovery) {
      throw new Error(
        `no replica of configuration ${configuration.number} has signed it; it may be from entries that ` +
          `the disaster recovery to configuration ${recovery.configuration.number} discarded`,
      );
    }
    const voters = configuration.replicas.filter((replica) => replica.isVoter);
    const signerCount = voters.filter((replica) => signers.has(replica)).length;
    if (2 * signerCount <= voters.length) {
      throw new Error(
        `the certificate has co-signatures from ${signerCount} of ${voters.length} voters, ` +
          `a majority is ${Math.floor(voters.length / 2) + 1}` +
          (signers.size === 0 ? "; it may be from another ledger with the same origin" : ""),
      );
    }
    return { checkpoint, configuration, signers };
  }

  // Returns the leaf with its certificate, or throws an Error that says what is wrong.
  async verifyReceipt(text) {
    if (encodeText(text).length > maxReceiptBytes) throw new Error(`it exceeds ${maxReceiptBytes} bytes`);
    const reader = new LineReader(normalizeTextFile(text));
    reader.expectLine("receipt header", receiptHeader);
    const leafBytes = parseBase64("extra", reader.readLine("extra", "extra "));
    const index = parseDecimal("index", reader.readLine("index", "index "));
    const proof = [];
    for (let line; (line = reader.readLine("proof")) !== "";) proof.push(parseBase64("proof hash", line, 32));
    const certificate = await this.readCertificate(reader);
    const { checkpoint } = certificate;
    const root = await computeRootFromInclusion(
      await hashLeaf(leafBytes),
      index,
      checkpoint.index + 1n,
      proof,
    );
    if (!areBytesEqual(root, checkpoint.root)) {
      throw new Error(
        "the entry is not in the signed ledger, so it or its proof has been altered: " +
          `the inclusion proof gives the root ${toHex(root)}, expected ${toHex(checkpoint.root)}`,
      );
    }
    const leaf = parseLeaf(leafBytes);
    if (leaf.index !== index || leaf.term > checkpoint.term) {
      throw new Error(
        `the leaf has the ID ${leaf.term}.${leaf.index}, but is at index ${index} under a checkpoint of term ${checkpoint.term}`,
      );
    }
    return { leaf, ...certificate };
  }
}
