package io.freshet.sources.postgres.slot;

import static java.util.Objects.requireNonNull;

import io.freshet.control.CollectionId;
import io.freshet.control.Metadata;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Setting;
import io.freshet.sources.postgres.catalog.Catalog;
import io.freshet.sources.postgres.spelling.FoldedFields;
import io.freshet.sources.sql.Database;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Running;
import io.freshet.sources.support.Secrets;
import io.freshet.sources.support.Stored;
import io.freshet.sources.support.Task;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.JsonNode;

/**
 * Drops the slots of a source that was removed, or has moved to another server, since each makes
 * its server keep the log for ever. A connector notes its server in the control group before it
 * makes a slot there, and one node goes on trying until the slot is gone.
 */
public final class LeftSlots {
  private static final String PREFIX = "sources/slots/";
  private static final int MAX_NOTES = 1000;
  private static final Duration ROUND_GAP = Duration.ofSeconds(3);
  private static final long STATUS_PATIENCE_MILLIS = 500;

  /**
   * A server on which a source may have a slot.
   *
   * @param server its system identifier, which its standbys share
   * @param login the source's settings for it, with their secrets unexpanded
   * @param configuration the version under which it was last used
   * @param problem why the slot is still there; empty until a try has failed
   */
  record Note(String source, String server, String login, long configuration, String problem) {
    String key() {
      return PREFIX + source + "/" + server;
    }

    String handle() {
      return source + ".former";
    }
  }

  private LeftSlots() {}

  public static void note(Context context, String source, String server)
      throws InterruptedException {
    Note note = noteOf(context, source, server);
    stored(context, note)
        .update(old -> old != null && old.configuration() > note.configuration() ? old : note);
  }

  /** Release 0.3.0 made its slot with no note, and the source may never reach that server again. */
  public static void noteEarlier(Context context, String source, Epoch epoch)
      throws InterruptedException {
    Note note = noteOf(context, source, epoch.origin().substring(0, epoch.origin().indexOf('/')));
    stored(context, note).update(old -> old != null ? old : note);
  }

  private static Note noteOf(Context context, String source, String server) {
    Configuration configuration = context.configuration();
    JsonNode block = requireNonNull(configuration.sources().get(source));
    String login = block.deepCopy().asObject().retain("url", "user", "password").toString();
    return new Note(source, server, login, configuration.version(), "");
  }

  public static boolean mayMakeSlots(Configuration configuration) {
    return configuration.sources().values().stream()
        .anyMatch(block -> block.path("type").asString("").equals("postgres"));
  }

  /** Whether any source, present or former, may still have a slot. */
  public static CompletableFuture<Boolean> areLeft(Metadata metadata) {
    return metadata.count(PREFIX).thenApply(notes -> notes > 0);
  }

  /** Starts the work, for one node of the cluster. */
  public static Running start(Context context, Activity activity) {
    return Task.light(
        "left-slots",
        activity,
        () -> {
          // The first pause lets the removed connectors end.
          do {
            Thread.sleep(ROUND_GAP);
          } while (dropLeft(context));
        });
  }

  /** Says whether a slot may yet be left under this configuration. */
  private static boolean dropLeft(Context context) throws InterruptedException {
    boolean more = false;
    for (Note note : Task.await(notes(context))) {
      if (note.configuration() >= context.configuration().version()) {
        continue;
      }
      more = true;
      Slots slots = new Slots(context, note.source());
      Epoch epoch = slots.current();
      boolean hasMoved = epoch != null && !epoch.origin().startsWith(note.server() + "/");
      if (hasMoved || !isConfigured(context, note.source())) {
        drop(context, note, slots);
      }
    }
    return more;
  }

  private static boolean isConfigured(Context context, String source) {
    JsonNode block = context.configuration().sources().get(source);
    return block != null && block.path("type").asString("").equals("postgres");
  }

  private static void drop(Context context, Note note, Slots slots) throws InterruptedException {
    Setting login = Setting.root(note.login());
    Secrets secrets = new Secrets();
    try (Connection connection =
        new Database(login.get("url"), login).connect(secrets, Catalog.QUERY_PATIENCE)) {
      // The address may lead to the source's new server by now, whose slot is in use.
      if (Database.column(connection, "select system_identifier from pg_control_system()")
          .contains(note.server())) {
        slots.dropAll(connection);
        if (CollectionId.isOfAnother(context.clusterId())) {
          try (Statement statement = connection.createStatement()) {
            statement.execute(
                "DROP PUBLICATION IF EXISTS "
                    + Slots.publicationOf(context.clusterId(), note.source()));
          }
        }
      }
      forget(context, note);
    } catch (SQLException | InvalidInputException e) {
      String problem = secrets.redact(Activity.describe(e));
      Optional<Metadata.Entry> entry = Task.await(context.metadata().get(note.key()));
      if (entry.isPresent()
          && Stored.decode(entry.get(), Note.class).equals(note)
          && !problem.equals(note.problem())) {
        Note failed =
            new Note(note.source(), note.server(), note.login(), note.configuration(), problem);
        Task.await(
            context
                .metadata()
                .compareAndSet(note.key(), entry.get().revision(), Stored.encode(failed)));
      }
    }
  }

  private static void forget(Context context, Note note) throws InterruptedException {
    if (!isConfigured(context, note.source())) {
      new Slots(context, note.source()).forget();
      FoldedFields.forget(context.metadata(), note.source());
    }
    stored(context, note).delete();
  }

  /**
   * Stops trying on an operator's word, and says whether any try had failed.
   *
   * @param name a {@link Note#handle}, which no source has, so the word approves nothing else
   */
  public static boolean giveUp(Context context, String name) throws InterruptedException {
    boolean any = false;
    for (Note note : Task.await(notes(context))) {
      if (note.handle().equals(name) && !note.problem().isEmpty()) {
        forget(context, note);
        any = true;
      }
    }
    return any;
  }

  /** The slots that could not be dropped; none while the control group is away. */
  public static CompletableFuture<List<Left>> status(Context context) {
    return notes(context)
        .exceptionally(_ -> List.of())
        .completeOnTimeout(List.of(), STATUS_PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
        .thenApply(notes ->
            notes.stream()
                .filter(note -> !note.problem().isEmpty())
                .map(LeftSlots::statusOf)
                .toList());
  }

  private static Left statusOf(Note note) {
    String detail =
        ("its replication slot is left on a server that it no longer reads, which keeps its log: %s."
                + " If that server is gone for good, run `freshet sources resume %s`")
            .formatted(note.problem(), note.handle());
    return new Left(note.source(), detail);
  }

  private static CompletableFuture<List<Note>> notes(Context context) {
    return context
        .metadata()
        .list(PREFIX, PREFIX, MAX_NOTES)
        .thenApply(
            entries -> entries.stream().map(entry -> Stored.decode(entry, Note.class)).toList());
  }

  private static Stored<Note> stored(Context context, Note note) {
    return new Stored<>(context.metadata(), note.key(), Note.class);
  }

  /** A former source whose slot is not dropped yet, and what to do about it. */
  public record Left(String source, String detail) {}
}
