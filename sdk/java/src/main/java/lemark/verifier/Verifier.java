package lemark.verifier;

import static java.nio.charset.StandardCharsets.UTF_8;
import static lemark.verifier.VerificationException.quoteText;
import static lemark.verifier.VerificationException.requireCondition;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Trusts genesis.toml, and the later configurations that verified links lead to. It is immutable and
 * thread-safe. Its methods throw a {@link VerificationException} that says what is wrong with their input.
 */
public final class Verifier {
  private static final String HISTORY_HEADER = "lemark/history/v1";
  private static final String RECEIPT_HEADER = "c2sp.org/tlog-proof@v1";
  private static final String RECOVERY_HEADER = "lemark/recovery/v1";
  private static final int MAX_GENESIS_BYTES = 4 << 20;
  private static final int MAX_RECEIPT_BYTES = 16 << 20;
  private static final int MAX_HISTORY_BYTES = 512 << 20;
  private static final int MAX_PROOF_HASH_COUNT = 64;

  private record Certificate(String noteText, Checkpoint checkpoint, Configuration configuration) {}

  private final Genesis genesis;
  private final List<Proposal> proposals = new ArrayList<>(); // Indexed by the configuration number.
  private final CursorCodec cursorCodec;
  // Consecutive receipts share a note, and its signatures cost far more than the rest of a receipt.
  private volatile Certificate lastCertificate;

  private Verifier(Genesis genesis, String historyText) {
    this.genesis = genesis;
    proposals.add(new Proposal(genesis.configuration(), null));
    for (String link : splitHistory(historyText)) {
      try {
        proposals.add(verifyLink(link));
      } catch (VerificationException exception) {
        throw new VerificationException(
            "the link to configuration " + proposals.size() + " is invalid: " + exception.getMessage());
      }
      lastCertificate = null; // A recovery can revoke it.
    }
    // Otherwise a program that is configured for a drill would accept the receipts of production.
    requireCondition(isDrill() || !genesis.expectsDrill(),
        "the genesis file has drill = true, but the history has no drill");
    cursorCodec = new CursorCodec(proposals);
  }

  /** Loads the genesis file, and history.txt beside it unless that is known not to exist. */
  public static Verifier loadFiles(Path genesisPath) throws IOException {
    Path historyPath = genesisPath.resolveSibling("history.txt");
    return Files.notExists(historyPath) ? parseFiles(readFile(genesisPath, MAX_GENESIS_BYTES), HISTORY_HEADER)
                                        : loadFiles(genesisPath, historyPath);
  }

  /** {@code historyPath} is a file that {@code lemark history export} has written. */
  public static Verifier loadFiles(Path genesisPath, Path historyPath) throws IOException {
    return parseFiles(readFile(genesisPath, MAX_GENESIS_BYTES), readFile(historyPath, MAX_HISTORY_BYTES));
  }

  /** Like {@link #loadFiles(Path, Path)}, for the content of both files. */
  public static Verifier parseFiles(String genesisText, String historyText) {
    Genesis genesis;
    try {
      genesis = Genesis.parseGenesis(genesisText);
    } catch (VerificationException exception) {
      throw new VerificationException("the genesis file is invalid: " + exception.getMessage());
    }
    return new Verifier(genesis, historyText);
  }

  /**
   * Returns a verifier with the longer one of this history and {@code historyText}. Throws if they conflict,
   * since governor keys that this history has revoked could have signed the other.
   */
  public Verifier extendHistory(String historyText) {
    Verifier other = new Verifier(genesis, historyText);
    for (int number = 1; number < Math.min(proposals.size(), other.proposals.size()); number++) {
      requireCondition(proposals.get(number).equals(other.proposals.get(number)),
          "the histories conflict at configuration %d; after a disaster recovery, load the history file that the governors have published",
          number);
    }
    return other.proposals.size() > proposals.size() ? other : this;
  }

  /** Returns the latest known configuration. */
  public Configuration getConfiguration() {
    return proposals.get(proposals.size() - 1).configuration();
  }

  /** Whether the history is that of a recovery drill, whose transfers move no real money. */
  public boolean isDrill() {
    return !getConfiguration().origin().equals(genesis.configuration().origin());
  }

  public CursorCodec getCursorCodec() {
    return cursorCodec;
  }

  public Receipt verifyReceiptFile(Path path) throws IOException {
    return verifyReceipt(readFile(path, MAX_RECEIPT_BYTES));
  }

