/**
 * Where a change enters: {@code POST /v1/changes}, and the record of bulk jobs.
 *
 * <p>Each line that is not blank gets one answer, in order, and a bad line stops no other. Lines
 * are parsed on the request's event loop as they arrive. They then go by way of the sources, which
 * try a quick lookup of announcements, to {@link io.freshet.staging.Staging#write}.
 */
package io.freshet.server.routes.write;
