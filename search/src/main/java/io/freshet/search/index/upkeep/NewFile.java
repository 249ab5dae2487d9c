package io.freshet.search.index.upkeep;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.OutputStreamIndexOutput;

/** Lucene's folders write 8 KiB at a time, which costs the kernel several times what it need. */
public final class NewFile {
  private static final int BUFFER_BYTES = 256 << 10;

  private NewFile() {}

  public static IndexOutput create(Path path) throws IOException {
    return new OutputStreamIndexOutput(
        path.toString(),
        path.getFileName().toString(),
        Files.newOutputStream(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
        BUFFER_BYTES);
  }
}
