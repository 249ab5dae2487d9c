package io.freshet.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.freshet.cli.files.FileOptions;
import io.freshet.cli.remote.RemoteCommand;
import io.freshet.client.FreshetClient;
import io.freshet.client.Request;
import io.freshet.client.WriteResult.Outcome;
import io.freshet.model.InvalidInputException;
import io.freshet.model.json.Json;
import io.freshet.model.json.VersionJson;
import io.freshet.storage.Location;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    name = "import",
    header = "Loads CSV, JSON Lines or Parquet in bulk, and returns when it is searchable.",
    description = {
      "Example: freshet import scores.csv --group quality --version 20260301",
      "Bad rows are listed and skipped, and make the exit code 1. A job that was",
      "interrupted goes on where it stopped when the same command is run again.",
      ""
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields
public final class ImportCommand extends RemoteCommand {
  private static final Duration PATIENCE = Duration.ofMinutes(10);
  private static final int NAME_HASH_CHARS = 12;

  @Parameters(
      paramLabel = "FILE",
      description =
          "A file with an id column, or a folder of them, here or at s3://bucket/path. Text may be gzipped.")
  private Location path;

  @Option(
      names = "--group",
      required = true,
      split = ",",
      paramLabel = "GROUP",
      description = "The group that each row replaces, or several whose columns the file has.")
  private List<String> groups;

  @Option(
      names = "--version",
      paramLabel = "V",
      description = "The version at which all rows were read.")
  private @Nullable String version;

  @Option(
      names = "--version-column",
      paramLabel = "COLUMN",
      description = "Holds the version at which each row was read.")
  private @Nullable String versionColumn;

  @Option(
      names = "--life-column",
      paramLabel = "COLUMN",
      description = "Holds the life of each row's item, such as its time of creation.")
  private @Nullable String lifeColumn;

  @Option(
      names = "--as-of",
      paramLabel = "FENCE",
      description = "For a group that staging numbers: a fence from before the export.")
  private @Nullable String asOf;

  @Option(
      names = "--correct",
      description = "Replaces what an earlier import wrote at the same version.")
  private boolean correct;

  @Option(
      names = "--replaces",
      paramLabel = "V",
      description = "Replaces what an earlier import wrote at this mistyped version.")
  private @Nullable String replaces;

  @Option(
      names = "--complete",
      description = "The input has every row of the group: withdraws the values that it lacks.")
  private boolean complete;

  @Option(
      names = "--fence",
      paramLabel = "FENCE",
      description = "With --complete: a fence from before the export. Later writes are kept.")
  private @Nullable String fence;

  @Option(
      names = "--yes",
      description = "With --complete: also withdraws other writers' values, or most of the group.")
  private boolean yes;

  @Mixin private FileOptions options = new FileOptions();

  // Declared here because this command's --version displaces the standard pair.
  @SuppressWarnings("unused")
  @Option(
      names = {"-h", "--help"},
      order = 200,
      usageHelp = true,
      description = "Show this help message and exit.")
  private boolean help;

  @Override
  protected int run(FreshetClient client) throws IOException {
    if (Stream.of(version, versionColumn, asOf).filter(Objects::nonNull).count() != 1) {
      throw new InvalidInputException(
          "give exactly one of --version, --version-column and --as-of; without one, a bulk row could overwrite a newer value");
    }
    if (!complete && (yes || fence != null)) {
      throw new InvalidInputException("--yes and --fence need --complete");
    }
    if (asOf != null && fence != null) {
      throw new InvalidInputException("--as-of is the export's fence already; leave out --fence");
    }
    if (groups.isEmpty() || (groups.size() > 1 && (complete || correct || replaces != null))) {
      throw new InvalidInputException(
          "--group needs a name, and only one with --complete, --correct or --replaces");
    }
    String group = groups.getFirst();
    JsonNode schema = client.call(Request.of("GET", "/v1/config"));
    Target target =
        Target.of(
            schema,
            groups,
            parseVersion("--version", version),
            versionColumn,
            lifeColumn,
            asOf,
            options);
    if (complete && version != null && schema.path("groups").path(group).has("connector")) {
      throw new InvalidInputException(
          "rows at version 0 replace no value of a connector's, so --complete needs --version-column");
    }
    Correction correction =
        correct || replaces != null
            ? Correction.begin(
                client, schema.path("groups").path(group), parseVersion("--replaces", replaces))
            : null;
    ProgressBar bar = new ProgressBar(err());
    JobRecord job;
    JsonNode done;
    Completion completion;
    try (FreshetClient patient = connect(PATIENCE);
        Input input = new Input(path, target.columns(), options)) {
      job =
          new JobRecord(
              patient, client, jobName(input, target, schema), group, path.real().toString());
      completion =
          complete
              ? new Completion(patient, job, asOf != null ? asOf : fence, input.age(), version, yes)
              : null;
      done =
          new Importer(patient, input, target, correction, completion, job, bar)
              .run(() -> job.count(Outcome.INVALID) == 0 && !isLost(job));
    } finally {
      bar.clear();
    }
    print(done, this::describe);
    boolean isUnswept = completion != null && completion.summary().isEmpty();
    if (completion != null) {
      err()
          .println(
              isUnswept
                  ? "Nothing was withdrawn, since not all of the input was taken."
                  : completion.summary());
    }
    boolean lost = isLost(job);
    if (lost) {
      err()
          .println(
              "The import changed next to nothing: its rows lost to stored values"
                  + (job.lostTo() == null ? "" : ", such as one at version " + job.lostTo())
                  + ", or their items are deleted."
                  + (asOf == null
                      ? " If an earlier import had a mistyped version, name it with --replaces."
                      : ""));
    }
    if (job.count(Outcome.CONFLICT) > 0) {
      err()
          .println(
              asOf == null
                  ? "A row in conflict differs from one imported at the same version. If this file is the right one, import it with --correct."
                  : "A row in conflict differs from one imported under the same fence. Take a new fence, export again, and import that.");
    }
    return job.failures() == 0 && !lost && !isUnswept ? 0 : 1;
  }

  /**
   * Whether every row lost. Under one version for all rows, nine in ten are enough: the rows of new
   * items apply even where the rest of the group is stuck at a mistyped version.
   */
  private boolean isLost(JobRecord job) {
    // The rows of a complete import may all tie with the stream's, which wins a tie.
    if (complete && versionColumn != null) {
      return false;
    }
    long stored = job.count(Outcome.APPLIED) + job.count(Outcome.DUPLICATE);
    long superseded = job.count(Outcome.SUPERSEDED);
    return stored == 0
        ? superseded + job.count(Outcome.DELETED) > 0
        : version != null && superseded > 9 * stored;
  }

  private static @Nullable JsonNode parseVersion(String flag, @Nullable String version) {
    try {
      JsonNode parsed = version == null ? null : Json.readTree(version.getBytes(UTF_8));
      if (parsed != null) {
        VersionJson.read(parsed);
      }
      return parsed;
    } catch (InvalidInputException e) {
      throw new InvalidInputException(
          flag + " takes an integer such as 20260301, or parts such as [3,17]: " + e.getMessage());
    }
  }

  /**
   * The same command on the same files is the same job, which is how a rerun finds its place. Under
   * another configuration it is a new one, since the group may have lost the rows that were sent.
   */
  private String jobName(Input input, Target target, JsonNode schema) throws IOException {
    String hash =
        Hashing.sha256()
            .hashString(
                input.fingerprint()
                    + target
                    + correct
                    + replaces
                    + " "
                    + schema.path("version")
                    + (complete ? " complete " + fence : ""),
                UTF_8)
            .toString();
    return "import-" + hash.substring(0, NAME_HASH_CHARS);
  }

  private void describe(JsonNode job) {
    String outcomes =
        job.path("outcomes")
            .propertyStream()
            .map(count -> "%,d %s".formatted(count.getValue().asLong(), count.getKey()))
            .collect(Collectors.joining(", "));
    say(
        "%,d rows%s. The import is searchable."
            .formatted(job.path("rows").asLong(), outcomes.isEmpty() ? "" : ": " + outcomes));
    if (job.path("outcomes").has("superseded")) {
      say("A superseded row lost to a value that is at least as new.");
    }
  }
}
