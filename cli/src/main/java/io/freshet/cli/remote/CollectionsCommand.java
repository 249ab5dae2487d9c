package io.freshet.cli.remote;

import io.freshet.cli.CommandException;
import io.freshet.client.FreshetClient;
import io.freshet.client.Request;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "collections",
    header = "Lists the collections, or drops one.",
    description = {
      "Example: freshet collections",
      "`freshet config apply FILE --collection NAME` makes one.",
      ""
    },
    subcommands = {CollectionsCommand.ListAll.class, CollectionsCommand.Drop.class})
public final class CollectionsCommand extends RemoteCommand {
  @Override
  protected int run(FreshetClient client) {
    return list(this, client);
  }

  private static int list(RemoteCommand command, FreshetClient client) {
    return command.print(
        client.call(Request.of("GET", "/v1/collections")),
        reply ->
            new TextTable()
                .properties("name", "items", "shards", "configuration")
                .print(reply.path("collections"), command.out()));
  }

  @Command(
      name = "list",
      header = "Lists the collections.",
      description = "Example: freshet collections list")
  static final class ListAll extends RemoteCommand {
    @Override
    protected int run(FreshetClient client) {
      return list(this, client);
    }
  }

  @Command(
      name = "drop",
      header = "Removes a collection and all its items for good.",
      description = "Example: freshet collections drop channels --yes")
  static final class Drop extends RemoteCommand {
    @Parameters(paramLabel = "NAME")
    private String name = "";

    @Option(names = "--yes", description = "Confirms it.")
    private boolean yes;

    @Override
    protected int run(FreshetClient client) {
      if (!yes) {
        err()
            .println(
                "This removes the collection "
                    + TextTable.printable(name)
                    + " and all its items for good.");
        if (!isAnsweredYes()) {
          throw new CommandException("nothing was dropped. If it is meant, confirm it with --yes");
        }
      }
      return print(
          client.command(Request.of("DELETE", "/v1/collections/%s", name).with("yes", true)),
          _ -> say("Dropped " + name + "."));
    }
  }
}
