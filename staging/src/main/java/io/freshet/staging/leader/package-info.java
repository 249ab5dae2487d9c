/**
 * What a replica does only while it leads: it admits and paces writes, proposes them, tells the
 * assembler, and answers reads.
 *
 * <p>Nothing here is durable, so a new leader starts afresh. A write is throttled only before it
 * reaches the log, never after. Everything runs on the loop.
 */
package io.freshet.staging.leader;
