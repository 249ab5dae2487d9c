package io.freshet.control.layout;

import io.freshet.control.CollectionId;
import io.freshet.control.wire.Epoch;
import io.freshet.control.wire.GroupMembers;
import io.freshet.control.wire.Heartbeat;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the control leader knows beside the layout. None of it is logged.
 *
 * @param heartbeats the last one of each live node
 * @param controllers the members of the control group
 * @param steady the nodes that have been alive for some seconds; only they are given optional work
 * @param lost the nodes that have been away, or unable to write to their disks, for longer than the
 *     grace time
 * @param sources the names of the configured sources
 * @param floors for each epoch of the cut that has been sealed, where the next must start
 * @param calm whether the cluster holds items, and is not being loaded with more
 */
public record Observations(
    Map<String, Heartbeat> heartbeats,
    GroupMembers controllers,
    Set<String> steady,
    Set<String> lost,
    Collection<String> sources,
    Map<Epoch, List<Long>> floors,
    boolean calm) {

  /** The same, as the planner of one collection sees it. */
  public Observations of(
      CollectionId id, Collection<String> itsSources, Map<Epoch, List<Long>> itsFloors) {
    return new Observations(
        Beats.of(id, heartbeats), controllers, steady, lost, itsSources, itsFloors, calm);
  }
}
