/**
 * A real node's data folder: plain files, and RocksDB stores that share one memory budget.
 *
 * <p>Whatever is called durable has been fsynced, with the folders that name it. Any thread may
 * call, and calls block.
 */
package io.freshet.runtime.disk;
