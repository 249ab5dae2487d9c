package io.freshet.search.query.execute.count;

import com.google.protobuf.ByteString;

/** Orders keywords in UTF-8 as their strings are ordered, which is by UTF-16. */
public final class KeywordOrder {
  private KeywordOrder() {}

  public static int compare(ByteString one, ByteString other) {
    for (int at = 0; at < Math.min(one.size(), other.size()); at++) {
      if (one.byteAt(at) != other.byteAt(at)) {
        return placeOf(one.byteAt(at)) - placeOf(other.byteAt(at));
      }
    }
    return one.size() - other.size();
  }

  /** From 0 to 255. In UTF-16, the characters that start with these two follow all longer ones. */
  static int placeOf(byte next) {
    return Byte.toUnsignedInt(next) + (next == (byte) 0xEE || next == (byte) 0xEF ? 0x10 : 0);
  }
}
