package lemark.verifier;

import java.time.Instant;

/**
 * A member's request with its outcome, as a leaf records them. {@code payloadSha256} is in hexadecimal
 * digits.
 * {@code detail} is the original's index for {@link Outcome#DUPLICATE}, the balance for
 * {@link Operation#CLOSE_STATEMENT}, the index of the opening event for a cancellation or an amendment, that
 * of the payment for a return, a recall or its answer, and otherwise 0.
 */
public record Transfer(String member, Operation operation, String reference, Instant createdAt,
    String debtorAccount, String creditorAccount, long amountMinor, String currency, String payloadSha256,
    Outcome outcome, long debtorSequence, long creditorSequence, long detail) {
  /** Whether {@code payload} is what the member has signed. */
  public boolean hasPayload(byte[] payload) {
    return Hashes.computeSha256Hex(payload).equals(payloadSha256);
  }

  /** Returns the member that owns the creditor account. */
  public String getCreditor() {
    return creditorAccount.split("/", 2)[0];
  }
}
