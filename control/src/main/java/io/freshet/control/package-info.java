/**
 * Who is in the cluster, where each shard lives, the configuration, and the cut.
 *
 * <p>{@link io.freshet.control.Control} is the entry point. A small Raft group decides; every node
 * keeps a copy of its decisions, in memory and on disk, and acts on that copy. No promise rests on
 * a copy being current or on a node's liveness being judged rightly: a wrong guess costs time.
 *
 * <p>Everything runs on the loop, and uses only the environment. Each interface says which threads
 * may call it.
 */
package io.freshet.control;
