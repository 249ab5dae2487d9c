# partial-event-passes-late-expiry-of-deleted-item

Status: fixed
Rank: 2

An id's next item missed a late time, link or takedown of the item before it, if a newer Kafka event had left that field out.

## Who found it, and how it showed

A tester, a model that wrote none of the code, sent short histories through a real broker in every order. It takes a producer that leaves out a field which can hide, an id that is used again, and an older event that arrives after both the newer one and the delete. Release 0.6.0 lets every such omission lift the time or link.

A takedown under `hide_when` is missed in the same way only if the events name lives. The newer event may then also be the next life's.

Two more relatives showed. The next item is served if the late event is an unreadable takedown that meets the tombstone. It is also served if the deleted item's last event was unreadable, and the next item's first one leaves out the link.

## The cause

`Marks.lastStated` is dropped when a value leaves its cell, so the value enters `EarlierWrites` as if it had stated every field, and passes the late one. `EndedLives` does the same.
A tombstone answers an unreadable event's announcement with `deleted`, and only `superseded` makes its letter take a hold.

## The fix

A write passes another only in the fields that it states, wherever the two are kept.

- An earlier write marks each field that it left out. A value that leaves its cell enters as one write for each version that was the last to state one of its fields.
- A time or link binds the next item until one of that item's own values states the field. An unread event binds until every field that can hide has been stated.
- Among the last writes of ended lives, a harmless value counts only at the version up to which it has stated all of `hide_when`.
- The mark is now set where the value is stored, and not afterwards, so the rules for lives and earlier items see it. A floor keeps it.
- A dead letter takes its hold whether its event lost to a value or to a tombstone.

## The test

`PartialEventsAcrossItemsTest` shuffles partial events with a delete and a creation, for times, takedowns and links, with and without lives. It compares with the last event that states each field, and failed in six of its eight settings before the fix.
`UnstatedFieldsTest` has the unreadable takedown that meets a tombstone.

## The cost

A deleted item keeps up to one more small write for each field that its last event left out.
