package lemark.verifier;

import static lemark.verifier.VerificationException.quoteText;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Parses the part of TOML 1.0 that a valid genesis.toml can use, since neither the JDK nor Debian has a
 * parser. It refuses floats, dates, dotted keys and plain table headers, for which that file has no key. A
 * value is a String, a Long, a Boolean, a {@link Table} or an {@link Array}.
 */
final class TomlParser {
  record Table(Map<String, Object> values) {
    Table() {
      this(new LinkedHashMap<>());
    }
  }

  /** Only an array that table headers have created can get further elements. */
  record Array(List<Object> elements, boolean isExtensible) {}

  private static final int MAX_DEPTH = 8;
  private static final Pattern SPACES = Pattern.compile("[ \t]*+");
  private static final Pattern COMMENT = Pattern.compile("#[^\\x00-\\x08\\x0a-\\x1f\\x7f]*+");
  private static final Pattern BARE_KEY = Pattern.compile("[A-Za-z0-9_-]++");
  private static final Pattern INTEGER = Pattern.compile(
      "0x\\p{XDigit}(?:_?\\p{XDigit})*+|0o[0-7](?:_?[0-7])*+|0b[01](?:_?[01])*+|[+-]?(?:0|[1-9](?:_?[0-9])*+)");
  private static final Pattern LINE_CONTINUATION = Pattern.compile("[ \t]*+\n[ \t\n]*+");
  private static final Pattern UNICODE_ESCAPE = Pattern.compile("u\\p{XDigit}{4}|U00\\p{XDigit}{6}");

  private final String text;
  private int offset;

  private TomlParser(String text) {
    this.text = text;
  }

  static Table parseDocument(String text) {
    TomlParser parser = new TomlParser(text.replace("\r\n", "\n"));
    parser.acceptText("\ufeff");
    Table root = new Table();
    Table current = root;
    for (parser.skipBlankLines(); parser.offset < parser.text.length(); parser.skipBlankLines()) {
      if (parser.acceptText("[[")) {
        current = parser.parseHeader(root);
      } else {
        parser.parseAssignment(current, 0);
      }
      parser.acceptPattern(SPACES);
      parser.acceptPattern(COMMENT);
      if (parser.offset < parser.text.length()) {
        parser.expectText("\n");
      }
    }
    return root;
  }

  /** Appends a table to the array that the header names, and returns that table. */
  private Table parseHeader(Table root) {
    Table parent = root;
    for (;;) {
      String key = parseKey();
      boolean isLastKey = !acceptText(".");
      if (isLastKey) {
        expectText("]]");
        parent.values().putIfAbsent(key, new Array(new ArrayList<>(), true));
      }
      if (!(parent.values().get(key) instanceof Array array) || !array.isExtensible()) {
        throw createError("key " + quoteText(key) + " is not an array of tables");
      }
      if (isLastKey) {
        array.elements().add(new Table());
      }
      parent = (Table) array.elements().get(array.elements().size() - 1);
      if (isLastKey) {
        return parent;
      }
    }
  }

  private void parseAssignment(Table table, int depth) {
    String key = parseKey();
    expectText("=");
    acceptPattern(SPACES);
    if (table.values().put(key, parseValue(depth)) != null) {
      throw createError("key " + quoteText(key) + " is repeated");
    }
  }

  private String parseKey() {
    acceptPattern(SPACES);
    String key = acceptText("\"") ? parseString("\"")
        : acceptText("'")         ? parseString("'")
                                  : acceptPattern(BARE_KEY);
    if (key == null) {
      throw createError("expected a key, or a header such as [[members]]");
    }
    acceptPattern(SPACES);
    return key;
  }

  private Object parseValue(int depth) {
    if (depth > MAX_DEPTH) {
      throw createError("values are nested more than " + MAX_DEPTH + " deep");
    }
    for (String delimiter : List.of("\"\"\"", "'''", "\"", "'")) {
      if (acceptText(delimiter)) {
        return parseString(delimiter);
      }
    }
    if (acceptText("[")) {
      return parseArray(depth + 1);
    }
    if (acceptText("{")) {
      return parseInlineTable(depth + 1);
    }
    if (acceptText("true")) {
      return true;
    }
    if (acceptText("false")) {
      return false;
    }
    return parseInteger();
  }

