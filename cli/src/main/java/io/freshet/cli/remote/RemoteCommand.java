package io.freshet.cli.remote;

import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import io.freshet.cli.CommandException;
import io.freshet.cli.Subcommand;
import io.freshet.cli.cluster.ClusterCommand;
import io.freshet.client.ClientBuilder;
import io.freshet.client.FreshetClient;
import io.freshet.client.FreshetException;
import io.freshet.control.CollectionId;
import io.freshet.model.InvalidInputException;
import java.io.Console;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/** A command that needs a cluster: the flags that reach one, and the two forms of output. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields
public abstract class RemoteCommand implements Subcommand {
  private static final String DEFAULT_URL = "http://127.0.0.1:" + ClusterCommand.DEFAULT_PORT;

  @Spec private CommandSpec spec;

  @Option(
      names = "--url",
      order = 100,
      split = ",",
      paramLabel = "URL",
      defaultValue = "${env:FRESHET_URL:-" + DEFAULT_URL + "}",
      description = "One gateway, or several (default: FRESHET_URL, else " + DEFAULT_URL + ").")
  private String[] urls;

  @Option(
      names = "--key-file",
      order = 101,
      paramLabel = "FILE",
      description = "Holds the API key (default: the key in FRESHET_API_KEY).")
  private @Nullable Path keyFile;

  @Option(
      names = "--ca",
      order = 102,
      paramLabel = "FILE",
      defaultValue = "${env:FRESHET_CA}",
      description = "The cluster's ca.pem (default: FRESHET_CA).")
  private @Nullable Path authority;

  @Option(
      names = "--collection",
      order = 99,
      split = ",",
      paramLabel = "NAME",
      description = "The collection (default: FRESHET_COLLECTION, else default).")
  private @Nullable List<String> collections;

  @Option(names = "--json", order = 103, description = "Prints JSON, for scripts.")
  private boolean json;

  @Override
  public final Integer call() throws IOException {
    try (FreshetClient client = connect(Duration.ofSeconds(3))) {
      return run(client);
    } catch (FreshetException e) {
      throw switch (e.code()) {
        case "invalid", "unknown_collection" ->
            new InvalidInputException(String.valueOf(e.getMessage()));
        case "untrusted" ->
            new CommandException(e.getMessage() + "; name the cluster's ca.pem with --ca");
        case "unauthenticated" -> new CommandException(e.getMessage() + "; see --key-file");
        default -> new CommandException(String.valueOf(e.getMessage()));
      };
    }
  }

  /** Does the command's work, and gives its exit code. */
  protected abstract int run(FreshetClient client) throws IOException;

  /**
   * @param retryFor how long a call may go on failing
   */
  protected final FreshetClient connect(Duration retryFor) throws IOException {
    // A key is no flag, since other users can read a process's arguments.
    String key =
        keyFile != null ? Files.readString(keyFile).strip() : System.getenv("FRESHET_API_KEY");
    try {
      ClientBuilder builder = FreshetClient.builder(urls).retryFor(retryFor);
      if (key != null && !key.isEmpty()) {
        builder.apiKey(key);
      }
      if (authority != null) {
        builder.trust(authority);
      }
      return builder.build().collection(collection());
    } catch (IllegalArgumentException e) {
      throw new InvalidInputException(String.valueOf(e.getMessage()));
    }
  }

  /**
   * Those that the flag or the environment names, for a command that takes several; empty if
   * neither does.
   */
  protected final List<String> namedCollections() {
    String preset = System.getenv("FRESHET_COLLECTION");
    List<String> named =
        collections != null
            ? collections
            : Strings.isNullOrEmpty(preset) ? List.of() : List.of(preset);
    named.forEach(CollectionId::checkName);
    return named;
  }

  /** Those that the flag names, whatever the environment says. */
  protected final List<String> flaggedCollections() {
    return collections == null ? List.of() : namedCollections();
  }

  /** The one that this command's client reaches. */
  protected String collection() {
    if (namedCollections().size() > 1) {
      throw new InvalidInputException("this command takes one --collection");
    }
    return Iterables.getOnlyElement(namedCollections(), CollectionId.DEFAULT.name());
  }

  /** Prints a result as JSON, or else for people. Gives the exit code of success. */
  protected final int print(JsonNode result, Consumer<JsonNode> forPeople) {
    if (json) {
      out().println(result);
    } else {
      forPeople.accept(result);
    }
    return 0;
  }

  /** Prints one line, which may hold users' text. */
  protected final void say(String line) {
    out().println(TextTable.printable(line));
  }

  /** Asks at the terminal. Without one, the answer is no. */
  protected final boolean isAnsweredYes() {
    out().flush();
    err().flush();
    return Optional.ofNullable(System.console())
        .filter(Console::isTerminal)
        .map(console -> console.readLine("Type yes to go ahead: "))
        .filter("yes"::equals)
        .isPresent();
  }

  final List<String> urls() {
    return List.of(urls);
  }

  protected final PrintWriter out() {
    return spec.commandLine().getOut();
  }

  protected final PrintWriter err() {
    return spec.commandLine().getErr();
  }
}
