package lemark.verifier;

import static lemark.verifier.VerificationException.quoteText;
import static lemark.verifier.VerificationException.requireCondition;

import java.util.Base64;
import java.util.regex.Pattern;

/** Reads the lines of a receipt or a history, which an editor or a mail program may have altered. */
final class LineReader {
  private static final String WHITE_SPACE = " \t\r\n\u00a0\ufeff";
  private static final Pattern DECIMAL = Pattern.compile("0|[1-9][0-9]{0,18}");

  private final String text;
  private int offset;

  /** Ignores white space around {@code input}, and carriage returns at line ends. */
  LineReader(String input) {
    int start = 0;
    int end = input.length();
    while (start < end && WHITE_SPACE.indexOf(input.charAt(start)) >= 0) {
      start++;
    }
    while (start < end && WHITE_SPACE.indexOf(input.charAt(end - 1)) >= 0) {
      end--;
    }
    text = start == end ? "" : input.substring(start, end) + "\n";
  }

  boolean hasLines() {
    return offset < text.length();
  }

  String getRemainingText() {
    return text.substring(offset);
  }

  /** Returns the next line without its required {@code prefix}. */
  String readLine(String fieldName, String prefix) {
    requireCondition(hasLines(), "the text ends before its %s line", fieldName);
    int start = offset;
    int end = text.indexOf('\n', start);
    offset = end + 1;
    while (end > start && text.charAt(end - 1) == '\r') {
      end--;
    }
    String line = text.substring(start, end);
    if (!line.startsWith(prefix)) {
      throw new VerificationException(
          "the " + fieldName + " line " + quoteText(line) + " does not start with " + quoteText(prefix));
    }
    return line.substring(prefix.length());
  }

  void expectLine(String fieldName, String expected) {
    String line = readLine(fieldName, "");
    if (!line.equals(expected)) {
      throw new VerificationException(
          "the " + fieldName + " is " + quoteText(line) + ", expected " + quoteText(expected));
    }
  }

  long readDecimal(String fieldName, String prefix) {
    String digits = readLine(fieldName, prefix);
    if (!DECIMAL.matcher(digits).matches() || Long.parseUnsignedLong(digits) < 0) {
      throw new VerificationException(
          fieldName + " " + quoteText(digits) + " is not a number below 2^63 without leading zeros");
    }
    return Long.parseLong(digits);
  }

  /** Accepts only the canonical, padded form. */
  static byte[] parseBase64(String fieldName, String encoded) {
    byte[] bytes;
    try {
      bytes = Base64.getDecoder().decode(encoded);
    } catch (IllegalArgumentException exception) {
      bytes = null;
    }
    if (bytes == null || !Base64.getEncoder().encodeToString(bytes).equals(encoded)) {
      throw new VerificationException(fieldName + " " + quoteText(encoded) + " is not base64");
    }
    return bytes;
  }

  static byte[] parseBase64(String fieldName, String encoded, int size) {
    byte[] bytes = parseBase64(fieldName, encoded);
    requireCondition(bytes.length == size, "%s has %d bytes, expected %d", fieldName, bytes.length, size);
    return bytes;
  }
}
