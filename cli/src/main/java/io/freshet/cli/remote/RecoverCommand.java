package io.freshet.cli.remote;

import io.freshet.cli.CommandException;
import io.freshet.client.FreshetClient;
import io.freshet.client.Request;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
    name = "recover",
    header = "Founds the control group anew, after most of its members are lost for good.",
    description = "Example: freshet recover --url https://d.example:7400")
public final class RecoverCommand extends RemoteCommand {
  private static final String PATH = "/v1/recovery";

  @Option(names = "--yes", description = "Accepts what may be lost, without being asked.")
  private boolean yes;

  @Override
  protected int run(FreshetClient client) {
    JsonNode plan = client.call(Request.of("GET", PATH));
    if (!plan.path("obstacles").isEmpty()) {
      throw new CommandException(
          "nothing was done, because " + joined(plan.path("obstacles"), "; "));
    }
    err().println("The control group has lost its majority. If you found it anew:");
    plan.path("risks").forEach(risk -> err().println("- " + TextTable.printable(risk.asString())));
    if (!yes && !isAnsweredYes()) {
      throw new CommandException("nothing was done. If that is acceptable, confirm it with --yes");
    }
    return print(
        client.call(Request.of("POST", PATH).with("yes", true)),
        done -> {
          say("The control group works again, on " + joined(done.path("members"), ", ") + ".");
          done.path("next_steps").forEach(step -> say("- " + step.asString()));
        });
  }

  private static String joined(JsonNode texts, String separator) {
    return texts.valueStream().map(JsonNode::asString).collect(Collectors.joining(separator));
  }
}