  /** Verifies a tlog-proof file. Throws a {@link RevokedReceiptException} if a recovery has discarded it. */
  public Receipt verifyReceipt(String text) {
    requireCondition(text.length() <= MAX_RECEIPT_BYTES, "the receipt exceeds %d bytes", MAX_RECEIPT_BYTES);
    LineReader reader = new LineReader(text);
    reader.expectLine("receipt header", RECEIPT_HEADER);
    byte[] encodedLeaf = LineReader.parseBase64("extra", reader.readLine("extra", "extra "));
    long index = reader.readDecimal("index", "index ");
    List<byte[]> proof = new ArrayList<>();
    for (String line = reader.readLine("proof", ""); !line.isEmpty(); line = reader.readLine("proof", "")) {
      requireCondition(
          proof.size() < MAX_PROOF_HASH_COUNT, "the proof has more than %d hashes", MAX_PROOF_HASH_COUNT);
      proof.add(LineReader.parseBase64("proof hash", line, Hashes.DIGEST_SIZE));
    }
    Certificate certificate = verifyCertificate(reader);
    Checkpoint checkpoint = certificate.checkpoint();
    requireCondition(
        Hashes.computeRoot(encodedLeaf, index, checkpoint.treeSize(), proof).equals(checkpoint.root()),
        "the inclusion proof does not lead to the checkpoint's root");
    Leaf leaf = Leaf.parseLeaf(encodedLeaf);
    requireCondition(leaf.index() == index && leaf.term() <= checkpoint.term(),
        "the leaf has the ID %d.%d, but is at index %d under a checkpoint of term %d", leaf.term(),
        leaf.index(), index, checkpoint.term());
    return new Receipt(text, leaf, checkpoint, certificate.configuration());
  }

  private Certificate verifyCertificate(LineReader reader) {
    String noteText = reader.getRemainingText();
    Certificate certificate = lastCertificate;
    if (certificate != null && certificate.noteText().equals(noteText)) {
      return certificate;
    }
    SignedNote note = SignedNote.readNote(reader);
    long number = note.checkpoint().configurationNumber();
    Configuration configuration = proposals.get((int) Math.min(number, proposals.size() - 1)).configuration();
    requireCondition(note.origin().equals(configuration.origin()),
        "it is from another ledger: its origin is %s, expected %s", quoteText(note.origin()),
        configuration.origin());
    requireCondition(number == configuration.number(),
        "the checkpoint names configuration %d, but the history ends at %d; `lemark history export` writes a newer one, unless a disaster recovery has discarded that configuration",
        number, configuration.number());
    note.verifySignatures(configuration);
    for (Proposal later : proposals.subList((int) number + 1, proposals.size())) {
      if (later.recovery() != null && later.recovery().revokesCheckpoint(note.checkpoint())) {
        requireCondition(
            !later.recovery().isDrill(), "the checkpoint is not of this drill; use production's files");
        throw new RevokedReceiptException(later.configuration().number());
      }
    }
    certificate = new Certificate(noteText, note.checkpoint(), configuration);
    lastCertificate = certificate;
    return certificate;
  }

  private Proposal verifyLink(String link) {
    LineReader reader = new LineReader(link);
    boolean isRecovery = reader.readLine("link header", "").equals(RECOVERY_HEADER);
    byte[] signedProposal;
    if (isRecovery) {
      signedProposal = LineReader.parseBase64("recovery link", reader.readLine("recovery", ""));
      requireCondition(!reader.hasLines(), "a recovery link has more than two lines");
    } else {
      Receipt receipt = verifyReceipt(link);
      long baseNumber = getConfiguration().number();
      requireCondition(receipt.getKind() == EntryKind.GOVERNANCE
              && receipt.getCheckpoint().configurationNumber() == baseNumber,
          "it is not a governance entry of configuration %d", baseNumber);
      signedProposal = receipt.getBody();
    }
    Proposal proposal =
        Proposal.verifyProposal(proposals.stream().map(Proposal::configuration).toList(), signedProposal);
    requireCondition(isRecovery == (proposal.recovery() != null),
        "a link has a resume checkpoint exactly if it is a recovery link");
    requireCondition(!isRecovery || !proposal.recovery().isDrill() || genesis.expectsDrill(),
        "it is from a recovery drill, which needs that drill's genesis file");
    return proposal;
  }

  private static List<String> splitHistory(String historyText) {
    LineReader reader = new LineReader(historyText);
    reader.expectLine("history header", HISTORY_HEADER);
    List<StringBuilder> links = new ArrayList<>();
    while (reader.hasLines()) {
      String line = reader.readLine("link", "");
      if (links.isEmpty() || line.equals(RECEIPT_HEADER) || line.equals(RECOVERY_HEADER)) {
        links.add(new StringBuilder());
      }
      links.get(links.size() - 1).append(line).append('\n');
    }
    return links.stream()
        .map(StringBuilder::toString)
        .filter(link -> new LineReader(link).hasLines())
        .toList();
  }

  private static String readFile(Path path, int maxBytes) throws IOException {
    try (InputStream input = Files.newInputStream(path)) {
      byte[] bytes = input.readNBytes(maxBytes + 1);
      requireCondition(bytes.length <= maxBytes, "%s exceeds %d bytes", path, maxBytes);
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException exception) {
      throw new VerificationException(path + " is not UTF-8 text");
    }
  }
}
