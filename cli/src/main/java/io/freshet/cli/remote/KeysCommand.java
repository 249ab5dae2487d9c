package io.freshet.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.client.FreshetClient;
import io.freshet.client.Request;
import io.freshet.control.CollectionId;
import io.freshet.model.InvalidInputException;
import io.freshet.model.json.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "keys",
    header = "Makes, lists, revokes and resumes API keys.",
    description = "Example: freshet keys create website --role search",
    subcommands = {
      KeysCommand.Create.class,
      KeysCommand.ListAll.class,
      KeysCommand.Revoke.class,
      KeysCommand.Resume.class
    })
public final class KeysCommand extends CommandGroup {
  @Command(
      name = "create",
      header = "Makes a key and prints it. It cannot be shown again.",
      description = "Example: freshet keys create scorer --role write --group quality > scorer.key")
  static final class Create extends RemoteCommand {
    @Parameters(paramLabel = "NAME")
    private String name = "";

    @Option(
        names = "--role",
        required = true,
        split = ",",
        paramLabel = "ROLE",
        description = "Any of search, hidden, write, feed, monitor, admin.")
    private List<String> roles = new ArrayList<>();

    @Option(
        names = "--group",
        split = ",",
        paramLabel = "GROUP",
        description = "The groups that it may write.")
    private List<String> groups = new ArrayList<>();

    @Option(
        names = "--filter",
        paramLabel = "JSON",
        description = "It reads only the items that pass this filter, as /v1/search takes it.")
    private @Nullable String filter;

    @Option(
        names = "--field",
        split = ",",
        paramLabel = "FIELD",
        description = "It reads only these groups and fields, such as catalog.title.")
    private @Nullable List<String> fields;

    /** Here the flag names those that the key reaches. */
    @Override
    protected String collection() {
      return CollectionId.DEFAULT.name();
    }

    @Override
    protected int run(FreshetClient client) {
      Map<String, Object> key =
          new HashMap<>(Map.of("name", name, "roles", roles, "groups", groups));
      if (filter != null) {
        if (!(Json.readTree(filter.getBytes(UTF_8)) instanceof ObjectNode object)) {
          throw new InvalidInputException("--filter must be a JSON object");
        }
        key.put("filter", object);
      }
      if (fields != null) {
        key.put("fields", fields);
      }
      // A preset collection must not keep a script from making an admin's key.
      List<String> reached = roles.contains("admin") ? flaggedCollections() : namedCollections();
      if (!reached.isEmpty()) {
        key.put("collections", reached);
      }
      Request request = Request.of("POST", "/v1/keys").withJson(key);
      return print(client.command(request), reply -> say(reply.path("key").asString()));
    }
  }

  @Command(
      name = "list",
      header = "Lists the keys' names and roles.",
      description = "Example: freshet keys list")
  static final class ListAll extends RemoteCommand {
    @Override
    protected int run(FreshetClient client) {
      return print(
          client.call(Request.of("GET", "/v1/keys")),
          reply -> {
            TextTable table =
                new TextTable().properties("name", "roles", "groups", "filter", "fields");
            for (String rare : List.of("collections", "suspended")) {
              if (reply.path("keys").valueStream().anyMatch(key -> key.has(rare))) {
                table = table.properties(rare);
              }
            }
            table.print(reply.path("keys"), out());
          });
    }
  }

  @Command(
      name = "revoke",
      header = "Revokes a key. Nodes refuse it within 2 seconds, or 5 minutes if they are cut off.",
      description = "Example: freshet keys revoke website")
  static final class Revoke extends RemoteCommand {
    @Parameters(paramLabel = "NAME")
    private String name = "";

    @Override
    protected int run(FreshetClient client) {
      return print(
          client.command(Request.of("DELETE", "/v1/keys/%s", name)),
          reply -> {
            say("Revoked " + name + ".");
            reply
                .path("unconfirmed")
                .forEach(node ->
                    say(
                        node.asString()
                            + " did not confirm it. If it is running, it may still take the key."));
            say(
                "Even a node that is cut off will have stopped reading and writing with it by "
                    + reply.path("refused_everywhere_by").asString()
                    + ".");
          });
    }
  }

  @Command(
      name = "resume",
      header = "Puts keys back in force that `freshet recover` has suspended.",
      description = "Example: freshet keys resume website scorer")
  static final class Resume extends RemoteCommand {
    @Parameters(paramLabel = "NAME", arity = "1..*")
    private List<String> names = new ArrayList<>();

    @Override
    protected int run(FreshetClient client) {
      for (String name : names) {
        print(
            client.command(Request.of("POST", "/v1/keys/%s/resume", name).safeToRepeat()),
            _ -> say(name + " works again."));
      }
      return 0;
    }
  }
}
