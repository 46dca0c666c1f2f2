package lemark.verifier;

import java.util.Locale;

/** The input is malformed, or does not prove what it claims. */
public class VerificationException extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int MAX_QUOTED_LENGTH = 80;

  public VerificationException(String message) {
    super(message);
  }

  /** Throws unless {@code condition} holds. The other parameters are those of {@link String#format}. */
  public static void requireCondition(boolean condition, String format, Object... values) {
    if (!condition) {
      throw new VerificationException(String.format(Locale.ROOT, format, values));
    }
  }

  /** Shortens untrusted text, and replaces its control characters, so that a message stays one line. */
  public static String quoteText(String text) {
    String prefix = text.substring(0, Math.min(text.length(), MAX_QUOTED_LENGTH));
    return '"' + prefix.replaceAll("\\p{C}", "?") + (prefix.length() < text.length() ? "...\"" : "\"");
  }
}
