package io.freshet.model.json;

import io.freshet.model.ByteSearch;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** The well-formed UTF-8 that a parser reads. A text in it can be stored without being decoded. */
final class LineBytes {
  private final byte[] utf8;
  private final int offset;
  private final int length;

  LineBytes(byte[] utf8, int offset, int length) {
    this.utf8 = utf8;
    this.offset = offset;
    this.length = length;
  }

  /**
   * The text that the parser stands on; null if it is none, is too long or has an escape. The
   * parser still checks it, as it moves on.
   */
  @Nullable ByteBuffer plainText(JsonParser in) {
    if (!in.hasToken(JsonToken.VALUE_STRING)) {
      return null;
    }
    int from = offset + (int) in.currentTokenLocation().getByteOffset() + 1;
    int to = ByteSearch.firstOf('"', '\\', utf8, from, offset + length);
    return to >= 0 && utf8[to] == '"' && to - from <= ValueReader.MAX_TEXT_BYTES
        ? ByteBuffer.wrap(utf8, from, to - from)
        : null;
  }
}
