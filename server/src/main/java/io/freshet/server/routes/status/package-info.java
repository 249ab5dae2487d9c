/**
 * What a node says about itself and its cluster: status, health and metrics. Every node serves
 * these, whatever its roles.
 *
 * <p>A part of the cluster that does not answer in time is left out, so they work when much is
 * down. They start on an event loop, and read afresh for each request.
 */
package io.freshet.server.routes.status;
