package io.freshet.server.routes.write;

import io.freshet.model.ByteSearch;
import java.io.ByteArrayOutputStream;

/** Cuts a stream of chunks into lines. Only a line that spans two chunks is copied. */
final class LineSplitter {
  /** Takes a line without its line feed. Nobody changes the array afterwards. */
  interface Receiver {
    void line(byte[] bytes, int offset, int length);
  }

  private final Receiver receiver;
  private final ByteArrayOutputStream unfinished = new ByteArrayOutputStream(0);

  LineSplitter(Receiver receiver) {
    this.receiver = receiver;
  }

  static int lineFeedsIn(byte[] chunk) {
    int count = 0;
    for (int at = nextLineFeed(chunk, 0); at >= 0; at = nextLineFeed(chunk, at + 1)) {
      count++;
    }
    return count;
  }

  private static int nextLineFeed(byte[] bytes, int from) {
    return ByteSearch.firstOf('\n', '\n', bytes, from, bytes.length);
  }

  void accept(byte[] chunk) {
    int start = 0;
    for (int at = nextLineFeed(chunk, 0); at >= 0; at = nextLineFeed(chunk, start)) {
      if (unfinished.size() == 0) {
        receiver.line(chunk, start, at - start);
      } else {
        unfinished.write(chunk, start, at - start);
        finish();
      }
      start = at + 1;
    }
    unfinished.write(chunk, start, chunk.length - start);
  }

  /** Ends the line under way, if there is one. */
  void finish() {
    if (unfinished.size() > 0) {
      byte[] line = unfinished.toByteArray();
      unfinished.reset();
      receiver.line(line, 0, line.length);
    }
  }

  /** Forgets the line under way, but for the fact that there is one. */
  void dropUnfinished() {
    if (unfinished.size() > 1) {
      unfinished.reset();
      unfinished.write('?');
    }
  }
}
