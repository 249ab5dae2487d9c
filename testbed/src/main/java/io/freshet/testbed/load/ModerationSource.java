package io.freshet.testbed.load;

import io.freshet.testbed.workload.Write;
import java.util.List;

/** The service behind moderation's events, which Freshet asks for the values. */
public interface ModerationSource {
  /** The moderation group's {@code lookup} block, as one line of YAML. */
  String lookup();

  /**
   * Stores the values of these writes, which are announced only after it returns. Writes may come
   * late or twice, and from several threads: the highest version of an item must win.
   */
  void commit(List<Write> writes);
}
