package io.freshet.server.backup.folder;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingOutputStream;
import com.google.common.primitives.Ints;
import io.freshet.storage.Location;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * One file of a backup, as it is written. It holds either {@linkplain Block blocks}, each after its
 * length in four bytes, or gzipped JSON lines. What is added first decides which.
 */
public final class PartFile implements Closeable {
  static final String BLOCKS = ".rows";
  static final int BUFFER_BYTES = 1 << 16;
  private static final String LINES = ".jsonl.gz";
  private static final String PREFIX = "freshet-part-";

  private record Open(String name, Location.Draft draft, HashingOutputStream out) {}

  private final Location folder;
  private @Nullable Open open;
  private @Nullable GZIPOutputStream gzip;
  private @Nullable Long hash;
  private long lines;
  private long blockBytes;

  public PartFile(Location folder) {
    this.folder = folder;
  }

  public void add(String line) throws IOException {
    if (gzip == null) {
      gzip = new GZIPOutputStream(open(LINES), BUFFER_BYTES);
    }
    gzip.write((line + "\n").getBytes(UTF_8));
    lines++;
  }

  public void add(Block block) throws IOException {
    OutputStream out = open(BLOCKS);
    out.write(Ints.toByteArray(block.frame().length));
    out.write(block.frame());
    lines += block.cells();
    blockBytes += block.frame().length;
    hash = block.lastHash();
  }

  private OutputStream open(String suffix) throws IOException {
    if (open == null) {
      String name = PREFIX + UUID.randomUUID() + suffix;
      Location.Draft draft = folder.resolve(name).write();
      open = new Open(name, draft, new HashingOutputStream(Hashing.sha256(), draft));
    }
    if (!open.name().endsWith(suffix)) {
      throw new IllegalStateException("a part holds blocks or lines, and not both");
    }
    return open.out();
  }

  public long blockBytes() {
    return blockBytes;
  }

  /** Makes the file durable. One without content is no part. */
  public List<Manifest.Part> finish() throws IOException {
    if (open == null) {
      return List.of();
    }
    if (gzip != null) {
      gzip.finish();
    }
    String seal = open.draft().commit();
    return List.of(new Manifest.Part(open.name(), lines, open.out().hash().toString(), seal, hash));
  }

  @Override
  public void close() throws IOException {
    if (open != null) {
      try (var _ = open.draft()) {
        if (gzip != null) {
          gzip.close();
        }
      }
    }
  }

  /** Those of earlier backups, and of runs that failed. */
  static void deleteAllBut(Location folder, List<Manifest.Part> parts, Location.Lock lock)
      throws IOException {
    Set<String> kept = parts.stream().map(Manifest.Part::file).collect(Collectors.toSet());
    List<Location> files = folder.list();
    // A run that has stood still must not take its successor's parts for leftovers.
    lock.confirm();
    for (Location file : files) {
      // A draft's name goes on after the suffix.
      if (file.name().startsWith(PREFIX)
          && (file.name().contains(LINES) || file.name().contains(BLOCKS))
          && !kept.contains(file.name())) {
        file.delete();
      }
    }
  }
}
