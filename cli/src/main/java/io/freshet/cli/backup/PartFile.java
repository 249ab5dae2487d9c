package io.freshet.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingOutputStream;
import io.freshet.storage.Location;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.io.output.CloseShieldOutputStream;

/** A gzipped file of JSON lines, as it is written. */
final class PartFile implements Closeable {
  private static final String PREFIX = "freshet-part-";
  private static final String SUFFIX = ".jsonl.gz";
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int BATCH_LINES = 8000;

  /** With the line that passes it, a batch still fits in one request. */
  private static final int BATCH_BYTES = 512 << 10;

  private final Location file;
  private final Location.Draft draft;
  private final HashingOutputStream hashed;
  private final Writer out;
  private long lines;

  PartFile(Location folder) throws IOException {
    file = folder.resolve(PREFIX + UUID.randomUUID() + SUFFIX);
    draft = file.write();
    hashed = new HashingOutputStream(Hashing.sha256(), CloseShieldOutputStream.wrap(draft));
    out =
        new BufferedWriter(
            new OutputStreamWriter(new GZIPOutputStream(hashed, BUFFER_BYTES), UTF_8));
  }

  void add(String line) throws IOException {
    out.append(line).append('\n');
    lines++;
  }

  /** Makes the file durable. One without lines is no part. */
  List<Manifest.Part> finish() throws IOException {
    out.close();
    if (lines == 0) {
      return List.of();
    }
    String seal = draft.commit();
    return List.of(new Manifest.Part(file.name(), lines, hashed.hash().toString(), seal));
  }

  @Override
  public void close() throws IOException {
    draft.close();
  }

  static void readInBatches(Location file, Consumer<List<byte[]>> action) throws IOException {
    try (BufferedReader in =
        new BufferedReader(
            new InputStreamReader(new GZIPInputStream(file.read(), BUFFER_BYTES), UTF_8))) {
      for (List<byte[]> batch = nextBatch(in); !batch.isEmpty(); batch = nextBatch(in)) {
        action.accept(batch);
      }
    }
  }

  private static List<byte[]> nextBatch(BufferedReader in) throws IOException {
    List<byte[]> batch = new ArrayList<>();
    int bytes = 0;
    for (String line;
        batch.size() < BATCH_LINES && bytes < BATCH_BYTES && (line = in.readLine()) != null;
        bytes += batch.getLast().length) {
      batch.add(line.getBytes(UTF_8));
    }
    return batch;
  }

  /** Those of earlier backups, and of runs that failed. */
  static void deleteAllBut(Location folder, List<Manifest.Part> parts) throws IOException {
    Set<String> kept = parts.stream().map(Manifest.Part::file).collect(Collectors.toSet());
    for (Location file : folder.list()) {
      // A draft's name goes on after the suffix.
      if (file.name().startsWith(PREFIX)
          && file.name().contains(SUFFIX)
          && !kept.contains(file.name())) {
        file.delete();
      }
    }
  }
}
