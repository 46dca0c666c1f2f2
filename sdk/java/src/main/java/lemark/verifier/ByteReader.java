package lemark.verifier;

import static java.nio.charset.StandardCharsets.UTF_8;
import static lemark.verifier.VerificationException.requireCondition;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Supplier;

/** Decodes the binary encoding of docs/formats.md from untrusted bytes. */
final class ByteReader {
  private static final long YEAR_10000_MICROSECONDS = 253_402_300_800_000_000L;

  private final byte[] data;
  private int offset;

  ByteReader(byte[] data) {
    this.data = data;
  }

  byte[] readRaw(long size) {
    int remaining = data.length - offset;
    requireCondition(size <= remaining, "truncated input: expected %d bytes, found %d", size, remaining);
    offset += (int) size;
    return Arrays.copyOfRange(data, offset - (int) size, offset);
  }

  /** Reads a little-endian integer. One of 8 bytes can be negative. */
  long readInteger(int size) {
    byte[] bytes = readRaw(size);
    long value = 0;
    for (int index = size - 1; index >= 0; index--) {
      value = value << 8 | (bytes[index] & 0xff);
    }
    return value;
  }

  int readByte() {
    return (int) readInteger(1);
  }

  /** Reads a u64 that must fit a long. */
  long readUnsigned(String fieldName) {
    long value = readInteger(8);
    requireCondition(value >= 0, "%s exceeds 2^63 - 1", fieldName);
    return value;
  }

  boolean readBoolean() {
    int value = readByte();
    requireCondition(value <= 1, "a boolean byte is %d, expected 0 or 1", value);
    return value == 1;
  }

  String readString() {
    return new String(readRaw(readByte()), UTF_8);
  }

  byte[] readBytes() {
    return readRaw(readInteger(4));
  }

  /** Reads a digest or a key, as lower-case hexadecimal digits. */
  String readDigest() {
    return HexFormat.of().formatHex(readRaw(Hashes.DIGEST_SIZE));
  }

  Instant readTime() {
    long microseconds = readUnsigned("a time");
    requireCondition(microseconds < YEAR_10000_MICROSECONDS, "time %d is after the year 9999", microseconds);
    return Instant.EPOCH.plus(microseconds, ChronoUnit.MICROS);
  }

  <T> List<T> readList(Supplier<T> readElement) {
    List<T> elements = new ArrayList<>();
    for (long count = readInteger(4); count > 0; count--) {
      elements.add(readElement.get());
    }
    return List.copyOf(elements);
  }

  byte[] copyConsumedBytes() {
    return Arrays.copyOf(data, offset);
  }

  void expectEnd() {
    requireCondition(offset == data.length, "%d trailing bytes", data.length - offset);
  }
}
