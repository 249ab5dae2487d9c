package io.freshet.control.node;

import com.google.common.collect.EvictingQueue;
import java.util.Map;
import java.util.Queue;

/**
 * Tells how far the cut holds each source's changes. A source that has just caught up has staged
 * changes of any age, so its proof counts only once every shard is current as of when it was heard.
 */
final class ServedSources {
  /** The control leader hears far more often. */
  private static final long BETWEEN_NOTES_MILLIS = 50;

  private static final int MOST_NOTES = 600;

  private record Note(long heardAt, Map<String, Long> staged) {}

  private final Queue<Note> notes = EvictingQueue.create(MOST_NOTES);
  private long nextNoteAt = Long.MIN_VALUE;
  private Map<String, Long> served = Map.of();

  /** Takes the moments as of which staging holds each source, and gives those of the cut. */
  Map<String, Long> follow(Map<String, Long> staged, long oldestShard, long now) {
    if (now >= nextNoteAt) {
      nextNoteAt = now + BETWEEN_NOTES_MILLIS;
      notes.add(new Note(now, staged));
    }
    while (!notes.isEmpty() && notes.element().heardAt < oldestShard) {
      served = notes.remove().staged;
    }
    return served;
  }
}
