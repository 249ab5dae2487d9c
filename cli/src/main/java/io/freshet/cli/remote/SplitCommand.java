package io.freshet.cli.remote;

import static java.util.Objects.requireNonNull;

import io.freshet.client.FreshetClient;
import io.freshet.client.Request;
import io.freshet.model.InvalidInputException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "split",
    header = "Splits shards while serving, the widest first, until there are N.",
    description = {"Example: freshet split 6", "Shards are never merged again.", ""})
public final class SplitCommand extends RemoteCommand {
  @Parameters(paramLabel = "N", arity = "0..1", description = "How many shards there should be.")
  private @Nullable Integer shards;

  @Option(
      names = "--automatic",
      arity = "1",
      paramLabel = "true|false",
      description = "In place of N: whether shards are split as nodes join and items pile up.")
  private @Nullable Boolean automatic;

  @Override
  protected int run(FreshetClient client) {
    if ((shards == null) == (automatic == null)) {
      throw new InvalidInputException("give either the number of shards, or --automatic");
    }
    Map<String, Object> body =
        shards != null ? Map.of("shards", shards) : Map.of("automatic", requireNonNull(automatic));
    return print(
        client.command(Request.of("PUT", "/v1/shards").withJson(body)),
        _ ->
            say(
                shards != null
                    ? "Splitting into " + shards + " shards. 'freshet status' shows the progress."
                    : "Automatic splits are "
                        + (Boolean.TRUE.equals(automatic)
                            ? "on."
                            : "off. Those under way will end.")));
  }
}
