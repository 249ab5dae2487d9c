package io.freshet.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.freshet.cli.CommandException;
import io.freshet.cli.remote.RemoteCommand;
import io.freshet.cli.remote.TextTable;
import io.freshet.client.FreshetClient;
import io.freshet.client.FreshetException;
import io.freshet.client.Request;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.ChildGroups;
import io.freshet.model.json.Json;
import io.freshet.server.backup.folder.BackupFolder;
import io.freshet.server.backup.folder.Manifest;
import io.freshet.server.backup.job.StoredJob;
import io.freshet.server.backup.restore.BackedUpDoubts;
import io.freshet.server.backup.restore.BackedUpKeys;
import io.freshet.server.backup.restore.RestoreJob;
import io.freshet.server.backup.restore.RestoreOrder;
import io.freshet.server.backup.restore.RestoreState;
import io.freshet.server.backup.take.BackupState;
import io.freshet.server.security.Keys;
import io.freshet.storage.Location;
import java.io.IOException;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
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
        "Loads a backup into new, empty collections, and opens each once its sources have caught up.",
    description = {
      "Example: freshet restore /backups/freshet",
      "It restores all collections of the backup, or those that --collection names.",
      "A collection answers no query meanwhile. If the command is interrupted, run it again to go on.",
      ""
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields
public final class RestoreCommand extends RemoteCommand {
  private static final Duration PATIENCE = Duration.ofMinutes(10);
  private static final int KEYS_AT_ONCE = 100;

  @Parameters(paramLabel = "DIR", description = "A folder, or s3://bucket/path.")
  private Location folder;

  @Option(
      names = "--at",
      paramLabel = "TIME",
      description = "Restores the newest point at or before a time such as 2026-03-01T09:30:00Z.")
  private @Nullable OffsetDateTime at;

  @Option(
      names = "--from",
      paramLabel = "NAME",
      description = "Restores this collection of the backup as the one that --collection names.")
  private @Nullable String from;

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

  /** What is left to do and to tell once all collections are restored. */
  private record Done(ObjectNode summary, List<String> lines, List<BackupState.Entry> firstAdmin) {}

  /** Here the flag names those that are restored, and without it all are. */
  @Override
  protected String collection() {
    return FolderContents.DEFAULT;
  }

  @Override
  protected int run(FreshetClient client) throws IOException {
    RestoreChoice choice =
        new RestoreChoice(folder, at == null ? null : at.toInstant(), err()::println);
    Map<String, Location> chosen =
        list && namedCollections().isEmpty()
            ? choice.all()
            : choice.chosen(namedCollections(), from);
    for (Location each : chosen.values()) {
      BackupFolder backups = new BackupFolder(each);
      if (backups.newest().isEmpty() && !(list && chosen.size() > 1)) {
        throw new InvalidInputException(
            each
                + " holds no backup"
                + (chosen.size() > 1 ? "; name the others with --collection" : ""));
      }
      backups.warnOfDamage(err()::println);
    }
    if (list) {
      return listPoints(chosen);
    }
    SequencedMap<String, Done> done = new LinkedHashMap<>();
    for (Map.Entry<String, Location> one : chosen.entrySet()) {
      if (!chosen.keySet().equals(Set.of(FolderContents.DEFAULT))) {
        err().println("Restoring the collection " + one.getKey() + " from " + one.getValue() + ".");
      }
      done.put(
          one.getKey(), restore(client.collection(one.getKey()), one.getKey(), one.getValue()));
    }
    revokeFirstAdmin(
        client,
        done.values().stream().flatMap(one -> one.firstAdmin().stream()).distinct().toList());
    return print(
        FolderContents.summary(new LinkedHashMap<>(Maps.transformValues(done, Done::summary))),
        _ ->
            done.forEach((name, one) ->
                one.lines().forEach(line -> say(done.size() == 1 ? line : name + ": " + line))));
  }

  private Done restore(FreshetClient client, String collection, Location folder)
      throws IOException {
    BackupFolder backups = new BackupFolder(folder);
    if (!FolderContents.inCluster(client).containsKey(collection)) {
      String yaml = (at == null ? backups.toRestore() : backups.toRestore(at.toInstant())).yaml();
      client.command(
          Request.of("PUT", "/v1/config")
              .withBody(ChildGroups.withoutSources(yaml).getBytes(UTF_8)));
      client.awaitSearchable(client.fence());
    } else if (client.call(Request.of("GET", "/v1/status")).get("partial").asBoolean()) {
      throw new CommandException("the cluster is not whole yet; see `freshet status`");
    }
    RestoreState state = stateOf(client);
    // The old cluster may have added a point since an earlier run began.
    Manifest backup =
        at == null
            ? backups.points().stream()
                .filter(point -> point.point().equals(state.point()))
                .findAny()
                .orElseGet(backups::toRestore)
            : backups.toRestore(at.toInstant());
    try (FreshetClient patient = connect(PATIENCE).collection(collection)) {
      return Calls.asCommand(() -> restore(patient, folder, backups, backup, state));
    }
  }

  private static RestoreState stateOf(FreshetClient client) {
    try {
      return Calls.read(
          client,
          Request.of("GET", "/v1/backup/restore").with("format", Manifest.FORMAT),
          RestoreState.class);
    } catch (FreshetException e) {
      throw e.code().equals("invalid") || e.code().equals("not_found")
          ? new InvalidInputException(
              "this cluster is of another release; restore with that release's own command")
          : e;
    }
  }

  private void requireClosedIfAsked(boolean isClosed) {
    if (opening.never && !isClosed) {
      throw new InvalidInputException("this restore has ended, and the cluster is open already");
    }
  }

  private Done restore(
      FreshetClient client,
      Location folder,
      BackupFolder backups,
      Manifest backup,
      RestoreState state)
      throws IOException, InterruptedException {
    boolean isLoaded = backup.point().equals(state.point()) && state.loaded();
    boolean hadEnded = isLoaded && !state.closed();
    requireClosedIfAsked(!hadEnded);
    Location parts = backups.partsOf(backup);
    BackedUpKeys saved;
    try (Narrator narrator = new Narrator(err())) {
      JobFollower job = new JobFollower(client, RestoreJob.NAME, narrator);
      boolean byNodes =
          folder.path() == null
              && backup.hasMarks()
              && !backup.allParts().isEmpty()
              && parts.resolve(backup.allParts().getFirst().file()).isFile()
              && job.nodesSee(parts.resolve(backup.allParts().getFirst().file()));
      // The nodes check the parts that they read.
      Optional<Location> damaged =
          Manifest.firstDamaged(parts, byNodes ? backup.state() : backup.allParts());
      if (damaged.isPresent()) {
        throw new CommandException(damaged.get() + " is damaged or missing; nothing was restored");
      }
      saved = BackedUpKeys.read(parts, backup);
      if (!isLoaded) {
        BackedUpDoubts.read(parts, backup)
            .forEach(doubt -> err().println("Once this is loaded, " + doubt + "."));
      }
      Runnable sendKeys = () -> sendKeys(client, saved.others());
      if (isLoaded) {
        sendKeys.run();
      }
      if (!hadEnded) {
        runJob(job, order(folder, backups, backup, byNodes), folder, parts, backup, sendKeys);
      }
    }
    if (!keys && !hadEnded && !saved.others().isEmpty()) {
      err()
          .println(
              "No API key was restored by this run, since a backup cannot know which were revoked after it. Make new ones with `freshet keys create`, or run this again with --keys.");
    }
    for (String name : sendKeys(client, saved.others())) {
      err()
          .printf(
              "The key %s was not restored, since this cluster has another of that name. To get it, revoke that one and run this again.%n",
              name);
    }
    return report(backup, hadEnded, saved.firstAdmin());
  }

  private RestoreOrder order(
      Location folder, BackupFolder backups, Manifest backup, boolean byNodes) throws IOException {
    return new RestoreOrder(
        backup.point(),
        backup.epoch(),
        RestoreOrder.digest(backup.yaml()),
        backup.namesFields() ? RestoreOrder.digest(backups.groupsAtTheTop()) : "",
        backups.groupsFile(backup).toString(),
        backup.allParts().size(),
        backup.lines(),
        byNodes ? folder.toString() : null,
        keys,
        opening.never
            ? RestoreOrder.Opening.NEVER
            : opening.early ? RestoreOrder.Opening.EARLY : RestoreOrder.Opening.CAUGHT_UP);
  }

  private void runJob(
      JobFollower job,
      RestoreOrder order,
      Location folder,
      Location parts,
      Manifest backup,
      Runnable sendKeys)
      throws IOException, InterruptedException {
    FreshetClient client = job.client();
    String id =
        job.submit(
                Request.of("PUT", "/v1/backup/restore"),
                Map.of(
                    "id",
                    UUID.randomUUID(),
                    "input",
                    folder.toString(),
                    "yaml",
                    backup.yaml(),
                    "order",
                    order))
            .id();
    Predicate<StoredJob> isAnother = now -> !now.id().equals(id);
    StoredJob seen =
        job.follow(isAnother.or(now -> now.said().step().equals(RestoreJob.TAKING_PARTS)));
    RestoreState state = stateOf(client);
    if (seen.end() == null && !isAnother.test(seen) && backup.point().equals(state.point())) {
      sendKeys.run();
      new CarriedRestore(client, parts, backup, state.configuration())
          .run(opening.early, job.narrator());
    }
    seen = job.follow(isAnother);
    if (isAnother.test(seen)) {
      throw new CommandException("another run of `freshet restore` has taken over");
    }
    requireClosedIfAsked(JobFollower.resultOf(seen, RestoreState.class).closed());
    if (!opening.never) {
      // This returns once the gateway that it asks has heard of the opening.
      client.call(Request.of("GET", "/health/ready"));
    }
  }

  private Done report(Manifest backup, boolean hadEnded, List<BackupState.Entry> firstAdmin) {
    List<String> unsourced = backup.groupsWithoutConnector();
    ObjectNode summary =
        Json.MAPPER
            .createObjectNode()
            .put("lines", hadEnded ? 0 : backup.lines())
            .put("had_ended", hadEnded)
            .put("taken_at", backup.takenAt().toString())
            .putPOJO("groups_to_send_again", unsourced);
    List<String> lines = new ArrayList<>();
    if (hadEnded) {
      lines.add(
          "This restore had ended already, so no row was loaded and later writes stand. To undo those, restore into a new cluster or collection.");
      return new Done(summary, lines, firstAdmin);
    }
    lines.add(
        "Restored %,d changes: everything acknowledged before %s."
            .formatted(backup.lines(), backup.takenAt()));
    if (!unsourced.isEmpty()) {
      lines.add(
          "Only their writers can bring these groups up to date: "
              + String.join(", ", unsourced)
              + ".");
    }
    if (opening.never) {
      lines.add("To open the cluster, run this again without --keep-closed.");
    }
    return new Done(summary, lines, firstAdmin);
  }

  private int listPoints(Map<String, Location> chosen) throws IOException {
    ObjectNode reply = Json.MAPPER.createObjectNode();
    ArrayNode rows = reply.putArray("points");
    for (Map.Entry<String, Location> one : chosen.entrySet()) {
      BackupFolder backups = new BackupFolder(one.getValue());
      for (Manifest point : backups.points()) {
        rows.addObject()
            .put("taken_at", point.takenAt().toString())
            .put("items", point.items())
            .put("groups", backups.groupsFile(point).toString())
            .put("collection", one.getKey());
      }
    }
    TextTable table = new TextTable().properties("taken_at", "items", "groups");
    return print(
        reply,
        _ -> (chosen.size() > 1 ? table.properties("collection") : table).print(rows, out()));
  }

  /** Gives the keys that were left out, since others have their names. It is safe to repeat. */
  private List<String> sendKeys(FreshetClient client, List<BackupState.Entry> saved) {
    List<String> taken = new ArrayList<>();
    for (List<BackupState.Entry> some : Lists.partition(keys ? saved : List.of(), KEYS_AT_ONCE)) {
      Calls.command(
              client, Request.of("PUT", "/v1/backup/state"), Map.of("state", some), JsonNode.class)
          .path("names_taken")
          .forEach(name -> taken.add(name.asString()));
    }
    return taken;
  }

  /** A revocation names a key's digest, and a cluster with new credentials has another key. */
  private void revokeFirstAdmin(FreshetClient client, List<BackupState.Entry> revocation) {
    if (keys && !revocation.isEmpty()) {
      sendKeys(client, revocation);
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
