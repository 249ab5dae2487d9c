/**
 * The runtime of a real node: its threads, and the one entry point that joins them to the sockets
 * and the disk.
 *
 * <p>The loop is the Netty event loop that carries the node's peer sockets, so a message reaches
 * its handler, and the reply its socket, without a change of thread.
 */
package io.freshet.runtime.system;
