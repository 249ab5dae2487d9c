# Who sees what: hidden items, bound keys and the time

## The problem

A trial on a real schema needed a second cluster for moderators, and had no way to give a creator's studio only its own items. Scheduled publishing needed a write at the right second.

## Hidden items

The guess was that hidden items would have to be indexed anew. They were indexed all along, behind one bit set a segment.

| Option | Verdict |
|---|---|
| A second set of all existing docs | Every write would copy one more page of bits. Not built |
| A set of the hidden docs alone, joined to the visible ones when a search first asks a view for it | Chosen. It is nearly empty, so writes do not touch it |

Not every hidden record is an item. A takedown may come before its item, and a withdrawn item is one that its source lacks. Those get a third state, and are shown to nobody.

## Keys

A list of fields is a configuration without the others, by which the request is parsed and the reply is written. So no key of a search needs a check of its own, and a later key cannot forget one.
The filter is added after the facets have taken their own parts out. Gets and the feed test the record with `RecordFilter`, which `SightTest` holds against a brute-force reading.

A feed that left out the items outside the filter would leave its reader with an item that had moved out or been deleted. One that named them would give away others' ids. It gives a digest of the id.

Scores still use the rarities of the whole index. Statistics for each key would cost a count for each.

## The time

| Option | Verdict |
|---|---|
| Each gateway's clock | An item appears through one gateway and is gone through the next |
| The highest clock that any reader has shown the keepers | One clock that is a year ahead publishes every embargoed item, for good |
| The keepers' own clocks | The time is lost with their memory, and can then go back |
| A timer in staging that touches each item | It would reach the feed too. But it is an index by time through splits and backups, and a million expiries at midnight are a fan-out. Not built |
| The control leader commits the time that most keepers' clocks have reached, and releases it like a sequence | Chosen. It rides in the same read as the cut |

A range that ends now is never asked twice, so it never became a bit set. It is now cut into a middle and bands of 18 minutes, which do, and only a band's items are tested. The gain of that alone was not measured.

## Figures

Three nodes and one Python client on three cores of a busy machine, two-word searches one at a time, CPU of all nodes for each. "Plain" was measured before and after the others, which shows the noise.

| | 30,000 items | 300,000 |
|---|---|---|
| Plain | 1.15 and 1.22 ms | 1.50 and 1.24 ms |
| `include_hidden`, with 2% hidden | 1.00 | 1.72 |
| A filter up to `now` | 1.47 | 1.96 |
| Under `serve`, with both bounds | 1.89 | 1.75 |
| One item appeared after its time by | 239 ms | 23 ms |
