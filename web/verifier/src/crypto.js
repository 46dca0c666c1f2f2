// SHA-256, Ed25519 and RFC 6962 proofs, on the browser's Web Crypto API.

import { areBytesEqual, concatenateBytes, decodeInteger } from "./encoding.js";

const fieldPrime = 2n ** 255n - 19n;
const groupOrder = 2n ** 252n + 27742317777372353535851937790883648493n;
const order8Y = 0x05fc536d880238b13933c6d305acdfd5f098eff289f4c345b027b2c28f95e826n;
// The y coordinates of the eight points whose order divides 8.
const smallOrderY = [0n, 1n, fieldPrime - 1n, order8Y, fieldPrime - order8Y];

export async function computeSha256(...parts) {
  return new Uint8Array(await crypto.subtle.digest("SHA-256", concatenateBytes(parts)));
}

export const hashLeaf = (leaf) => computeSha256([0], leaf);
export const hashNode = (left, right) => computeSha256([1], left, right);

// True if the encoding is not canonical or the point has small order.
function isPointWeak(encoded) {
  const y = BigInt.asUintN(255, decodeInteger(encoded));
  return y >= fieldPrime || smallOrderY.includes(y);
}

// Web Crypto checks the equation, but browsers differ on weak points.
export async function isSignatureValid(publicKey, message, signature) {
  if (signature.length !== 64 || decodeInteger(signature.subarray(32)) >= groupOrder) return false;
  if (isPointWeak(publicKey) || isPointWeak(signature.subarray(0, 32))) return false;
  const key = await crypto.subtle.importKey("raw", publicKey, "Ed25519", false, ["verify"]);
  return crypto.subtle.verify("Ed25519", key, signature, message);
}

// Returns the largest power of two below `size`, a BigInt above 1.
const getLeftSubtreeSize = (size) => 1n << BigInt((size - 1n).toString(2).length - 1);

// Returns the root that `proof` gives for the leaf at `index`. `index` and `treeSize` are BigInts.
export async function computeRootFromInclusion(leafHash, index, treeSize, proof) {
  if (index >= treeSize) throw new Error(`index ${index} is outside the tree of size ${treeSize}`);
  const isLeftChild = [];
  for (let offset = index, size = treeSize; size > 1n;) {
    const leftSize = getLeftSubtreeSize(size);
    isLeftChild.unshift(offset < leftSize);
    [offset, size] = offset < leftSize ? [offset, leftSize] : [offset - leftSize, size - leftSize];
  }
  if (proof.length !== isLeftChild.length) {
    throw new Error(`the inclusion proof has ${proof.length} hashes, expected ${isLeftChild.length}`);
  }
  let node = leafHash;
  for (const [level, sibling] of proof.entries()) {
    node = await (isLeftChild[level] ? hashNode(node, sibling) : hashNode(sibling, node));
  }
  return node;
}

// The sizes are BigInts, with 1 <= oldSize <= newSize.
export async function isConsistencyProofValid(oldSize, oldRoot, newSize, newRoot, proof) {
  const unusedHashes = [...proof];
  const takeHash = () => {
    if (unusedHashes.length === 0) throw new Error("the consistency proof has too few hashes");
    return unusedHashes.pop();
  };
  // Returns the roots of the first `prefixSize` leaves of a subtree, and of all its leaves.
  async function computeRoots(prefixSize, size, isLeftmost) {
    if (prefixSize === size) return Array(2).fill(isLeftmost ? oldRoot : takeHash());
    const leftSize = getLeftSubtreeSize(size);
    const sibling = takeHash();
    if (prefixSize <= leftSize) {
      const [prefixRoot, leftRoot] = await computeRoots(prefixSize, leftSize, isLeftmost);
      return [prefixRoot, await hashNode(leftRoot, sibling)];
    }
    const rightRoots = await computeRoots(prefixSize - leftSize, size - leftSize, false);
    return Promise.all(rightRoots.map((root) => hashNode(sibling, root)));
  }
  const roots = await computeRoots(oldSize, newSize, true);
  return unusedHashes.length === 0 && areBytesEqual(roots[0], oldRoot) && areBytesEqual(roots[1], newRoot);
}

// Returns the root that `proof` gives for consecutive leaves. `firstIndex` and `treeSize` are BigInts.
export async function computeRootFromRange(leafHashes, firstIndex, treeSize, proof) {
  const endIndex = firstIndex + BigInt(leafHashes.length);
  if (leafHashes.length === 0 || endIndex > treeSize) {
    throw new Error(`${leafHashes.length} leaves from index ${firstIndex} are outside tree size ${treeSize}`);
  }
  let usedHashCount = 0;
  async function computeSubtreeRoot(begin, end) {
    if (end <= firstIndex || begin >= endIndex) return proof[usedHashCount++] ?? [];
    if (end - begin === 1n) return leafHashes[Number(begin - firstIndex)];
    const middle = begin + getLeftSubtreeSize(end - begin);
    return hashNode(await computeSubtreeRoot(begin, middle), await computeSubtreeRoot(middle, end));
  }
  const root = await computeSubtreeRoot(0n, treeSize);
  if (usedHashCount !== proof.length) {
    throw new Error(`the range proof has ${proof.length} hashes, expected ${usedHashCount}`);
  }
  return root;
}
