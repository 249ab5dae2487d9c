# first-copy-serves-hidden-items

Status: open
Rank: 1

An item that is edited during the first snapshot of a PostgreSQL source is served until the rows that hide it have been copied: its takedown, its parent's ban, or its end of serving.

## Who found it, and how it showed

A model that wrote none of the code, with no fault. It updated six videos in a loop while a new cluster copied 200,000 creators. Four that had always been hidden were served for 20 to 23 s, and the first such reply named the source in `stale_sources`.
A child table of blocks held. With the edits after the copy, all were right. Whether 0.4.0 does the same was not tried.

## The cause

Probably the stream's change brings the owner's row at once, while the snapshot copies the tables that can hide first. Only child tables hold such an item back.

## The fix

There is none yet. The hold of child tables could serve every group that can hide.
