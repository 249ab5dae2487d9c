package io.freshet.cli.remote;

import io.freshet.client.FreshetClient;
import io.freshet.client.Request;
import picocli.CommandLine.Command;

@Command(
    name = "fence",
    header = "Marks this moment, for 'import --as-of' or '--fence'. Run it before the export.",
    description =
        "Example: F=$(freshet fence); ./export > views.csv; freshet import views.csv --group engagement --as-of $F")
public final class FenceCommand extends RemoteCommand {
  @Override
  protected int run(FreshetClient client) {
    return print(
        client.call(Request.of("GET", "/v1/fence")),
        reply -> say(reply.required("dated").asString()));
  }
}
