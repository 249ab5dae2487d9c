package io.freshet.testbed.bench;

import io.freshet.cli.Subcommand;
import io.freshet.model.InvalidInputException;
import io.freshet.testbed.load.Findings;
import io.freshet.testbed.load.Measurement;
import io.freshet.testbed.load.Recall;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.zip.DataFormatException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** {@code freshet bench merge}. */
@Command(
    name = "merge",
    header = "Adds up the results that several load machines wrote with --out.",
    description = "Example: freshet bench merge part0.json part1.json")
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class MergeCommand implements Subcommand {
  @Spec private CommandSpec spec;

  @Parameters(arity = "1..*", paramLabel = "FILE")
  private List<Path> files;

  @Option(names = "--json", description = "Prints JSON, with the timeline, in place of tables.")
  private boolean json;

  @Override
  public Integer call() {
    Report report = merge(files);
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      out.println(report.toJson(true));
    } else {
      report.phases().forEach(phase -> Report.print(phase, out));
      report.printChecks(out);
    }
    return report.passed() ? 0 : 1;
  }

  private static Report merge(List<Path> files) {
    ObjectNode about = JsonMapper.shared().createObjectNode();
    Report sum = new Report(about, new ArrayList<>(), new Findings(), null);
    List<Recall> recalls = new ArrayList<>();
    Set<Integer> parts = new TreeSet<>();
    for (Path file : files) {
      try {
        JsonNode part = JsonMapper.shared().readTree(file);
        if (part.path("format").asInt(0) != Report.FORMAT) {
          throw new InvalidInputException(file + " is no result in format " + Report.FORMAT);
        }
        for (String key : List.of("seed", "items", "parts")) {
          JsonNode earlier = about.replace(key, part.path("run").required(key));
          if (earlier != null && !earlier.equals(about.get(key))) {
            throw new InvalidInputException(file + " is of another run: it differs in " + key);
          }
        }
        parts.add(part.at("/run/part").asInt());
        add(part, sum);
        if (part.has("recall")) {
          recalls.add(JsonMapper.shared().treeToValue(part.get("recall"), Recall.class));
        }
      } catch (JacksonException | DataFormatException e) {
        throw new InvalidInputException(file + " cannot be read: " + e.getMessage());
      }
    }
    if (parts.size() != files.size() || parts.size() != about.path("parts").asInt()) {
      throw new InvalidInputException(
          "each of the %s parts is needed once, and these files hold parts %s"
              .formatted(about.path("parts"), parts));
    }
    boolean allSampled =
        recalls.size() == files.size()
            && recalls.stream().map(recall -> recall.samples().size()).distinct().count() == 1;
    Recall recall = allSampled ? recalls.stream().reduce(Recall::plus).orElseThrow() : null;
    return new Report(about, sum.phases(), sum.findings(), recall);
  }

  private static void add(JsonNode part, Report sum) throws DataFormatException {
    for (int phase = 0; phase < part.path("phases").size(); phase++) {
      if (phase == sum.phases().size()) {
        sum.phases().add(new Measurement());
      }
      sum.phases().get(phase).add(part.path("phases").path(phase));
    }
    for (Findings.Check check : Findings.Check.values()) {
      JsonNode tally = part.path("checks").get(check.label());
      if (tally != null) {
        sum.findings().add(check, JsonMapper.shared().treeToValue(tally, Findings.Tally.class));
      }
    }
  }
}
