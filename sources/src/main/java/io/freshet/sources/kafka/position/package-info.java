/** Where a source stands in its topics: the checkpoint, and what a reader knew at each offset. */
package io.freshet.sources.kafka.position;