  private long parseInteger() {
    String digits = acceptPattern(INTEGER);
    if (digits == null) {
      throw createError("expected a string, an integer, a boolean, an array or an inline table");
    }
    int radix = digits.startsWith("0x") ? 16 : digits.startsWith("0o") ? 8 : digits.startsWith("0b") ? 2 : 10;
    try {
      return Long.parseLong(digits.substring(radix == 10 ? 0 : 2).replace("_", ""), radix);
    } catch (NumberFormatException exception) {
      throw createError("integer " + quoteText(digits) + " exceeds 64 bits");
    }
  }

  private Array parseArray(int depth) {
    List<Object> elements = new ArrayList<>();
    for (skipBlankLines(); !acceptText("]"); skipBlankLines()) {
      elements.add(parseValue(depth));
      skipBlankLines();
      if (!text.startsWith("]", offset)) {
        expectText(",");
      }
    }
    return new Array(elements, false);
  }

  private Table parseInlineTable(int depth) {
    Table table = new Table();
    acceptPattern(SPACES);
    if (!acceptText("}")) {
      do {
        parseAssignment(table, depth);
        acceptPattern(SPACES);
      } while (acceptText(","));
      expectText("}");
    }
    return table;
  }

  /** Parses the rest of a string that has started with {@code delimiter}. */
  private String parseString(String delimiter) {
    boolean isMultiline = delimiter.length() == 3;
    char quote = delimiter.charAt(0);
    StringBuilder value = new StringBuilder();
    if (isMultiline) {
      acceptText("\n");
    }
    while (!acceptText(delimiter)) {
      char character = offset < text.length() ? text.charAt(offset) : '\0';
      if (character == '\n' ? !isMultiline : (character < ' ' && character != '\t') || character == 0x7f) {
        throw createError("a string is not closed, or has a control character");
      }
      offset++;
      if (character != '\\' || quote == '\'') {
        value.append(character);
      } else if (!isMultiline || acceptPattern(LINE_CONTINUATION) == null) {
        value.appendCodePoint(parseEscape());
      }
    }
    // The content of a multi-line string can end with one or two quotes.
    for (int count = 0; isMultiline && count < 2 && acceptText(String.valueOf(quote)); count++) {
      value.append(quote);
    }
    return value.toString();
  }

  private int parseEscape() {
    String escape = acceptPattern(UNICODE_ESCAPE);
    if (escape != null && Character.isValidCodePoint(Integer.parseInt(escape.substring(1), 16))) {
      return Integer.parseInt(escape.substring(1), 16);
    }
    int index = escape == null && offset < text.length() ? "btnfr\"\\".indexOf(text.charAt(offset++)) : -1;
    if (index < 0) {
      throw createError("a string has an invalid escape");
    }
    return "\b\t\n\f\r\"\\".charAt(index);
  }

  private void skipBlankLines() {
    do {
      acceptPattern(SPACES);
      acceptPattern(COMMENT);
    } while (acceptText("\n"));
  }

  private boolean acceptText(String expected) {
    boolean isPresent = text.startsWith(expected, offset);
    offset += isPresent ? expected.length() : 0;
    return isPresent;
  }

  private void expectText(String expected) {
    if (!acceptText(expected)) {
      throw createError("expected " + (expected.equals("\n") ? "the end of the line" : expected));
    }
  }

  /** Consumes and returns the match at the current offset, or returns null. */
  private String acceptPattern(Pattern pattern) {
    Matcher matcher = pattern.matcher(text).region(offset, text.length());
    if (!matcher.lookingAt()) {
      return null;
    }
    offset = matcher.end();
    return matcher.group();
  }

  private VerificationException createError(String message) {
    long lineNumber = 1 + text.chars().limit(offset).filter(character -> character == '\n').count();
    return new VerificationException("line " + lineNumber + ": " + message);
  }
}
