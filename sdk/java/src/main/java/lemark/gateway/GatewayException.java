package lemark.gateway;

/**
 * A request has no verified answer. This never shows that a payment is unpaid, since an attempt may have
 * reached the ledger. Submit the same {@link Payment} again, or look it up.
 */
public class GatewayException extends Exception {
  private static final long serialVersionUID = 1;

  /** No gateway has answered within the timeout. */
  public static final String UNAVAILABLE = "unavailable";
  /** The answer is malformed, its receipt does not verify, or it is of another payment. */
  public static final String UNVERIFIED_ANSWER = "unverified_answer";

  private final String code;

  GatewayException(String code, String message, Throwable cause) {
    super(code + ": " + message, cause);
    this.code = code;
  }

  /** Returns one of this class's constants, or the gateway's error code, such as {@code invalid_argument}. */
  public String getCode() {
    return code;
  }
}
