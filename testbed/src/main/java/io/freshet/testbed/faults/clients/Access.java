package io.freshet.testbed.faults.clients;

import static java.util.Objects.requireNonNullElse;

import io.freshet.cli.Main;
import io.freshet.client.ClientBuilder;
import io.freshet.client.FreshetClient;
import io.freshet.control.CollectionId;
import io.freshet.testbed.load.Http;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The ways into a cluster: plain HTTP, the Java client and the command line.
 *
 * @param authority null for a cluster without credentials
 * @param keyFile holds an admin key. Without it, the key is that in {@code FRESHET_API_KEY}.
 * @param collection null to name none, as a user of a cluster with one collection does
 */
public record Access(
    List<String> urls,
    @Nullable Path authority,
    @Nullable Path keyFile,
    @Nullable String collection) {
  public Access(List<String> urls, @Nullable Path authority, @Nullable Path keyFile) {
    this(urls, authority, keyFile, null);
  }

  public Access in(String name) {
    return new Access(urls, authority, keyFile, name);
  }

  /** Whether it leads to another collection than {@code default}. */
  boolean isOfAnother() {
    return collection != null && !collection.equals(CollectionId.DEFAULT.name());
  }

  /** How long a client waits for an answer. It is above the longest wait that a node makes. */
  private static final Duration TIMEOUT = Duration.ofSeconds(6);

  public record Exit(int code, String output) {
    /** Whether it is the tidy failure of a command that could not reach the cluster. */
    boolean asksForRerun() {
      return code == 1 && output.contains("freshet: ") && !output.contains("which is a bug");
    }
  }

  public Http http() {
    return http(TIMEOUT);
  }

  Http http(Duration timeout) {
    return new Http(urls, authority, key(), timeout).aimedAt(isOfAnother() ? collection : null);
  }

  /** A client that shares nothing with {@link #http}, and reads a reply only when asked to. */
  HttpClient separateClient() {
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    if (authority != null) {
      try {
        SslContext trust =
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(authority.toFile())
                .build();
        builder.sslContext(((JdkSslContext) trust).context());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return builder.build();
  }

  HttpRequest.Builder request(URI uri) {
    HttpRequest.Builder request = HttpRequest.newBuilder(uri);
    String key = key();
    return key == null ? request : request.header("Authorization", "Bearer " + key);
  }

  FreshetClient client() {
    ClientBuilder builder = FreshetClient.builder(urls.toArray(String[]::new));
    if (authority != null) {
      builder.trust(authority);
    }
    String key = key();
    return (key == null ? builder : builder.apiKey(key))
        .build()
        .collection(requireNonNullElse(collection, CollectionId.DEFAULT.name()));
  }

  /** Runs a {@code freshet} command against the cluster, in this process. */
  public Exit run(String... command) {
    List<String> arguments = new ArrayList<>(List.of(command));
    arguments.add("--url=" + String.join(",", urls));
    if (authority != null) {
      arguments.add("--ca=" + authority);
    }
    if (collection != null) {
      arguments.add("--collection=" + collection);
    }
    if (keyFile != null) {
      arguments.add("--key-file=" + keyFile);
    }
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    int code =
        Main.commandLine().setOut(writer).setErr(writer).execute(arguments.toArray(String[]::new));
    return new Exit(code, output.toString().strip());
  }

  private @Nullable String key() {
    try {
      return keyFile == null ? System.getenv("FRESHET_API_KEY") : Files.readString(keyFile).strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
