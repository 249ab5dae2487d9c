package io.freshet.testbed.bench;

import io.freshet.model.InvalidInputException;
import io.freshet.testbed.load.Http;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that say where a running cluster is. */
class ClusterOptions {
  @Option(
      names = "--url",
      split = ",",
      description =
          "The nodes of a running cluster to load, in place of a new one. CPU is counted for these.")
  List<String> urls = List.of();

  @Option(
      names = "--key-file",
      description = "Holds an admin key (default: the key in FRESHET_API_KEY).")
  @Nullable Path keyFile;

  @Option(
      names = "--ca",
      defaultValue = "${env:FRESHET_CA}",
      description = "The cluster's ca.pem (default: FRESHET_CA).")
  @Nullable Path authority;

  boolean usesTls() {
    return urls.stream().anyMatch(url -> url.startsWith("https:"));
  }

  boolean isRemote() {
    return !urls.isEmpty();
  }

  Http connect(Duration timeout) throws IOException {
    for (String url : urls) {
      if (!url.matches("https?://[^/]+/?")) {
        throw new InvalidInputException(
            "--url takes addresses such as http://host:7400, not '" + url + "'");
      }
    }
    List<String> bare = urls.stream().map(url -> url.replaceAll("/$", "")).toList();
    String key =
        keyFile != null ? Files.readString(keyFile).strip() : System.getenv("FRESHET_API_KEY");
    return new Http(bare, authority, key, timeout);
  }

  /** The same flags for one of the other commands, with the first node. */
  List<String> asFlags() {
    return Stream.of(
            Stream.of("--url=" + urls.getFirst()),
            Stream.ofNullable(keyFile).map(file -> "--key-file=" + file),
            Stream.ofNullable(authority).map(file -> "--ca=" + file))
        .flatMap(flags -> flags)
        .toList();
  }
}
