/**
 * Watches a real node's heap and disk, and tells staging when one runs short, so that the node's
 * shards stop growing. One background thread samples each second; the simulator has none of this.
 */
package io.freshet.server.resources;
