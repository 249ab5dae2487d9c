package io.freshet.server.warm;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Objects;

/**
 * Keeps an {@link Understudy} out of the node's log, where its elections and warnings would pass
 * for real ones. It runs the same classes as the node, so only the thread tells their lines apart,
 * and the logging library has no filter for that.
 */
final class Offstage {
  private static final InheritableThreadLocal<Boolean> SILENT = new InheritableThreadLocal<>();

  static {
    OutputStream filter =
        new FilterOutputStream(System.err) {
          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            if (!Objects.equals(SILENT.get(), true)) {
              out.write(bytes, offset, length);
            }
          }
        };
    System.setErr(new PrintStream(filter, true, System.err.charset()));
  }

  private Offstage() {}

  /** Silences this thread until it {@link #leave}s, and for good those that it starts meanwhile. */
  static void enter() {
    SILENT.set(true);
  }

  static void leave() {
    SILENT.remove();
  }
}
