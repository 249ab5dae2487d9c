/**
 * The HTTP server: listening, limits, authentication and the one shape of errors. What each path
 * does is in {@link io.freshet.server.routes}.
 *
 * <p>Requests are read, parsed and rendered on Vert.x event loops, never on the node's loop. An
 * endpoint's future may complete on any thread.
 */
package io.freshet.server.http;
