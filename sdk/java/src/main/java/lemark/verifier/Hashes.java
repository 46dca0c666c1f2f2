package lemark.verifier;

import static lemark.verifier.VerificationException.requireCondition;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;

/** SHA-256, and the inclusion proofs of RFC 6962. */
final class Hashes {
  static final int DIGEST_SIZE = 32;
  private static final byte[] LEAF_PREFIX = {0};
  private static final byte[] NODE_PREFIX = {1};

  private Hashes() {}

  static byte[] computeSha256(byte[]... parts) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      for (byte[] part : parts) {
        digest.update(part);
      }
      return digest.digest();
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("the Java runtime lacks SHA-256", exception);
    }
  }

  static String computeSha256Hex(byte[] data) {
    return HexFormat.of().formatHex(computeSha256(data));
  }

  /** Returns the root, in hexadecimal digits, to which {@code proof} leads from {@code leaf}. */
  static String computeRoot(byte[] leaf, long index, long treeSize, List<byte[]> proof) {
    requireCondition(index < treeSize, "index %d is outside the tree of size %d", index, treeSize);
    // Below the node at which the paths of the leaf and of the last leaf meet, every level has a sibling.
    // Above it, only the levels at which the path is a right child have one.
    int lowerCount = Long.SIZE - Long.numberOfLeadingZeros(index ^ (treeSize - 1));
    int expectedCount = lowerCount + Long.bitCount(index >>> lowerCount);
    requireCondition(
        proof.size() == expectedCount, "the proof has %d hashes, expected %d", proof.size(), expectedCount);
    byte[] hash = computeSha256(LEAF_PREFIX, leaf);
    for (int level = 0; level < proof.size(); level++) {
      boolean isLeftChild = level < lowerCount && (index >>> level & 1) == 0;
      byte[] sibling = proof.get(level);
      hash =
          isLeftChild ? computeSha256(NODE_PREFIX, hash, sibling) : computeSha256(NODE_PREFIX, sibling, hash);
    }
    return HexFormat.of().formatHex(hash);
  }
}
