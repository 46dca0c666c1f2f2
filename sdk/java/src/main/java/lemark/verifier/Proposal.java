package lemark.verifier;

import static java.nio.charset.StandardCharsets.UTF_8;
import static lemark.verifier.ConfigurationRules.validateRange;
import static lemark.verifier.VerificationException.quoteText;
import static lemark.verifier.VerificationException.requireCondition;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A verified governance decision. {@code recovery} is null unless it is a disaster recovery. */
record Proposal(Configuration configuration, Recovery recovery) {
  private static final int PLAIN_TAG = 0;
  private static final int FIRST_RECOVERY_TAG = 1;
  private static final int TIME_RESET_TAG = 3;
  private static final int EPOCH_TAG = 4;

  record Recovery(Checkpoint resumeCheckpoint, long certifiedIndex, long firstTerm, boolean isDrill) {
    /** {@code checkpoint} must name a configuration before this recovery. */
    boolean revokesCheckpoint(Checkpoint checkpoint) {
      return !checkpoint.equals(resumeCheckpoint)
          && (checkpoint.treeSize() >= resumeCheckpoint.treeSize()
              || checkpoint.term() > resumeCheckpoint.term());
    }
  }

  private record Approval(String signerName, byte[] signature) {}

  /** Returns the proposal if it extends the last configuration of {@code history}. */
  static Proposal verifyProposal(List<Configuration> history, byte[] signedProposal) {
    ByteReader reader = new ByteReader(signedProposal);
    String baseDigest = reader.readDigest();
    Configuration successor = Configuration.readConfiguration(reader);
    int tag = (int) validateRange("the recovery tag", reader.readByte(), PLAIN_TAG, EPOCH_TAG);
    Recovery recovery = null;
    if (tag == TIME_RESET_TAG) {
      reader.readInteger(8);
    } else if (tag != PLAIN_TAG) {
      recovery = readRecovery(reader, tag);
    }
    byte[] message = new ByteWriter()
                         .writeString("lemark/governance/v1")
                         .writeRaw(reader.copyConsumedBytes())
                         .toByteArray();
    List<Approval> approvals =
        reader.readList(() -> new Approval(reader.readString(), reader.readRaw(Signatures.SIGNATURE_SIZE)));
    reader.expectEnd();

    Configuration base = history.get(history.size() - 1);
    String origin = recovery != null && recovery.isDrill()
        ? formatDrillOrigin(base.origin(), recovery.firstTerm())
        : base.origin();
    requireCondition(baseDigest.equals(base.computeDigest()) && successor.origin().equals(origin)
            && successor.number() == base.number() + 1
            && (recovery == null || recovery.resumeCheckpoint().configurationNumber() == base.number()),
        "the proposal does not extend configuration %d of this ledger", base.number());
    ConfigurationRules.validateTransition(history, successor, recovery != null);
    boolean isFreeze = tag == PLAIN_TAG && approvals.size() == 1
        && !successor.members().equals(base.members())
        && successor.equals(base.suspendMember(approvals.get(0).signerName()));
    verifyApprovals(base, message, approvals, isFreeze);
    return new Proposal(successor, recovery);
  }

  /** A member alone may suspend itself. Every other decision needs the threshold of governors. */
  private static void verifyApprovals(
      Configuration base, byte[] message, List<Approval> approvals, boolean isFreeze) {
    Map<String, String> unusedKeys = new HashMap<>();
    if (isFreeze) {
      base.members().forEach(member -> unusedKeys.put(member.name(), member.publicKey()));
    } else {
      base.governors().forEach(governor -> unusedKeys.put(governor.name(), governor.publicKey()));
      requireCondition(approvals.size() >= base.governorThreshold(),
          "the proposal has %d governor signatures, the threshold is %d", approvals.size(),
          base.governorThreshold());
    }
    for (Approval approval : approvals) {
      String key = unusedKeys.remove(approval.signerName());
      requireCondition(key != null && Signatures.isSignatureValid(key, message, approval.signature()),
          "the proposal's signature of %s is unauthorised, repeated or invalid",
          quoteText(approval.signerName()));
    }
  }

  private static Recovery readRecovery(ByteReader reader, int tag) {
    long term = reader.readUnsigned("the resume term");
    long index = validateRange("the resume index", reader.readInteger(8), 0, Long.MAX_VALUE - 1);
    Checkpoint checkpoint = new Checkpoint(index + 1, reader.readDigest(), term, reader.readInteger(8));
    long certifiedIndex = tag == FIRST_RECOVERY_TAG ? index - 1 : reader.readUnsigned("certified_index");
    if (tag != EPOCH_TAG) {
      return new Recovery(checkpoint, certifiedIndex, 0, false);
    }
    long firstTerm = reader.readUnsigned("first_term");
    requireCondition(firstTerm > term && certifiedIndex < index,
        "first_term %d must be above, and certified_index %d below, the resume checkpoint %d.%d", firstTerm,
        certifiedIndex, term, index);
    long lastLostIndex = 0;
    for (long count = reader.readInteger(4); count > 0; count--) {
      long firstLostIndex =
          validateRange("the start of a lost range", reader.readInteger(8), lastLostIndex + 1, index - 1);
      lastLostIndex =
          validateRange("the end of a lost range", reader.readInteger(8), firstLostIndex, index - 1);
      // Only replicas use missing_index and the anchor.
      reader.readInteger(8);
      reader.readBytes();
    }
    return new Recovery(checkpoint, certifiedIndex, firstTerm, reader.readBoolean());
  }

  private static String formatDrillOrigin(String baseOrigin, long firstTerm) {
    return "drill.invalid/" + Hashes.computeSha256Hex(baseOrigin.getBytes(UTF_8)).substring(0, 16) + "/"
        + firstTerm;
  }
}
