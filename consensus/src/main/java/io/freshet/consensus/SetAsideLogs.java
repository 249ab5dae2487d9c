package io.freshet.consensus;

import io.freshet.consensus.SegmentFiles.Segment;
import io.freshet.runtime.Disk;
import java.util.List;

/**
 * Logs whose replicas were given up. One may hold the last copy of a write, so it is kept until
 * every group has a copy here again. Each is a folder of links to the segments, which lets the log
 * itself go on shrinking. Calls block.
 */
record SetAsideLogs(Disk disk) {
  private static final String FOLDER = "raft/set-aside";

  /** Keeps the segments that came before one, in a folder of its name. It may be repeated. */
  void keep(List<Segment> segments, Segment next) {
    for (Segment segment : segments) {
      disk.link(segment.file(), FOLDER + "/" + next.name() + "/" + segment.name());
    }
  }

  boolean exist() {
    return !disk.list(FOLDER).isEmpty();
  }

  void deleteAll() {
    disk.delete(FOLDER);
  }
}
