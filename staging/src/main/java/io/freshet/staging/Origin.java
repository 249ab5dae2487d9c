package io.freshet.staging;

import io.freshet.model.Change;
import io.freshet.staging.rules.LinesBeforeCreations;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Who sends a batch of changes.
 *
 * @param source a name under which live writes get a fair share when a shard is busy
 * @param bulk whether the changes are bulk rows: they are paced, and lose a tie to the stream
 * @param ofRequest if the changes are only a slice of a request, what the whole of it has
 */
public record Origin(String source, boolean bulk, @Nullable LinesBeforeCreations ofRequest) {
  public Origin(String source, boolean bulk) {
    this(source, bulk, null);
  }

  public static Origin live(String source) {
    return new Origin(source, false);
  }

  public static Origin bulk(String job) {
    return new Origin(job, true);
  }

  /** The same sender, when it sends these changes slice by slice. */
  public Origin slicing(List<? extends Change> request) {
    return new Origin(source, bulk, LinesBeforeCreations.in(request));
  }

  public LinesBeforeCreations linesBeforeCreations(List<? extends Change> changes) {
    if (ofRequest != null) {
      return ofRequest;
    }
    return bulk ? LinesBeforeCreations.NONE : LinesBeforeCreations.in(changes);
  }
}
