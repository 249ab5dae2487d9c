package io.freshet.testbed.sources;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.TreeMap;

/** The program whose file a {@link LogFileConnector} follows. */
public final class LogFile {
  private final Path path;
  private final Map<String, String> rows = new TreeMap<>();
  private int compactions;

  public LogFile(Path path) {
    this.path = path;
    compact();
  }

  /** The entry under {@code sources} that follows it. */
  public String sourceOf(String group) {
    return "{type: logfile, group: %s, path: \"%s\"}".formatted(group, path);
  }

  /**
   * @param fields JSON, with single quotes for double ones
   */
  public void put(String id, long version, String fields) {
    rows.put(id, append("{'id':'%s','version':%d,'fields':%s}".formatted(id, version, fields)));
  }

  public void remove(String id, long version) {
    append("{'id':'%s','version':%d}".formatted(id, version));
    rows.remove(id);
  }

  /** Keeps only each row's last line. */
  public void compact() {
    Path next = path.resolveSibling(path.getFileName() + ".next");
    try {
      Files.writeString(next, "file " + ++compactions + "\n" + String.join("", rows.values()));
      Files.move(next, path, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** As if the row's removal had been compacted away unread, once {@link #compact} is called. */
  public void forget(String id) {
    rows.remove(id);
  }

  private String append(String quoted) {
    String line = quoted.replace('\'', '"') + "\n";
    try {
      Files.writeString(path, line, StandardOpenOption.APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return line;
  }
}
