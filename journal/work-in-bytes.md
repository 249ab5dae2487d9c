# A shard's work is bounded by the bytes that it rewrites

A change of 60 bytes rewrites its group's whole value, and those of the groups that follow from it. Release 0.3.0 bounded only the
lines, so one entry could need gigabytes, on every replica and at every start.

## Three bounds, because each does what the others cannot

| Bound | What it is for |
|---|---|
| The log of changes spills large values past the shard's budget to scratch files | An entry that is committed must be applied whole. Only this heals a folder that 0.3.0 has wedged |
| No entry is applied while the machine is full | Rows and notices stay on the heap until a write-back ends, and a replay or a catch-up has many entries |
| A new entry stops after 8 MiB of large values | Pace. An entry of a gigabyte holds the loop for seconds, and the index for minutes |

## Why the state machine cuts an entry, and not the leader

A leader could size a batch by the stored values and throttle the rest. But it cannot tell which lines will change anything. A
sender that resends a whole batch would be charged for its duplicates again, be cut at the same line, and never get further. The
state machine knows exactly, at the price of a counter. So the bound is part of the rules, and belongs to their edition.

A cut batch keeps its order, since all lines after the cut are throttled. Other batches of the entry go on until they too would
rewrite a large value. The gateway sends the rest again at once, up to 16 times. The leader learns afterwards what a source has
rewritten, and holds its next writes back while the index is behind on large values.

Link work is cut by its sender, which knows the parent's size.

## What remains

A write-back is one atomic batch, which RocksDB holds outside the heap. Healing an old entry that gave 1,024 items a parent of
900 KB therefore needs about twice those bytes of the machine's memory, once.
