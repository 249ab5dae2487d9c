/**
 * Brings changes from users' systems into staging: connectors for change logs and event streams,
 * fenced lookups for announced versions, and derivations.
 *
 * <p>Every write carries a version that its source decided, and a checkpoint moves only past what
 * staging has acknowledged. So any of this may crash, or run twice at once, and do no harm.
 *
 * <p>The work runs on threads of its own and on the real clock, never on the node's loop, and the
 * simulator does not drive it. {@link io.freshet.sources.Sources} is the only way in.
 */
package io.freshet.sources;
