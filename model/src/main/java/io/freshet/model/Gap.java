package io.freshet.model;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.freshet.model.config.Configuration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/**
 * One {@link Doubt} about what a source has delivered of one group.
 *
 * @param cause holds the kind, and names this gap and no other of the source and the group
 * @param reason what happened and what ends it, for an operator
 * @param accepted whether an operator has said to serve viewers in spite of it
 */
public record Gap(
    String source, int group, String cause, String reason, long openedAtMillis, boolean accepted) {
  private static final int FORMAT = 1;
  private static final Pattern AHEAD = Pattern.compile(":from (\\d+)/(\\d+)$");

  /** One that opens now. */
  public static Gap of(Doubt kind, String source, int group, String detail, String reason) {
    return new Gap(source, group, kind.cause(detail), reason, System.currentTimeMillis(), false);
  }

  /** The detail of a gap that counts only once this version is stored, and this index serves. */
  public static String ahead(long version, long index) {
    return "from " + version + "/" + index;
  }

  public Doubt kind() {
    return Doubt.of(cause);
  }

  public Gap withAccepted(boolean isAccepted) {
    return new Gap(source, group, cause, reason, openedAtMillis, isAccepted);
  }

  public Gap withReason(String other) {
    return new Gap(source, group, cause, other, openedAtMillis, accepted);
  }

  public Gap datedAt(long millis) {
    return new Gap(source, group, cause, reason, millis, accepted);
  }

  /** The same for another cluster, whose configurations have other numbers. */
  public Gap inForceAtOnce() {
    return new Gap(
        source, group, AHEAD.matcher(cause).replaceFirst(""), reason, openedAtMillis, accepted);
  }

  /** Whether replies name its source. */
  public boolean isNamed(Configuration configuration) {
    return kind().namesItsSource() && isInForce(configuration);
  }

  /** Whether the other is this one, though it may have been accepted or explained anew. */
  public boolean isSameAs(Gap other) {
    return withAccepted(other.accepted).withReason(other.reason).equals(other);
  }

  /** One of a removed group rests until a rollback brings the group back. */
  public boolean isInForce(Configuration configuration) {
    Matcher from = AHEAD.matcher(cause);
    return configuration.group(group) != null
        && (!from.find()
            || (configuration.version() >= Long.parseLong(from.group(1))
                && configuration.index() >= Long.parseLong(from.group(2))));
  }

  /**
   * Whether viewers must not be served, since a takedown or a delete may be missing. Before an
   * upgrade is finished, only the kinds that {@link Doubt#closedBefore06} do close.
   */
  public boolean closes(Configuration configuration) {
    return !accepted
        && isInForce(configuration)
        && kind().closes(configuration, requireNonNull(configuration.group(group)))
        && !isAcceptedBeforehand(configuration, source);
  }

  /**
   * What is stored for {@link #accepted}. Release 0.5.0 serves viewers at any number but 0, and
   * itself stores 1 for the kinds that it only names. So an operator's consent to those is 2.
   */
  public int consent() {
    return (kind().closedBefore06() ? 0 : 1) + (accepted ? 1 : 0);
  }

  public Gap withConsent(long stored) {
    return withAccepted(stored > withAccepted(false).consent());
  }

  /** Whether viewers are served whatever this source lacks. */
  public static boolean isAcceptedBeforehand(Configuration configuration, String source) {
    JsonNode settings = configuration.sources().get(source);
    return settings != null && settings.path("on_gap").asString("").equals("serve");
  }

  public static ByteString encode(List<Gap> gaps) {
    ByteWriter out = new ByteWriter(256).varint(FORMAT).varint(gaps.size());
    for (Gap gap : gaps) {
      out.string(gap.source).varint(gap.group).string(gap.cause).string(gap.reason);
      out.varint(gap.openedAtMillis).varint(gap.consent());
    }
    return out.toByteString();
  }

  public static List<Gap> decode(ByteString encoded) {
    if (encoded.isEmpty()) {
      return List.of();
    }
    ByteReader in = new ByteReader(encoded);
    long format = in.varint();
    if (format != FORMAT) {
      throw new IllegalStateException(
          "the stored gaps have format " + format + ", but this release reads " + FORMAT);
    }
    List<Gap> gaps = new ArrayList<>();
    for (int left = in.varint32(); left > 0; left--) {
      gaps.add(
          new Gap(in.string(), in.varint32(), in.string(), in.string(), in.varint(), false)
              .withConsent(in.varint()));
    }
    return List.copyOf(gaps);
  }
}
