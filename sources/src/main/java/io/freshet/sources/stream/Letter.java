package io.freshet.sources.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.json.Json;
import io.freshet.sources.support.Target;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A dead letter as it is stored.
 *
 * <p>If it needs a hold, it records the {@linkplain Placeholders placeholder} before that is
 * staged. Reading the event again after a crash then withholds the same version, and not one that
 * has arrived since.
 *
 * @param withheld the version that the group was made to owe
 * @param event JSON, unless it is not {@code whole}
 * @param stream that of the event's place; null if it has none, and in letters from before 0.4.0
 * @param epoch that of the event's place, likewise
 * @param follows if the event leaves out values, the version of the item's event before it
 */
public record Letter(
    String position,
    @Nullable String item,
    int group,
    long @Nullable [] withheld,
    String reason,
    String event,
    boolean whole,
    long atMillis,
    @Nullable Long stream,
    @Nullable Integer epoch,
    long @Nullable [] follows) {
  /** The positions of Debezium's truncations start with this, until their rows are withdrawn. */
  public static final String TRUNCATION = "truncated:";

  /** Those of its deletes start with this, while their items are being looked for. */
  public static final String NAMELESS_DELETE = "nameless:";

  /** Those of the events whose items are not known, and for which replies name their source. */
  public static final String UNNAMED = "unnamed:";

  /** Those of the letters that tell of a doubt or ask a question. No topic's name has a colon. */
  public static final String MISSED = "missed:";

  /** Ends the reason of one that only tells where an open gap is, and goes with that. */
  public static final String NOTICE = ". The gap ends with a complete reload of the group";

  /** Escaping may double it, and a letter must fit in one entry of a shard's log. */
  private static final int MAX_EVENT_BYTES = 3 << 20;

  private static final int MAX_REASON_CHARS = 300;

  static Letter of(
      Event event,
      Rejection rejection,
      @Nullable Version withheld,
      @Nullable Version follows,
      long atMillis) {
    Change.Place place = event.inStream();
    return new Letter(
            rejection.kind() == Rejection.Kind.DELETED
                ? RefusedRows.prefix(requireNonNull(rejection.id())) + event.position()
                : event.position(),
            rejection.id() == null ? null : rejection.id().toString(),
            rejection.group(),
            parts(withheld),
            Ascii.truncate(rejection.reason(), MAX_REASON_CHARS, "..."),
            Json.MAPPER.writeValueAsString(event.content()),
            true,
            atMillis,
            place == null ? null : place.stream(),
            place == null ? null : place.epoch(),
            parts(follows))
        .cutTo(MAX_EVENT_BYTES);
  }

  private static long @Nullable [] parts(@Nullable Version version) {
    return version == null
        ? null
        : IntStream.range(0, version.size()).mapToLong(version::part).toArray();
  }

  private Letter cutTo(int bytes) {
    byte[] content = event.getBytes(UTF_8);
    return content.length <= bytes
        ? this
        : new Letter(
            position,
            item,
            group,
            withheld,
            reason,
            new String(content, 0, bytes, UTF_8),
            false,
            atMillis,
            stream,
            epoch,
            follows);
  }

  /** Whether this is the other, or what was kept of it. A cut may split the last character. */
  boolean holdsEventOf(Letter other) {
    return group == other.group
        && (whole
            ? event.equals(other.event)
            : other.event.regionMatches(0, event, 0, event.length() - 1));
  }

  /**
   * The same letter for a position that another event has had, as in a topic that was made again,
   * or that the same event has had for another group.
   */
  Letter displaced() {
    String suffix = Hashing.farmHashFingerprint64().hashString(group + event, UTF_8).toString();
    return new Letter(
        position + "-" + suffix,
        item,
        group,
        withheld,
        reason,
        event,
        whole,
        atMillis,
        stream,
        epoch,
        follows);
  }

  /**
   * A copy whose event has this key too. A stored letter never changes, so it has another position.
   */
  public Letter withMark(String key) {
    String marked =
        Json.MAPPER.writeValueAsString(Json.MAPPER.readTree(event).asObject().put(key, true));
    return new Letter(
            position, item, group, withheld, reason, marked, whole, atMillis, stream, epoch,
            follows)
        .displaced();
  }

  public boolean hasMark(String key) {
    return whole && Json.MAPPER.readTree(event).has(key);
  }

  @Nullable Version placeholder() {
    return withheld != null && withheld.length > Placeholders.STAMP ? Version.of(withheld) : null;
  }

  /** The stamp under which this letter ends the cell's hold; 0 if that is not its to end. */
  long stampIn(Cell cell) {
    Version owed = cell.owed();
    if (owed != null && owed.size() > Placeholders.STAMP + 1) {
      // In 0.2.0 a further part marked a hold whose letter was gone.
      return owed.part(Placeholders.STAMP);
    }
    Version placeholder = placeholder();
    long stamp = placeholder == null ? 0 : placeholder.part(Placeholders.STAMP);
    // In 0.1.0 a placeholder ended in a small count, which other letters share.
    return stamp > atMillis || Objects.equals(placeholder, owed) ? stamp : 0;
  }

  /** The letter as an event that cannot be read again. */
  public Reading unread() {
    return Reading.refused(
        new Kept(this), new Rejection(item == null ? null : target().id(), group, null, reason));
  }

  private record Kept(Letter letter) implements Event {
    @Override
    public String position() {
      return letter.eventPosition();
    }

    @Override
    public JsonNode content() {
      return Json.MAPPER.stringNode(letter.event);
    }

    @Override
    public boolean canBeReadAgain() {
      return false;
    }
  }

  /** Where the source holds the event. */
  public String eventPosition() {
    String prefix = isRefusedRow() ? RefusedRows.prefix(target().id()) : UNNAMED;
    return position.startsWith(prefix) ? position.substring(prefix.length()) : position;
  }

  /** Whether it is work that its connector has yet to do, and no failure. */
  boolean isChore() {
    return position.startsWith(TRUNCATION) || position.startsWith(NAMELESS_DELETE);
  }

  /** Whether to discard it is to answer a doubt. */
  public boolean asksSomething() {
    return position.startsWith(MISSED) && !reason.contains(NOTICE);
  }

  /** Whether no cell withholds a value for its sake. */
  public boolean withholdsNothing() {
    return item == null || isRefusedRow();
  }

  boolean isRefusedRow() {
    return reason.startsWith(RefusedRows.REASON);
  }

  Target target() {
    return new Target(ItemId.of(requireNonNull(item)), group);
  }
}
