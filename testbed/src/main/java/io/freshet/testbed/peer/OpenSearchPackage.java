package io.freshet.testbed.peer;

import com.sun.security.auth.module.UnixSystem;
import io.freshet.cli.CommandException;
import io.freshet.model.InvalidInputException;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The conda environment that holds OpenSearch and its JDK. */
public final class OpenSearchPackage {
  private static final String VERSION = "3.5.0";

  private OpenSearchPackage() {}

  /** The given environment, or else one in the user's cache, which is installed if need be. */
  public static Path find(@Nullable Path given, Consumer<String> progress) throws IOException {
    Path environment =
        given != null ? given.toAbsolutePath() : cache().resolve("opensearch-" + VERSION);
    if (!Files.isDirectory(home(environment))) {
      if (given != null) {
        throw new InvalidInputException(given + " is no conda environment with OpenSearch in it");
      }
      progress.accept("installing OpenSearch " + VERSION + " from conda-forge in " + environment);
      install(environment);
    }
    // The package ships neither, and OpenSearch needs both.
    Files.createDirectories(home(environment).resolve("plugins"));
    Files.createDirectories(home(environment).resolve("extensions"));
    return environment;
  }

  static Path home(Path environment) {
    return environment.resolve("libexec/opensearch");
  }

  /** OpenSearch refuses to run as root, so root runs it as nobody. */
  static boolean isRoot() {
    return new UnixSystem().getUid() == 0;
  }

  private static Path cache() {
    return isRoot()
        ? Path.of("/var/cache/freshet")
        : Path.of(System.getProperty("user.home"), ".cache", "freshet");
  }

  private static void install(Path environment) {
    List<String> command =
        List.of(
            "micromamba",
            "create",
            "-y",
            "-q",
            "-p",
            environment.toString(),
            "-c",
            "conda-forge",
            "opensearch=" + VERSION);
    String advice = "; run '" + String.join(" ", command) + "', or give --peer-home";
    try {
      Process micromamba =
          new ProcessBuilder(command)
              .redirectOutput(Redirect.DISCARD)
              .redirectError(Redirect.INHERIT)
              .start();
      if (micromamba.onExit().join().exitValue() != 0) {
        throw new CommandException("OpenSearch could not be installed" + advice);
      }
    } catch (IOException e) {
      throw new CommandException("micromamba is needed to install OpenSearch" + advice, e);
    }
  }
}
