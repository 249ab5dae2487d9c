# partial-event-passes-late-expiry-of-deleted-item

Status: open
Rank: 2

An id's next item may miss a late time, link or takedown of the item before it, if a newer Kafka event had left that field out.

## Who found it, and how it showed

A tester, a model that wrote none of the code, sent short histories through a real broker in every order. It takes a producer that leaves out a field which can hide, an id that is used again, and an older event that arrives after both the newer one and the delete. Release 0.6.0 lets every such omission lift the time or link.

A takedown under `hide_when` is missed in the same way only if the events name lives. The newer event may then also be the next life's.

Two more relatives showed. The next item is served if the late event is an unreadable takedown that meets the tombstone. It is also served if the deleted item's last event was unreadable, and the next item's first one leaves out the link.

## The cause

By reading: `Marks.lastStated` is dropped when a value leaves its cell, so the value enters `EarlierWrites` as if it had stated every field, and passes the late one. `EndedLives` does the same.
A tombstone answers an unreadable event's announcement with `deleted`, and only `superseded` makes its letter take a hold.

## The fix

None has been tried. An earlier write would need a version for each of its fields.

## The test

`testbed/open-bugs/connectors/partial-event-passes-late-expiry-of-deleted-item`, which is expected to fail. It has the first of those orders.

## The cost

None yet.
