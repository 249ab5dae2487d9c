package io.freshet.staging;

/**
 * Who sends a batch of changes.
 *
 * @param source a name under which live writes get a fair share when a shard is busy
 * @param bulk whether the changes are bulk rows: they are paced, and lose a tie to the stream
 */
public record Origin(String source, boolean bulk) {

  public static Origin live(String source) {
    return new Origin(source, false);
  }

  public static Origin bulk(String job) {
    return new Origin(job, true);
  }
}
