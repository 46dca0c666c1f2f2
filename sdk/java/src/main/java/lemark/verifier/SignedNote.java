package lemark.verifier;

import static java.nio.charset.StandardCharsets.UTF_8;
import static lemark.verifier.VerificationException.requireCondition;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import lemark.verifier.Configuration.Replica;

/** A C2SP signed note, whose signatures are not yet verified. */
record SignedNote(String origin, Checkpoint checkpoint, List<SignatureLine> lines) {
  private static final int MAX_LINE_COUNT = 100;
  private static final int KEY_ID_SIZE = 4;

  record SignatureLine(String keyName, String keyId, byte[] signature) {}

  /** Reads all remaining lines. */
  static SignedNote readNote(LineReader reader) {
    String origin = reader.readLine("origin", "");
    long treeSize = reader.readDecimal("tree size", "");
    byte[] root = LineReader.parseBase64("root", reader.readLine("root", ""), Hashes.DIGEST_SIZE);
    Checkpoint checkpoint = new Checkpoint(treeSize, HexFormat.of().formatHex(root),
        reader.readDecimal("term", "term "), reader.readDecimal("config", "config "));
    reader.expectLine("separator", "");
    List<SignatureLine> lines = new ArrayList<>();
    while (reader.hasLines()) {
      requireCondition(
          lines.size() < MAX_LINE_COUNT, "the note has more than %d signature lines", MAX_LINE_COUNT);
      String[] parts = reader.readLine("signature", "\u2014 ").split(" ", 2);
      byte[] data = LineReader.parseBase64("signature", parts.length == 2 ? parts[1] : "");
      requireCondition(data.length >= KEY_ID_SIZE, "a signature line has no key ID");
      lines.add(new SignatureLine(parts[0], HexFormat.of().formatHex(data, 0, KEY_ID_SIZE),
          Arrays.copyOfRange(data, KEY_ID_SIZE, data.length)));
    }
    return new SignedNote(origin, checkpoint, lines);
  }

  /** Requires valid signatures of a majority of the voters, and no invalid one of any replica. */
  void verifySignatures(Configuration configuration) {
    byte[] message = checkpoint.formatText(origin).getBytes(UTF_8);
    Set<Replica> signers = new HashSet<>();
    for (SignatureLine line : lines) {
      for (Replica replica : configuration.replicas()) {
        if (replica.keyName().equals(line.keyName()) && replica.computeKeyId().equals(line.keyId())) {
          requireCondition(Signatures.isSignatureValid(replica.publicKey(), message, line.signature()),
              "the signature of %s does not verify", replica.getName());
          signers.add(replica);
        }
      }
    }
    long signerCount = signers.stream().filter(Replica::isVoter).count();
    long voterCount = configuration.replicas().stream().filter(Replica::isVoter).count();
    requireCondition(2 * signerCount > voterCount,
        "the checkpoint has signatures of %d of the %d voters of configuration %d, and needs a majority",
        signerCount, voterCount, configuration.number());
  }
}
