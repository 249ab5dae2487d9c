package io.freshet.cli.files;

import io.freshet.cli.files.FileOptions.Escapes;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.nio.CharBuffer;

/**
 * Respells text whose quotes, delimiters or line breaks are escaped by backslashes, so that a CSV
 * parser finds its cells. The parser's own escapes would turn the mark {@code \N} into an N.
 */
final class EscapedText extends Reader {
  private final BufferedReader in;
  private final Escapes escapes;
  private final char delimiter;

  private CharBuffer ready = CharBuffer.allocate(0);
  private boolean atStartOfCell = true;
  private boolean inQuotes;

  EscapedText(BufferedReader in, Escapes escapes, char delimiter) {
    this.in = in;
    this.escapes = escapes;
    this.delimiter = delimiter;
  }

  @Override
  public int read(char[] into, int offset, int length) throws IOException {
    if (!ready.hasRemaining()) {
      StringBuilder text = new StringBuilder();
      for (int c; text.length() < length && (c = in.read()) >= 0; ) {
        if (escapes == Escapes.ALL) {
          hideSyntax((char) c, text);
        } else {
          doubleQuotes((char) c, text);
        }
      }
      ready = CharBuffer.wrap(text);
    }
    int count = Math.min(length, ready.remaining());
    ready.get(into, offset, count);
    return count == 0 && length > 0 ? -1 : count;
  }

  /** Leaves every escape for {@link Backslashes}, but in a form that the parser takes for text. */
  private void hideSyntax(char c, StringBuilder text) throws IOException {
    text.append(c);
    int next = c == '\\' ? in.read() : -1;
    if (next == delimiter || next == '"' || next == '\n' || next == '\r') {
      text.append("x%02x".formatted(next));
    } else if (next >= 0) {
      text.append((char) next);
    }
  }

  /** Spark escapes quotes and backslashes, and only within a quoted cell. */
  private void doubleQuotes(char c, StringBuilder text) throws IOException {
    if (inQuotes && c == '\\') {
      int next = in.read();
      text.append(next == '"' ? "\"" : next == '\\' ? "" : "\\");
      if (next >= 0) {
        text.append((char) next);
      }
      return;
    }
    text.append(c);
    if (c == '"') {
      // After a closing quote, another one continues the cell, as CSV has it.
      boolean closes = inQuotes;
      inQuotes = !closes && atStartOfCell;
      atStartOfCell = closes;
    } else if (!inQuotes && c != ' ') {
      atStartOfCell = c == delimiter || c == '\n' || c == '\r';
    }
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
