package io.freshet.cli.remote;

import com.google.common.util.concurrent.Uninterruptibles;
import io.freshet.client.FreshetClient;
import io.freshet.client.Request;
import java.time.Duration;
import picocli.CommandLine.Command;
import tools.jackson.databind.JsonNode;

@Command(
    name = "load",
    header = "Keeps a new cluster closed during its first load, which is then faster.",
    description = "Example: freshet load begin; freshet import ...; freshet load finish",
    subcommands = {LoadCommand.Begin.class, LoadCommand.Finish.class})
public final class LoadCommand extends CommandGroup {
  @Command(
      name = "begin",
      header = "Closes the cluster to viewers. One node of each shard then builds its index.",
      description = "Example: freshet load begin")
  static final class Begin extends RemoteCommand {
    @Override
    protected int run(FreshetClient client) {
      return print(
          client.call(Request.of("POST", "/v1/load/begin")),
          _ ->
              say(
                  "The cluster is closed to viewers. Load it, and then run 'freshet load finish'."));
    }
  }

  @Command(
      name = "finish",
      header = "Copies each index to its other nodes, and opens the cluster.",
      description = "Example: freshet load finish")
  static final class Finish extends RemoteCommand {
    private static final Duration BETWEEN_REQUESTS = Duration.ofSeconds(1);

    @Override
    protected int run(FreshetClient client) {
      Request finish = Request.of("POST", "/v1/load/finish");
      JsonNode load = client.call(finish);
      for (int told = 0;
          !load.path("state").asString().equals("open");
          load = client.call(finish)) {
        int awaited = load.path("awaited_shards").size();
        if (awaited != told) {
          err().printf("Shards that wait for a second search copy: %d%n", awaited);
          err().flush();
          told = awaited;
        }
        Uninterruptibles.sleepUninterruptibly(BETWEEN_REQUESTS);
      }
      return print(load, _ -> say("The cluster is open."));
    }
  }
}
