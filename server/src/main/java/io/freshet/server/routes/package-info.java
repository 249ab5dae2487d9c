/**
 * The operations of the HTTP API, in {@code write}, {@code read}, {@code status} and {@code admin},
 * one file for each topic. {@link io.freshet.server.routes.Api} gathers them, {@code openapi.yaml}
 * describes each, and they reach the node through a {@link io.freshet.server.routes.Backend}.
 *
 * <p>Endpoints start on an event loop, and their futures mostly complete on the node's loop. So
 * they leave all rendering to the {@link io.freshet.server.http.Reply} that they return.
 */
package io.freshet.server.routes;
