package lemark.verifier;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;

/** Produces the binary encoding of docs/formats.md from validated values. */
final class ByteWriter {
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();

  ByteWriter writeRaw(byte[] bytes) {
    output.writeBytes(bytes);
    return this;
  }

  ByteWriter writeInteger(long value, int size) {
    for (int index = 0; index < size; index++) {
      output.write((int) (value >>> 8 * index));
    }
    return this;
  }

  ByteWriter writeBoolean(boolean value) {
    return writeInteger(value ? 1 : 0, 1);
  }

  ByteWriter writeString(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return writeInteger(bytes.length, 1).writeRaw(bytes);
  }

  ByteWriter writeHex(String digits) {
    return writeRaw(HexFormat.of().parseHex(digits));
  }

  <T> ByteWriter writeList(List<T> elements, Consumer<T> writeElement) {
    writeInteger(elements.size(), 4);
    elements.forEach(writeElement);
    return this;
  }

  byte[] toByteArray() {
    return output.toByteArray();
  }
}
