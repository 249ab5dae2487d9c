package io.freshet.sources.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.json.Json;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A dead letter as it is stored.
 *
 * <p>For an event that names no version, it records the {@linkplain Placeholders placeholder}
 * before that is announced. Reading the event again after a crash then withholds the same version,
 * and not one that has arrived since.
 *
 * @param withheld the version that the group was made to owe
 * @param event JSON, unless it is not {@code whole}
 */
public record Letter(
    String position,
    @Nullable String item,
    int group,
    long @Nullable [] withheld,
    String reason,
    String event,
    boolean whole,
    long atMillis) {
  /** Escaping may double it, and a letter must fit in one entry of a shard's log. */
  private static final int MAX_EVENT_BYTES = 3 << 20;

  private static final int MAX_REASON_CHARS = 300;

  static Letter of(Event event, Rejection rejection, @Nullable Version withheld) {
    return new Letter(
            event.position(),
            rejection.id() == null ? null : rejection.id().toString(),
            rejection.group(),
            withheld == null
                ? null
                : IntStream.range(0, withheld.size()).mapToLong(withheld::part).toArray(),
            Ascii.truncate(rejection.reason(), MAX_REASON_CHARS, "..."),
            Json.MAPPER.writeValueAsString(event.content()),
            true,
            System.currentTimeMillis())
        .cutTo(MAX_EVENT_BYTES);
  }

  Letter cutTo(int bytes) {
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
            atMillis);
  }

  /** Whether this is the other, or what was kept of it. A cut may split the last character. */
  boolean holdsEventOf(Letter other) {
    return whole
        ? event.equals(other.event)
        : other.event.regionMatches(0, event, 0, event.length() - 1);
  }

  /**
   * The same letter for a position that another event has had, as in a topic that was made again.
   */
  Letter displaced() {
    String suffix = Hashing.farmHashFingerprint64().hashString(event, UTF_8).toString();
    return new Letter(
        position + "-" + suffix, item, group, withheld, reason, event, whole, atMillis);
  }

  @Nullable Version placeholder() {
    return withheld != null && withheld.length > Placeholders.STAMP ? Version.of(withheld) : null;
  }

  /** Whether the owed version is this letter's placeholder, carried or not. */
  boolean withholdsBy(Version owed) {
    Version placeholder = placeholder();
    if (placeholder == null) {
      return false;
    }
    long stamp = placeholder.part(Placeholders.STAMP);
    // In 0.1.0 a placeholder ended in a small count, which other letters share.
    return stamp > atMillis ? stamp == owed.part(Placeholders.STAMP) : placeholder.equals(owed);
  }

  Target target() {
    return new Target(ItemId.of(requireNonNull(item)), group);
  }
}
