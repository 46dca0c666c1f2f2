package lemark.verifier;

import java.util.Base64;
import java.util.HexFormat;

/** A state of the ledger's Merkle tree. {@code root} is in hexadecimal digits. */
public record Checkpoint(long treeSize, String root, long term, long configurationNumber) {
  /** Returns the text that the replicas sign. */
  String formatText(String origin) {
    String encodedRoot = Base64.getEncoder().encodeToString(HexFormat.of().parseHex(root));
    return origin + "\n" + treeSize + "\n" + encodedRoot + "\nterm " + term + "\nconfig "
        + configurationNumber + "\n";
  }
}
