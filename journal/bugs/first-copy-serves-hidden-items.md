# first-copy-serves-hidden-items

Status: fixed
Rank: 1

An item that is edited during the first snapshot of a PostgreSQL source is served until the rows that hide it have been copied: its takedown, its parent's ban, or its end of serving.

## Who found it, and how it showed

A model that wrote none of the code, with no fault. It updated six videos in a loop while a new cluster copied 200,000 creators. Four that had always been hidden were served for 20 to 23 s, and the first such reply named the source in `stale_sources`.
A child table of blocks held. With the edits after the copy, all were right. Whether 0.4.0 does the same was not tried.

## The cause

The stream's change brought the owner's row at once, while the snapshot was still copying the tables that can hide. Only child tables held such an item back.

## The fix

A new source of the owner brings no item until every group that can hide has been read ([first reads](../first-reads.md)). That also covers a second source, and Debezium's topics.
The tests are `PostgresFirstReadTest`, `KafkaFirstReadTest` and `FirstReadTest`.
