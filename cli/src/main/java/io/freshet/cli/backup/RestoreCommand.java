package io.freshet.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import io.freshet.cli.CommandException;
import io.freshet.cli.remote.RemoteCommand;
import io.freshet.cli.remote.TextTable;
import io.freshet.client.FreshetClient;
import io.freshet.client.FreshetException;
import io.freshet.client.Request;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Setting;
import io.freshet.model.json.Json;
import io.freshet.server.security.Keys;
import io.freshet.storage.Location;
import java.io.IOException;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "restore",
    header =
        "Loads a backup into a new, empty cluster, and opens it once its sources have caught up.",
    description = {
      "Example: freshet restore /backups/freshet",
      "The cluster answers no query meanwhile. If the command is interrupted, run it again.",
      ""
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields
public final class RestoreCommand extends RemoteCommand {
  private static final Duration PATIENCE = Duration.ofMinutes(10);
  private static final int KEYS_AT_ONCE = 100;
  private static final Duration POLL = Duration.ofMillis(100);

  @Parameters(paramLabel = "DIR", description = "A folder, or s3://bucket/path.")
  private Location folder;

  @Option(
      names = "--at",
      paramLabel = "TIME",
      description = "Restores the newest point at or before a time such as 2026-03-01T09:30:00Z.")
  private @Nullable OffsetDateTime at;

  @Option(names = "--list", description = "Only lists the folder's restore points.")
  private boolean list;

  @Option(
      names = "--keys",
      description = "Restores the API keys too, even those that were revoked since the backup.")
  private boolean keys;

  @ArgGroup private Opening opening = new Opening();

  private static final class Opening {
    @Option(
        names = "--open-early",
        description =
            "Opens the cluster without waiting for its sources, such as one that is gone.")
    boolean early;

    @Option(
        names = "--keep-closed",
        description = "Leaves it closed, for HTTP writers to send again. A later run opens it.")
    boolean never;
  }

  @Override
  protected int run(FreshetClient client) throws IOException {
    BackupFolder backups = new BackupFolder(folder);
    if (backups.newest().isEmpty()) {
      throw new InvalidInputException(folder + " holds no backup");
    }
    backups.warnOfDamage(err());
    if (list) {
      return listPoints(backups);
    }
    Manifest backup =
        at == null
            ? pointUnderWay(client, backups).orElseGet(backups::toRestore)
            : backups.toRestore(at.toInstant());
    Optional<Location> damaged = Manifest.firstDamaged(backups.partsOf(backup), backup.allParts());
    if (damaged.isPresent()) {
      throw new CommandException(damaged.get() + " is damaged or missing; nothing was restored");
    }
    JsonNode progress = requireEmptyOrResumed(client, backup);
    boolean isLoaded = progress.path("loaded").asBoolean(false);
    boolean hadEnded = isLoaded && !progress.get("closed").asBoolean();
    if (hadEnded && opening.never) {
      throw new InvalidInputException("this restore has ended, and the cluster is open already");
    }
    try (FreshetClient patient = connect(PATIENCE)) {
      BackupLoader loader = new BackupLoader(patient, backups.partsOf(backup), backup);
      if (!isLoaded) {
        // Only a cluster in which no run has begun is known to be empty.
        if (progress.isMissingNode()) {
          makeWay(patient, backups, backup);
        }
        prepare(patient, backup, backups.groupsFile(backup));
        load(patient, loader);
      }
      Map<Boolean, List<JsonNode>> keysByFirstAdmin =
          loader.savedKeys().stream()
              .collect(
                  Collectors.partitioningBy(
                      key -> key.at("/value/grant/name").asString().equals(Keys.FIRST_ADMIN)));
      if (keys || !hadEnded) {
        restoreKeys(loader, requireNonNull(keysByFirstAdmin.get(false)));
      }
      if (!hadEnded) {
        catchUpAndOpen(patient, backup);
      }
      // This goes last, since the command may be running with that key.
      revokeFirstAdmin(patient, loader, requireNonNull(keysByFirstAdmin.get(true)));
    }
    return report(backup, hadEnded);
  }

  private int report(Manifest backup, boolean hadEnded) {
    List<String> unsourced = backup.groupsWithoutConnector();
    JsonNode summary =
        Json.MAPPER
            .createObjectNode()
            .put("lines", hadEnded ? 0 : backup.lines())
            .put("had_ended", hadEnded)
            .put("taken_at", backup.takenAt().toString())
            .putPOJO("groups_to_send_again", unsourced);
    return print(
        summary,
        _ -> {
          if (hadEnded) {
            say(
                "This restore had ended already, so no row was loaded and later writes stand. To undo those, restore into a new cluster.");
            return;
          }
          say(
              "Restored %,d changes: everything acknowledged before %s."
                  .formatted(backup.lines(), backup.takenAt()));
          if (!unsourced.isEmpty()) {
            say(
                "Only their writers can bring these groups up to date: "
                    + String.join(", ", unsourced)
                    + ".");
          }
          if (opening.never) {
            say("To open the cluster, run this again without --keep-closed.");
          }
        });
  }

  private int listPoints(BackupFolder backups) throws IOException {
    ObjectNode reply = Json.MAPPER.createObjectNode();
    ArrayNode rows = reply.putArray("points");
    for (Manifest point : backups.points()) {
      rows.addObject()
          .put("taken_at", point.takenAt().toString())
          .put("items", point.items())
          .put("groups", backups.groupsFile(point).toString());
    }
    return print(
        reply, _ -> new TextTable().properties("taken_at", "items", "groups").print(rows, out()));
  }

  /** The old cluster may have added a point since an earlier run began. */
  private static Optional<Manifest> pointUnderWay(FreshetClient client, BackupFolder backups) {
    if (!isConfigured(client)) {
      return Optional.empty();
    }
    String begun = client.call(Request.of("GET", "/v1/backup/restore")).path("point").asString("");
    return begun.isEmpty()
        ? Optional.empty()
        : backups.points().stream().filter(point -> point.point().equals(begun)).findAny();
  }

  /** Gives how far an earlier run of the same point came; a missing node if there was none. */
  private static JsonNode requireEmptyOrResumed(FreshetClient client, Manifest backup) {
    JsonNode status = client.call(Request.of("GET", "/v1/status"));
    if (status.get("partial").asBoolean()) {
      throw new CommandException("the cluster is not whole yet; see `freshet status`");
    }
    if (status.get("configuration").asLong() == 0) {
      return Json.MAPPER.missingNode();
    }
    JsonNode progress = client.call(Request.of("GET", "/v1/backup/restore"));
    if (backup.point().equals(progress.path("point").asString(""))) {
      return progress;
    }
    if (!progress.get("empty").asBoolean() || hasSources(yamlOf(client))) {
      throw new InvalidInputException(
          "this cluster has sources, or has been written to; restore into a new one");
    }
    return Json.MAPPER.missingNode();
  }

  /**
   * The folder's own groups may be another point's, from which no single change leads to this
   * one's. An empty cluster loses nothing by dropping them first.
   */
  private static void makeWay(FreshetClient client, BackupFolder backups, Manifest backup)
      throws IOException {
    if (backup.namesFields() && isConfigured(client) && backups.hasAtTheTop(yamlOf(client))) {
      awaitSettled(client);
      if (!accepts(client, backup.groups()) && accepts(client, backup.blankGroups())) {
        configure(client, backup.blankGroups());
      }
    }
  }

  private static boolean accepts(FreshetClient client, String yaml) {
    try {
      client.call(Request.of("POST", "/v1/config/plan").withBody(yaml.getBytes(UTF_8)));
      return true;
    } catch (FreshetException e) {
      if (e.code().equals("invalid")) {
        return false;
      }
      throw e;
    }
  }

  private static boolean isConfigured(FreshetClient client) {
    return client.call(Request.of("GET", "/v1/status")).get("configuration").asLong() > 0;
  }

  /** A connector that ran first would sweep too early, and miss the rows deleted since. */
  private static void prepare(FreshetClient client, Manifest backup, Location groupsFile) {
    try {
      awaitSettled(client);
      configure(client, backup.groups());
    } catch (FreshetException e) {
      if (!e.code().equals("invalid")) {
        throw e;
      }
      throw new InvalidInputException(
          "this cluster's groups do not suit the backup; start a new one with --config "
              + groupsFile
              + " ("
              + e.getMessage()
              + ")");
    }
    client.call(
        Request.of("PUT", "/v1/backup/epoch")
            .withJson(Map.of("epoch", backup.epoch(), "point", backup.point())));
    awaitInForce(client);
  }

  private void load(FreshetClient client, BackupLoader loader) throws IOException {
    String refused = loader.load();
    if (refused != null && !opening.early) {
      throw new CommandException(
          refused
              + ". The cluster stays closed; to open it without them, run this again with --open-early");
    }
    if (refused != null) {
      err().println(TextTable.printable(refused));
    }
    client.call(Request.of("PUT", "/v1/backup/restore/loaded"));
    awaitInForce(client);
  }

  private void catchUpAndOpen(FreshetClient client, Manifest backup) {
    // An operator may have changed the configuration since an earlier run.
    if (yamlOf(client).equals(backup.groups())) {
      configure(client, backup.yaml());
    }
    Reopening reopening = new Reopening(client, err());
    // That may also happen now, and what had caught up under one says nothing of the next.
    long caughtUpUnder;
    do {
      if (!opening.never) {
        awaitSettled(client);
      }
      caughtUpUnder = reopening.configuration();
      if (!opening.early && hasSources(backup.yaml()) && !hasSources(yamlOf(client))) {
        throw new CommandException(
            "the configuration was changed, and lacks the backup's sources. Apply one that has them and run this again, or open the cluster without them with --open-early");
      }
    } while (!opening.early && !reopening.awaitCatchUp(caughtUpUnder));
    if (!opening.never) {
      reopening.open();
    }
  }

  private static boolean hasSources(String yaml) {
    return !Setting.root(yaml).get("sources").json().isEmpty();
  }

  private static String yamlOf(FreshetClient client) {
    return client.call(Request.of("GET", "/v1/backup")).get("yaml").asString();
  }

  /** Applying the present text changes nothing, but waits until every shard has the last change. */
  private static void awaitInForce(FreshetClient client) {
    configure(client, yamlOf(client));
  }

  /** The backup's rules replace those that the empty cluster began with, which hid nothing. */
  private static void configure(FreshetClient client, String yaml) {
    client.call(
        Request.of("PUT", "/v1/config").with("reveal", true).withBody(yaml.getBytes(UTF_8)));
    awaitSettled(client);
  }

  /** A change may need a second index, and no other can begin until that has been switched to. */
  private static void awaitSettled(FreshetClient client) {
    while (isConfigured(client)
        && !client
            .call(Request.of("GET", "/v1/config/change"))
            .get("state")
            .asString()
            .equals("settled")) {
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
  }

  private void restoreKeys(BackupLoader loader, List<JsonNode> savedKeys) {
    if (keys) {
      Lists.partition(savedKeys, KEYS_AT_ONCE).forEach(loader::send);
    } else if (!savedKeys.isEmpty()) {
      err()
          .println(
              "No API key was restored by this run, since a backup cannot know which were revoked after it. Make new ones with `freshet keys create`, or run this again with --keys.");
    }
  }

  /** A revocation names a key's digest, and a cluster with new credentials has another key. */
  private void revokeFirstAdmin(
      FreshetClient client, BackupLoader loader, List<JsonNode> revocation) {
    if (keys && !revocation.isEmpty()) {
      loader.send(revocation);
      err()
          .println(
              hasFirstAdmin(client)
                  ? "The key admin was revoked in the backup. This cluster's own first admin key is another, and still works; end it with `freshet keys revoke admin`."
                  : "The key admin was revoked in the backup, so it is revoked here too.");
    }
  }

  private static boolean hasFirstAdmin(FreshetClient client) {
    try {
      return client
          .call(Request.of("GET", "/v1/keys"))
          .findValuesAsString("name")
          .contains(Keys.FIRST_ADMIN);
    } catch (FreshetException e) {
      // The key that this command runs with is gone, or the cluster has no keys at all.
      if (e.code().equals("unauthenticated") || e.code().equals("conflict")) {
        return false;
      }
      throw e;
    }
  }
}
