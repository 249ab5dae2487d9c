/**
 * The leaders' part in a split. The child pulls the upper half of its parent's range as bulk work,
 * has the parent sealed, and pulls the rest. Once the control group has switched the map, the
 * parent drops what it handed over.
 *
 * <p>An item has one shard that takes its writes at any time: a sealed parent refuses every batch
 * that was routed by the old map. Each step is a log entry that may be applied twice, so a new
 * leader on either side goes on from the log. It runs on the loop, and a worker looks for the keys
 * that are left over.
 */
package io.freshet.staging.split;
