package io.freshet.testbed.intake;

import io.freshet.cli.Subcommand;
import io.freshet.cli.cluster.Quillmarket;
import io.freshet.cli.files.Column;
import io.freshet.cli.files.FileOptions;
import io.freshet.cli.files.TypedRows;
import io.freshet.model.Change;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldType;
import io.freshet.model.json.ChangeReader;
import io.freshet.model.json.Json;
import io.freshet.storage.Location;
import io.freshet.testbed.workload.Catalogue;
import io.freshet.testbed.workload.ChangeStream;
import io.freshet.testbed.workload.Items;
import io.freshet.testbed.workload.Mix;
import io.freshet.testbed.workload.Write;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "bench-intake",
    header = "Times the parser of changes, or the readers of files.",
    description = "Example: freshet bench-intake scores.csv scores.parquet")
@SuppressWarnings("NullAway.Init") // picocli sets the fields
public final class IntakeBenchCommand implements Subcommand {
  private static final int LINES = 100_000;
  private static final int ROUNDS = 15;
  private static final long SEED = 1;

  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "FILE",
      description = "Files with the columns id and score. None: the workload's changes.")
  private List<Path> files = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    if (files.isEmpty()) {
      timeChanges(spec.commandLine().getOut());
    }
    for (Path file : files) {
      timeFile(file, spec.commandLine().getOut());
    }
    return 0;
  }

  private static void timeChanges(PrintWriter out) {
    Configuration configuration = Configuration.parse(Quillmarket.yaml());
    Catalogue catalogue = new Catalogue(SEED);
    ChangeStream stream = new ChangeStream(SEED, LINES, Mix.QUILLMARKET);
    Map<String, List<byte[]>> linesByGroup = new TreeMap<>();
    for (int number = 0; number < LINES; number++) {
      Write write = stream.at(number);
      byte[] line =
          Json.render(json -> {
            json.writeStartObject().writeStringProperty("id", Items.id(write.item()));
            json.writeStringProperty("group", write.group().label())
                .writeNumberProperty("version", write.version());
            catalogue.writeFields(
                json.writeObjectPropertyStart("fields"),
                write.item(),
                write.group(),
                write.version());
            json.writeEndObject().writeEndObject();
          });
      for (String group : List.of(write.group().label(), "(the mix)")) {
        linesByGroup.computeIfAbsent(group, _ -> new ArrayList<>()).add(line);
      }
    }
    ChangeReader reader = new ChangeReader(configuration);
    linesByGroup.forEach((group, lines) -> {
      long[] nanos =
          LongStream.generate(() -> timeLines(reader, lines)).limit(ROUNDS).sorted().toArray();
      out.printf(
          "%-14s %5.0f bytes %7.2f us a line%n",
          group,
          lines.stream().mapToInt(line -> line.length).average().orElseThrow(),
          nanos[ROUNDS / 2] / 1e3 / lines.size());
    });
  }

  private static long timeLines(ChangeReader reader, List<byte[]> lines) {
    Change[] changes = new Change[lines.size()];
    long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    Arrays.setAll(changes, at -> reader.read(lines.get(at), 0, lines.get(at).length));
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
  }

  private static void timeFile(Path file, PrintWriter out) throws IOException {
    FileOptions options = new FileOptions();
    long start = System.nanoTime();
    long rows = 0;
    try (TypedRows in =
        TypedRows.open(
            Location.of(file),
            List.of(Column.id(options), Column.field("score", FieldType.DOUBLE, options)),
            options)) {
      while (in.next() != null) {
        rows++;
      }
    }
    out.printf(
        "%s: %,d rows, %,.0f rows/s%n", file, rows, rows * 1e9 / (System.nanoTime() - start));
  }
}
