package io.freshet.search.index.upkeep;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;

/** The files that one checkpoint needs. A copy of the index gets these and no others. */
public final class NamedFiles {
  private final Map<Path, OptionalLong> files = new LinkedHashMap<>();

  /** For a file that is whole by the time that the checkpoint is. */
  public void add(Path file) {
    files.put(file, OptionalLong.empty());
  }

  /** For a file of which only the first bytes count. */
  public void add(Path file, long bytes) {
    files.put(file, OptionalLong.of(bytes));
  }

  /** In the order in which they were added. Call it once the checkpoint is durable. */
  public Map<Path, Long> sizes() throws IOException {
    Map<Path, Long> sizes = new LinkedHashMap<>();
    for (Map.Entry<Path, OptionalLong> file : files.entrySet()) {
      OptionalLong bytes = file.getValue();
      sizes.put(file.getKey(), bytes.isPresent() ? bytes.getAsLong() : Files.size(file.getKey()));
    }
    return sizes;
  }
}
