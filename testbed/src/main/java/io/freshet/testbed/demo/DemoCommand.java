package io.freshet.testbed.demo;

import io.freshet.cli.Subcommand;
import io.freshet.cli.cluster.ClusterCommand;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.testbed.bench.Scratch;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code freshet demo}. */
@Command(
    name = "demo",
    header = "Runs a three-node cluster with sample videos and live traffic, until Ctrl-C.",
    description = "Example: freshet demo")
@SuppressWarnings("NullAway.Init") // picocli sets the fields
public final class DemoCommand implements Subcommand {
  private static final Duration STATUS_GAP = Duration.ofSeconds(3);

  @Spec private CommandSpec spec;

  @Option(names = "--port", description = "The first HTTP port (default: ${DEFAULT-VALUE}).")
  private int port = ClusterCommand.DEFAULT_PORT;

  @Option(names = "--items", description = "Items to load (default: ${DEFAULT-VALUE}).")
  private int items = 10_000;

  @Option(names = "--rate", description = "Live changes a second (default: ${DEFAULT-VALUE}).")
  private int rate = 200;

  @Option(names = "--seconds", description = "Stops after so much live traffic.")
  private int seconds = Integer.MAX_VALUE;

  @Option(
      names = "--real-sources",
      description = "Feeds the cluster from PostgreSQL, whose server must be installed, and Kafka.")
  private boolean realSources;

  @Override
  public Integer call() throws IOException {
    PrintWriter out = spec.commandLine().getOut();
    try (Scratch scratch =
            new Scratch(Path.of(System.getProperty("java.io.tmpdir")), "freshet-demo-", false);
        Feed feed = feed()) {
      String yaml = feed.setUp(Files.createDirectory(scratch.path().resolve("sources")));
      out.println("Starting three nodes in " + scratch.path());
      try (LocalCluster cluster =
          LocalCluster.builder(scratch.path().resolve("cluster"))
              .forTrying()
              .port(port)
              .yaml(yaml)
              .start()) {
        out.printf("Loading %,d items from 12 sources%n", items);
        feed.load(cluster.urls(), items);
        suggest(feed, cluster, out);
        keepBusy(feed, out);
      }
    }
    return 0;
  }

  private Feed feed() {
    return realSources ? new RealSourcesFeed() : new WorkloadFeed();
  }

  private static void suggest(Feed feed, LocalCluster cluster, PrintWriter out) {
    out.printf(
        "%nFreshet serves at %s. Try these in another terminal:%n",
        String.join(", ", cluster.urls()));
    int number = 0;
    for (Feed.Suggestion suggestion : feed.suggestions(cluster.url(0))) {
      out.printf("%n%d. %s%n", ++number, suggestion.what());
      suggestion.commands().forEach(command -> out.println("   " + command));
    }
    out.printf("%nThe console is at %s/%n", cluster.url(0));
    out.printf("Ctrl-C stops the demo and deletes its data.%n%n");
  }

  /** On a terminal the status line is rewritten in place. Elsewhere it is printed once. */
  @SuppressWarnings("SystemConsoleNull") // since Java 25 it is null again without a terminal
  private void keepBusy(Feed feed, PrintWriter out) {
    boolean terminal = System.console() != null;
    for (long done = 0; done < seconds; done += STATUS_GAP.toSeconds()) {
      String status = feed.run(rate, STATUS_GAP);
      if (terminal) {
        out.printf("\r%-100s", status);
      } else if (done == 0) {
        out.println(status);
      }
    }
    out.println();
  }
}
