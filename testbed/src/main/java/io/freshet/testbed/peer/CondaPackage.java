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

/** The peers that conda-forge has. Each gets an environment of its own, with its JDK. */
public enum CondaPackage {
  OPENSEARCH("OpenSearch", "opensearch", "3.5.0", "--peer-home"),
  SOLR("Solr", "apache-solr", "10.0.0", "--solr-home");

  private final String title;
  private final String name;
  private final String version;
  private final String flag;

  CondaPackage(String title, String name, String version, String flag) {
    this.title = title;
    this.name = name;
    this.version = version;
    this.flag = flag;
  }

  /** The given environment, or else one in the user's cache, which is installed if need be. */
  public Path find(@Nullable Path given, Consumer<String> progress) {
    Path environment =
        given != null ? given.toAbsolutePath() : cache().resolve(name + "-" + version);
    if (!Files.isDirectory(home(environment))) {
      if (given != null) {
        throw new InvalidInputException(
            given + " is no conda environment with " + title + " in it");
      }
      progress.accept(
          "installing " + title + " " + version + " from conda-forge in " + environment);
      install(environment);
    }
    return environment;
  }

  Path home(Path environment) {
    return environment.resolve("libexec").resolve(name);
  }

  static boolean isRoot() {
    return new UnixSystem().getUid() == 0;
  }

  private static Path cache() {
    return isRoot()
        ? Path.of("/var/cache/freshet")
        : Path.of(System.getProperty("user.home"), ".cache", "freshet");
  }

  private void install(Path environment) {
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
            name + "=" + version);
    String advice = "; run '" + String.join(" ", command) + "', or give " + flag;
    try {
      Process micromamba =
          new ProcessBuilder(command)
              .redirectOutput(Redirect.DISCARD)
              .redirectError(Redirect.INHERIT)
              .start();
      if (micromamba.onExit().join().exitValue() != 0) {
        throw new CommandException(title + " could not be installed" + advice);
      }
    } catch (IOException e) {
      throw new CommandException("micromamba is needed to install " + title + advice, e);
    }
  }
}
