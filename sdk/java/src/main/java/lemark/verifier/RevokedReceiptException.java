package lemark.verifier;

/** A disaster recovery has discarded the checkpoint of a receipt, which therefore proves nothing. */
public final class RevokedReceiptException extends VerificationException {
  private static final long serialVersionUID = 1;

  RevokedReceiptException(long recoveryNumber) {
    super("the disaster recovery to configuration " + recoveryNumber + " has revoked this checkpoint");
  }
}
