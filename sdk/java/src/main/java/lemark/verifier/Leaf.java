package lemark.verifier;

import static lemark.verifier.VerificationException.requireCondition;

import java.time.Instant;
import java.util.function.ToIntFunction;

/** A decoded ledger entry. Exactly one of {@code transfer} and {@code body} is null. */
record Leaf(EntryKind kind, long term, long index, Instant ledgerTime, Transfer transfer, byte[] body) {
  static Leaf parseLeaf(byte[] encoded) {
    ByteReader reader = new ByteReader(encoded);
    requireCondition(reader.readString().equals("lemark/leaf/v1"), "the leaf's tag is not lemark/leaf/v1");
    EntryKind kind = readEnumerator(reader, "entry kind", EntryKind.values(), EntryKind::ordinal);
    boolean hasTransfer = kind == EntryKind.TRANSFER || kind == EntryKind.EVENT;
    Leaf leaf = new Leaf(kind, reader.readUnsigned("the leaf's term"),
        reader.readUnsigned("the leaf's index"), reader.readTime(),
        hasTransfer ? readTransfer(reader, kind) : null, hasTransfer ? null : reader.readBytes());
    reader.expectEnd();
    return leaf;
  }

  private static Transfer readTransfer(ByteReader reader, EntryKind kind) {
    String member = reader.readString();
    Operation operation = readEnumerator(reader, "operation", Operation.values(), value -> value.number);
    String reference = reader.readString();
    Instant createdAt = reader.readTime();
    String debtorAccount = reader.readString();
    String creditorAccount = reader.readString();
    long amountMinor = reader.readUnsigned("amount_minor");
    String currency = reader.readString();
    String payloadSha256 = reader.readDigest();
    reader.readDigest(); // The commitment to the member's signature, which only an evidence file opens.
    Outcome outcome = readEnumerator(reader, "outcome", Outcome.values(), value -> value.number);
    long debtorSequence = reader.readInteger(8);
    long creditorSequence = reader.readInteger(8);
    long detail = reader.readInteger(8);
    boolean isQueued = outcome == Outcome.QUEUED;
    requireCondition((kind == EntryKind.EVENT) == (isQueued || operation.isCommand)
            && (!isQueued || operation == Operation.TRANSFER),
        "entry kind %s cannot have operation %s with outcome %s", kind, operation, outcome);
    // The field that the entry does not use can hold a salt.
    boolean hasDetail = outcome == Outcome.DUPLICATE || operation.hasDetail;
    // A return is alone in its batch, and so has none.
    boolean hasSaltedSequence = hasDetail && operation != Operation.RETURN_PAYMENT;
    return new Transfer(member, operation, reference, createdAt, debtorAccount, creditorAccount, amountMinor,
        currency, payloadSha256, outcome, debtorSequence, hasSaltedSequence ? 0 : creditorSequence,
        hasDetail ? detail : 0);
  }

  private static <T> T readEnumerator(
      ByteReader reader, String fieldName, T[] values, ToIntFunction<T> getNumber) {
    int number = reader.readByte();
    for (T value : values) {
      if (getNumber.applyAsInt(value) == number) {
        return value;
      }
    }
    throw new VerificationException("the leaf has the unknown " + fieldName + " " + number
        + "; a later release of this library may know it");
  }
}
