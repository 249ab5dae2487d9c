# An index of points

A search within 50 km cost 3.6 to 5.3 times OpenSearch's CPU, since it tested every item. The nearest 20 of all items cost 2 to 2.5 times, since every distance was measured.

| Option | Why, or why not |
|---|---|
| Coarse cells as keywords | Not built. It adds files and work to every write of a point, and no size of cell suits both a street and a country. |
| A tree of points in each segment | Not built. Segments hold text, and a point changes without its item's text. |
| **Blocks in the search cache, and a bit for each item that has moved since** | Chosen. There is no format, and a write costs one bit. |

`PointBlocks` orders a million ordinals along a Z-curve, and keeps the box around each 64. A search reads all the boxes, which needs no rule for the poles or the 180th meridian.
The blocks only propose items. So do the moved ones, and each is then tested by the search's own view. A block may therefore be older or newer than the view. Once one item in 32 has moved, the blocks are made anew.

Up to a 32nd of the items are listed at once. More stay a test, which a rare word may spare, and whose sweep reads only the blocks.
A sort by distance tries circles that grow fourfold from 500 m, and keeps the first page that no item outside could enter.

| Request, on a million items | Before, against OpenSearch | After |
|---|---|---|
| Within 50 km, the nearest first | 3.6 to 5.3 times | See [the figures](../docs/reference/performance.md#results-pages-against-opensearch) |
| The nearest 20 of all | 97 and 128 ms | 3 to 7 ms, by the circles alone |

## What is left

- The search that pays for a million points waits about 0.1 s. Where most items move all the time, the blocks never pay, and every item is tested as before.
- A large circle measures each point, even in blocks that lie wholly inside.
- A decay by distance still measures every match.
