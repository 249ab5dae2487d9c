package io.freshet.server.routes.read;

import com.google.common.base.Strings;
import io.freshet.model.Fence;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.UnavailableException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A place in the feed of records, with the index by whose rules the reader's records were made. A
 * change of the configuration that builds another index alters records without touching their rows,
 * so every item is then given again. Its text is the place, followed by {@code ~i} and the index.
 *
 * <p>A reader of notices gets such a cursor once it has passed over one of a group that is not in
 * force, since a later index may bring that group in.
 */
record RecordsCursor(FeedCursor place, long index) {

  private static final Pattern TEXT = Pattern.compile("(.*)" + Fence.INDEX_MARK + "([0-9]{1,18})");

  static boolean namesIndex(@Nullable String text) {
    return TEXT.matcher(Strings.nullToEmpty(text)).matches();
  }

  /** A text that names no index, such as a fence, counts for the one that serves. */
  static RecordsCursor parse(@Nullable String text, Configuration serving) {
    Matcher parts = TEXT.matcher(Strings.nullToEmpty(text));
    return parts.matches()
        ? new RecordsCursor(
            FeedCursor.parse(parts.group(1), serving.epoch()), Long.parseLong(parts.group(2)))
        : new RecordsCursor(FeedCursor.parse(text, serving.epoch()), serving.index());
  }

  RecordsCursor under(Configuration serving) {
    if (index > serving.index()) {
      throw new UnavailableException(
          "the cursor is from a configuration that this node does not have yet");
    }
    return index == serving.index()
        ? this
        : new RecordsCursor(new FeedCursor(Fence.NONE, null), serving.index());
  }

  String toString(long epoch) {
    return place.toString(epoch) + Fence.INDEX_MARK + index;
  }
}
