/**
 * Each node's side of the control group: finding the leader, keeping the map, reporting, and
 * keeping the replicas that the map asks for.
 *
 * <p>A replica is opened or removed only for a map that is already on the disk, so a restart never
 * undoes either. Everything runs on the loop, unless a public interface says otherwise.
 */
package io.freshet.control.node;
