package io.freshet.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.runtime.disk.DurableFiles;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** A gzipped file of JSON lines, as it is written. */
final class PartFile implements Closeable {
  private static final String PREFIX = "freshet-part-";
  private static final String SUFFIX = ".jsonl.gz";
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int BATCH_LINES = 8000;

  /** With the line that passes it, a batch still fits in one request. */
  private static final int BATCH_BYTES = 512 << 10;

  private final Path file;
  private final Writer out;
  private long lines;

  PartFile(Path folder) throws IOException {
    // Like the manifest it is made as a temporary file, which only its owner can read.
    file = Files.createTempFile(folder, PREFIX, SUFFIX);
    out =
        new BufferedWriter(
            new OutputStreamWriter(
                new GZIPOutputStream(Files.newOutputStream(file), BUFFER_BYTES), UTF_8));
  }

  void add(String line) throws IOException {
    out.append(line).append('\n');
    lines++;
  }

  /** Makes the file durable. One without lines is no part. */
  List<Manifest.Part> finish() throws IOException {
    close();
    DurableFiles.sync(file);
    return lines == 0
        ? List.of()
        : List.of(new Manifest.Part(file.getFileName().toString(), lines, Manifest.sha256(file)));
  }

  @Override
  public void close() throws IOException {
    out.close();
  }

  static void readInBatches(Path file, Consumer<List<byte[]>> action) throws IOException {
    try (BufferedReader in =
        new BufferedReader(
            new InputStreamReader(
                new GZIPInputStream(Files.newInputStream(file), BUFFER_BYTES), UTF_8))) {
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
  static void deleteAllBut(Path folder, List<Manifest.Part> parts) throws IOException {
    Set<String> kept = parts.stream().map(Manifest.Part::file).collect(Collectors.toSet());
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, PREFIX + "*" + SUFFIX)) {
      for (Path file : files) {
        if (!kept.contains(file.getFileName().toString())) {
          Files.delete(file);
        }
      }
    }
  }
}
