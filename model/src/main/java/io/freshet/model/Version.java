package io.freshet.model;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A group's order: non-negative parts compared in turn. A missing part counts as 0. */
public final class Version implements Comparable<Version> {
  public static final int MAX_PARTS = 32;

  private final long[] parts;

  private Version(long[] parts) {
    this.parts = parts;
  }

  /**
   * @throws InvalidInputException if a part is negative, or there are none or too many
   */
  public static Version of(long... parts) {
    if (parts.length == 0 || parts.length > MAX_PARTS) {
      throw new InvalidInputException(
          "a version has 1 to " + MAX_PARTS + " parts, not " + parts.length);
    }
    for (long part : parts) {
      if (part < 0) {
        throw new InvalidInputException("a version cannot be negative, but has " + part);
      }
    }
    return new Version(parts.clone());
  }

  public static Version readFrom(ByteReader in) {
    long[] parts = new long[in.count()];
    for (int i = 0; i < parts.length; i++) {
      parts[i] = in.varint();
    }
    return new Version(parts);
  }

  public void writeTo(ByteWriter out) {
    out.varint(parts.length);
    for (long part : parts) {
      out.varint(part);
    }
  }

  /** How many bytes {@link #writeTo} writes. */
  int encodedBytes() {
    int bytes = ByteWriter.varintBytes(parts.length);
    for (long part : parts) {
      bytes += ByteWriter.varintBytes(part);
    }
    return bytes;
  }

  public int size() {
    return parts.length;
  }

  public long part(int index) {
    return index < parts.length ? parts[index] : 0;
  }

  public long lastPart() {
    return parts[parts.length - 1];
  }

  /** This version's parts followed by the other's. */
  public Version append(Version other) {
    return new Version(Longs.concat(parts, other.parts));
  }

  public Version withPart(int index, long value) {
    long[] changed = Arrays.copyOf(parts, Math.max(parts.length, index + 1));
    changed[index] = value;
    return new Version(changed);
  }

  /** The higher of the two; the first if they are equal. */
  public static @Nullable Version max(@Nullable Version one, @Nullable Version other) {
    return other != null && other.isAfter(one) ? other : one;
  }

  /** Whether this is higher than {@code other}. Every version is higher than none. */
  public boolean isAfter(@Nullable Version other) {
    return other == null || compareTo(other) > 0;
  }

  /** Whether both are plain counts, and none lies between them. */
  public boolean isNextAfter(Version other) {
    return parts.length == 1 && other.parts.length == 1 && parts[0] - 1 == other.parts[0];
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Only a short cut.
  public int compareTo(Version other) {
    if (parts == other.parts) {
      return 0;
    }
    for (int i = 0; i < Math.max(parts.length, other.parts.length); i++) {
      if (part(i) != other.part(i)) {
        return Long.compare(part(i), other.part(i));
      }
    }
    return 0;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Version version && compareTo(version) == 0;
  }

  @Override
  public int hashCode() {
    long hash = 0;
    for (int i = parts.length - 1; i >= 0; i--) {
      hash = 31 * hash + parts[i];
    }
    return Long.hashCode(hash);
  }

  /** The version as JSON: a number, or an array if it has parts. */
  @Override
  public String toString() {
    return parts.length == 1 ? Long.toString(parts[0]) : "[" + Longs.join(",", parts) + "]";
  }
}
