package io.freshet.cli.remote;

import com.google.common.base.Strings;
import io.freshet.cli.Subcommand;
import io.freshet.client.FreshetClient;
import io.freshet.client.Request;
import io.freshet.control.CollectionId;
import io.freshet.model.config.Configuration;
import io.freshet.model.json.Json;
import io.freshet.sources.Finding;
import io.freshet.sources.Sources;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "sources",
    header = "Checks, lists and resumes connectors.",
    description = "Example: freshet sources check freshet.yaml",
    subcommands = {
      SourcesCommand.Check.class,
      SourcesCommand.ListAll.class,
      SourcesCommand.Resume.class,
      SourcesCommand.AcceptGap.class
    })
public final class SourcesCommand extends CommandGroup {
  static TextTable table() {
    return new TextTable()
        .column("source", source -> source.path("name").asString())
        .properties("kind", "state", "node", "changes")
        .column(
            "dead letters",
            source ->
                source.hasNonNull("dead_letters")
                    ? "%,d".formatted(source.path("dead_letters").asLong())
                    : "unknown")
        .properties("detail");
  }

  @Command(
      name = "check",
      header = "Dials a configuration's sources, and names each problem with its fix.",
      description = "Example: freshet sources check freshet.yaml")
  @SuppressWarnings("NullAway.Init") // picocli sets the fields
  static final class Check implements Subcommand {
    record Report(List<Finding> findings, List<Finding> unchecked, List<Finding> waived) {}

    @Spec private CommandSpec spec;

    @Parameters(paramLabel = "FILE", description = "The configuration. No cluster is needed.")
    private Path file;

    @Option(
        names = "--collection",
        paramLabel = "NAME",
        defaultValue = "${env:FRESHET_COLLECTION}",
        description =
            "The collection that the file is for (default: FRESHET_COLLECTION, else default).")
    private @Nullable String collection;

    @Option(names = "--json", description = "Prints JSON, for scripts.")
    private boolean json;

    @Override
    public Integer call() throws IOException {
      Configuration configuration = Configuration.parse(Files.readString(file));
      Sources.validate(configuration);
      List<Finding> findings =
          Strings.isNullOrEmpty(collection) || collection.equals(CollectionId.DEFAULT.name())
              ? Sources.check(configuration)
              : Sources.checkForAnotherCollection(configuration);
      List<Finding> unchecked = Sources.unchecked(configuration, false);
      List<Finding> waived = Sources.unchecked(configuration, true);
      boolean isSound = findings.isEmpty() && unchecked.isEmpty();
      PrintWriter out = spec.commandLine().getOut();
      if (json) {
        out.println(Json.MAPPER.writeValueAsString(new Report(findings, unchecked, waived)));
      } else {
        Stream.concat(findings.stream(), unchecked.stream())
            .forEach(finding ->
                out.printf(
                    "%s: %s%n  Fix: %s%n",
                    finding.source(), TextTable.printable(finding.problem()), finding.fix()));
        waived.forEach(note -> out.printf("Note: %s: %s%n", note.source(), note.problem()));
        if (isSound) {
          out.println("No problems found.");
        }
      }
      return isSound ? 0 : 1;
    }
  }

  @Command(
      name = "list",
      header = "Shows how each connector, lookup and derivation is doing.",
      description = "Example: freshet sources list")
  static final class ListAll extends RemoteCommand {
    @Override
    protected int run(FreshetClient client) {
      return print(
          client.call(Request.of("GET", "/v1/sources")),
          reply -> table().print(reply.path("sources"), out()));
    }
  }

  @Command(
      name = "accept-gap",
      header = "Serves viewers again, though a source may have missed takedowns and deletes.",
      description = "Example: freshet sources accept-gap moderation-events")
  static final class AcceptGap extends RemoteCommand {
    @Parameters(paramLabel = "SOURCE")
    private String source = "";

    @Override
    protected int run(FreshetClient client) {
      return print(
          client.command(Request.of("POST", "/v1/sources/%s/accept-gap", source)),
          reply ->
              say(
                  reply.path("accepted").asInt() == 0
                      ? source + " has no gap."
                      : "Accepted the gap of "
                          + source
                          + ". What it missed stays missing until a reload."));
    }
  }

  @Command(
      name = "resume",
      header =
          "Lets a paused source go on, or confirms that Debezium has sent its snapshot. Read 'sources list' first.",
      description = "Example: freshet sources resume catalog-db")
  static final class Resume extends RemoteCommand {
    @Parameters(paramLabel = "SOURCE")
    private String source = "";

    @Override
    protected int run(FreshetClient client) {
      return print(
          client.command(Request.of("POST", "/v1/sources/%s/resume", source)),
          _ -> say("Resumed " + source + "."));
    }
  }
}
