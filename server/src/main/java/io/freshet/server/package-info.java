/**
 * Puts a node together. {@link io.freshet.server.Node} wires the parts that need only an {@link
 * io.freshet.runtime.Environment}, so the simulator runs it unchanged. {@link
 * io.freshet.server.Server} gives it real sockets and a disk, and adds the sources and the HTTP
 * API.
 *
 * <p>A server that fails to start closes what it had started. One that is closed finishes its
 * requests and hands its leaderships over first.
 *
 * <p>A node's parts run on its loop. A server is started and closed from outside the loop, and both
 * calls block.
 */
package io.freshet.server;
