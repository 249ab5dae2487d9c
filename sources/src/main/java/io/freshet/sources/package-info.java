/**
 * Brings changes from users' systems into staging: connectors for change logs and event streams,
 * fenced lookups for announced versions, and derivations.
 *
 * <p>Every write carries a version that its source decided, and a checkpoint moves only past what
 * staging has acknowledged. So any of this may crash, or run twice at once, and do no harm.
 *
 * <p>The work runs on threads of its own, never on the node's loop. {@link
 * io.freshet.sources.Sources} is the way in. A new kind of source implements {@link
 * io.freshet.sources.connector.Connector}, whose driver takes its clock from its context, so that
 * the simulator can run it. The connectors for Kafka and PostgreSQL use the real clock.
 */
package io.freshet.sources;
