package io.freshet.cli.remote;

import io.freshet.client.FreshetClient;
import io.freshet.client.Request;
import io.freshet.server.jobs.TimeLeft;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    name = "jobs",
    header = "Lists and cancels imports, backups and restores.",
    description = "Example: freshet jobs list",
    subcommands = {JobsCommand.ListAll.class, JobsCommand.Cancel.class})
public final class JobsCommand extends CommandGroup {
  /** Of a job, a split or an index; empty if it is not known. */
  static String timeLeft(JsonNode work) {
    return work.hasNonNull("seconds_left")
        ? TimeLeft.describe(work.get("seconds_left").asLong())
        : "";
  }

  @Command(
      name = "list",
      header = "Lists the jobs with their progress, the newest first.",
      description = "Example: freshet jobs list")
  static final class ListAll extends RemoteCommand {
    @Override
    protected int run(FreshetClient client) {
      TextTable table =
          new TextTable()
              .properties("name", "group", "state")
              .column("progress", job -> Math.round(100 * job.path("progress").asDouble()) + "%")
              .column("left", JobsCommand::timeLeft)
              .column("rows", ListAll::rows)
              .properties("outcomes", "updated_at", "input", "step", "error");
      return print(
          client.call(Request.of("GET", "/v1/jobs")),
          reply -> table.print(reply.path("jobs"), out()));
    }

    /** An importer writes ahead of its last report. */
    private static String rows(JsonNode job) {
      return (job.path("state").asString().equals("done") ? "" : "at least ")
          + job.path("rows").asLong();
    }
  }

  @Command(
      name = "cancel",
      header = "Stops a job. The rows that it has written stay.",
      description = "Example: freshet jobs cancel import-3f9a1c07d2e4")
  static final class Cancel extends RemoteCommand {
    @Parameters(paramLabel = "NAME")
    private String name = "";

    @Override
    protected int run(FreshetClient client) {
      return print(
          client.command(Request.of("POST", "/v1/jobs/%s/cancel", name).safeToRepeat()),
          _ -> say("Cancelled " + name + "."));
    }
  }
}
