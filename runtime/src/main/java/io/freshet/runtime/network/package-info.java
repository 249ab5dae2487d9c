/**
 * The connections between real nodes: one for each pair and lane, dialled by whichever node first
 * has something to say, and used both ways.
 *
 * <p>Each side starts with a mark and a protocol version, then a hello, then checksummed frames.
 * Everything that one turn of the loop sends to a peer leaves in one write. All state lives on the
 * node's loop.
 */
package io.freshet.runtime.network;
