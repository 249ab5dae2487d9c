/**
 * The operations of the HTTP API, one file for each topic. {@link io.freshet.server.routes.Api}
 * gathers them, and {@code openapi.yaml} describes each.
 *
 * <p>Endpoints start on an event loop, and their futures mostly complete on the node's loop. So
 * they leave all rendering to the {@link io.freshet.server.http.Reply} that they return.
 */
package io.freshet.server.routes;
