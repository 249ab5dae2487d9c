/**
 * The control group itself: its state machine, and what its leader does.
 *
 * <p>The layout changes only by a delta that names the version it follows, so of two that were made
 * from the same layout at most one applies. What the leader has heard from nodes is not logged; a
 * new leader learns it again from their heartbeats. Everything runs on the loop.
 */
package io.freshet.control.group;
