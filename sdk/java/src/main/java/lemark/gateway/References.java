package lemark.gateway;

import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import lemark.verifier.VerificationException;

/**
 * The ledger takes spellings of a reference that differ in surrounding spaces, or a UUID's letter case, for
 * one.
 */
final class References {
  private static final Pattern PRINTABLE_ASCII = Pattern.compile("[ -~]{1,64}");
  private static final Pattern UUID = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  private References() {}

  static boolean isUuid(String reference) {
    return UUID.matcher(reference).matches();
  }

  /**
   * Returns the spelling under which a new payment is stored. Throws IllegalArgumentException for an invalid
   * one.
   */
  static String normalizeReference(String reference) {
    String normalized = normalizeSpelling(Objects.requireNonNull(reference, "reference"));
    if (!PRINTABLE_ASCII.matcher(normalized).matches()) {
      throw new IllegalArgumentException("reference " + VerificationException.quoteText(reference)
          + " is not 1 to 64 printable ASCII characters");
    }
    return normalized;
  }

  static String normalizeSpelling(String reference) {
    String stripped = reference.strip();
    return isUuid(stripped) ? stripped.toLowerCase(Locale.ROOT) : stripped;
  }
}
