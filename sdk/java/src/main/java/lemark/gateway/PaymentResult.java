package lemark.gateway;

import java.util.Optional;
import lemark.verifier.Receipt;

/**
 * What has become of a payment. {@code receipt} is present exactly for SETTLED, REJECTED and OPEN, and alone
 * decides among them. {@code isReplay} means that an earlier submission has executed the payment. {@code
 * reason} is the reason code of a rejection, the gateway's text for a refusal, and otherwise empty.
 */
public record PaymentResult(Status status, Optional<Receipt> receipt, boolean isReplay, String reason) {
  public enum Status {
    SETTLED,
    REJECTED,
    /** The payment has entered the queue, and can still settle or be rejected. */
    OPEN,
    /** Its {@code createdAt} precedes the duplicate window, so it has not executed and never will. */
    EXPIRED,
    /** Another payment has its reference, so it has not executed. */
    REFUSED,
    /** Only of a lookup: it has no committed entry yet, but can still get one. */
    UNKNOWN
  }

  public boolean isSettled() {
    return status == Status.SETTLED;
  }

  public boolean isFinal() {
    return status != Status.OPEN && status != Status.UNKNOWN;
  }
}
