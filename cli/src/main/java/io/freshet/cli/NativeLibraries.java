package io.freshet.cli;

import io.freshet.model.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** RocksDB, Netty and the compressors unpack their native code into the temporary folder. */
public final class NativeLibraries {
  private NativeLibraries() {}

  /** Names the cause and the remedy if they could not be loaded from there. */
  public static void requireUsableFolder() {
    Path folder = Path.of(System.getProperty("java.io.tmpdir"));
    try {
      Path probe = Files.createTempFile(folder, "freshet", ".probe");
      boolean mayRun = probe.toFile().setExecutable(true) && Files.isExecutable(probe);
      Files.delete(probe);
      if (!mayRun) {
        throw unusable(folder, "is mounted noexec");
      }
    } catch (IOException e) {
      throw unusable(folder, "cannot be written");
    }
  }

  private static InvalidInputException unusable(Path folder, String why) {
    return new InvalidInputException(
        "the temporary folder %s %s, so native libraries cannot be loaded from it. Name another with FRESHET_JAVA_OPTS=-Djava.io.tmpdir=DIR"
            .formatted(folder, why));
  }
}
