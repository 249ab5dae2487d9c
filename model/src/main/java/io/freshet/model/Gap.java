package io.freshet.model;

import com.google.protobuf.ByteString;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * Changes of one group that its source has lost unread.
 *
 * @param cause names this loss, and no other of the source and the group
 * @param reason what happened, for an operator
 * @param accepted whether viewers are served in spite of it
 */
public record Gap(
    String source, int group, String cause, String reason, long openedAtMillis, boolean accepted) {
  /** Begins the cause of a gap that lies in how stored ids are spelled. */
  public static final String OF_IDS = "ids:";

  /** The cause of a gap that ends only when the configuration tells an id's items apart. */
  public static final String REUSED_IDS = "reused-ids";

  /** The cause of a gap that lasts until a first read is known to have had every row. */
  public static final String UNPROVEN_READ = "unproven-read";

  /** The cause of a gap that lasts while a source sends all its rows again. */
  public static final String UNENDED_SNAPSHOT = "unended-snapshot";

  private static final int FORMAT = 1;

  /** A reload may spell the ids as before, and does not say which item a row is of. */
  public boolean endsWithAReload() {
    return !cause.startsWith(OF_IDS) && !isOnlyADoubt();
  }

  /** Whether no event was lost, and only what the events say is too little. */
  public boolean isOnlyADoubt() {
    return cause.equals(REUSED_IDS) || awaitsRows();
  }

  /** Whether the source's own events may yet end it. */
  public boolean awaitsRows() {
    return cause.equals(UNPROVEN_READ) || cause.equals(UNENDED_SNAPSHOT);
  }

  public Gap withAccepted(boolean isAccepted) {
    return new Gap(source, group, cause, reason, openedAtMillis, isAccepted);
  }

  /** Whether viewers must not be served, since a takedown or a delete may be among the losses. */
  public boolean closes(Configuration configuration) {
    GroupSpec spec = configuration.group(group);
    return !accepted
        && spec != null
        && configuration.decidesWhatIsServed(spec)
        && !isAcceptedBeforehand(configuration, source);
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
      out.varint(gap.openedAtMillis).varint(gap.accepted ? 1 : 0);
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
          new Gap(
              in.string(), in.varint32(), in.string(), in.string(), in.varint(), in.varint() != 0));
    }
    return List.copyOf(gaps);
  }
}
