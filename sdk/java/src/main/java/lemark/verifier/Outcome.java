package lemark.verifier;

/** The outcome byte of a leaf. To learn whether money has moved, use {@link Receipt#isSettledPayment}. */
public enum Outcome {
  /** For an operation other than a transfer: it has taken effect. */
  SUCCEEDED(0, ""),
  ZERO_AMOUNT(1, "AM01"),
  INVALID_CURRENCY(2, "AM03"),
  INSUFFICIENT_FUNDS(3, "AM04"),
  DUPLICATE(4, "AM05"),
  INVALID_AMOUNT(5, "AM12"),
  UNKNOWN_ACCOUNT(6, "AC01"),
  BLOCKED_ACCOUNT(7, "AC06"),
  FORBIDDEN(8, "AG01"),
  ACCOUNT_LIMIT_REACHED(9, "AG03"),
  DEADLINE_PASSED(10, "AB03"),
  /** Neither settled nor rejected. A later entry ends the payment. */
  QUEUED(11, ""),
  CANCELLED(12, "DS02"),
  PAYMENT_NOT_OPEN(13, "NOOR"),
  QUEUE_LIMIT_REACHED(14, "AG03"),
  KEY_LIMIT_EXCEEDED(15, "AM14"),
  APPROVAL_MISSING(16, "DS0A"),
  KEY_IN_USE(17, "AG01"),
  UNKNOWN_KEY(18, "AG01"),
  KEY_COUNT_REACHED(19, "AG03"),
  UNKNOWN_ORIGINAL(20, "NOOR"),
  ALREADY_RETURNED(21, "ARDT"),
  EXCESSIVE_RETURN(22, "AM09"),
  RETURN_LIMIT_REACHED(23, "AG03");

  final int number;
  private final String reasonCode;

  Outcome(int number, String reasonCode) {
    this.number = number;
    this.reasonCode = reasonCode;
  }

  /** Returns the ISO 20022 reason code of a rejection, or the empty string. */
  public String getReasonCode() {
    return reasonCode;
  }

  public boolean isRejection() {
    return !reasonCode.isEmpty();
  }
}
