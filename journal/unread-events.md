# Events that are partial, or cannot be read

## The problem

Testers lifted takedowns in 0.6.0 with events that said nothing about them: a partial update, a new branch of a `oneof`, a tombstone behind an unreadable delete. Other events were lost without a mark, since their items were not known.
Earlier fixes had each guessed at one cause, such as a renamed key. One was undone, because it refused sound events.

## The rule

Only a stated value lifts a takedown. An event of the owner or of a hiding group that cannot be understood withholds its item, or names its source if the item is unknown. Its replay gives the result that it would have had in time.

## Where an omission is judged

These options were weighed by reading the code. Only the last was built, and none was timed.

| Option | For | Against |
|---|---|---|
| Refuse every event that lacks a field which can hide | No state, and no order | It stops every producer that leaves out its nulls, and each Protobuf event whose flag is false |
| Treat the field as unchanged, as in an amendment | No letter | A pardon by omission is dropped without a sign, and an item's first event has nothing to keep |
| Let the connector read the stored value first | No change of format | A read for each batch, a race with other writers, and lookups would need the same again |
| Let staging judge | Atomic, and one place for events, lookups and derivations | A new form of change, so it begins at level 5 |

The value's bytes carry a note of the fields that were left out, which `Omissions` strips. A marker in each field's place would not do, since Protobuf's default must keep its value.
A wrapper around the change would be lost wherever a change is rebuilt, and would fail open. The note has the reader's time, since the rules have no clock to tell that an embargo is over.

Avro writes its null to the wire, so it could have counted as stated. But a partial update in Avro is exactly a record whose other fields are null, and so is one whose field has a renamed successor. So neither encoding's null states anything, except in Debezium's whole rows.

`KeyDrift` stays. `Omissions` keeps a takedown from being lifted, but only `KeyDrift` notices a first takedown under a new name.

## What was wrong at first

- **Judging on arrival was not enough.** A takedown that came after the newer, partial event lost by its version. So did the replay of a takedown whose item had not been known. The cell now remembers the last version that stated each missing field, and `LateStatements` takes the late takedown into the value.
- **Owing the refused version was not enough.** A resend after a crash would pay that debt, and so pass an unread takedown before it. A refused event therefore takes a hold.
- **A hold alone was not enough either.** It moved the row's place in Debezium's log, and the replay of an earlier letter then conflicted. The version is now announced in the same request.
- **A letter that staging causes was stamped after later ones of its wave.** A delete then waited for an earlier event for good. A letter now follows a partial event in the next wave.
- **A partial insert and the delete before it waited for each other** in a replay. A delete that may be half of an update now keeps nothing back.

`UnreadHistoriesTest` found the last three, and [an older bug](bugs/replaced-row-lifts-unread-takedown.md). It sends each seeded history for two items through a real broker, in JSON, Avro and Protobuf, plain and in Debezium's envelope. All 8 of its settings fail on the code before this change.
Its events and its registry are stand-ins.

## Replaying a delete

The stream pairs a delete with its insert by waiting. A replay cannot, since the two may be on different pages. To read the topic again would pair them, but the topic may no longer have them. To stop at an unknown schema would let one record stop a source for good.
So a replay sends deletes last, and leaves one while a later letter holds its row. It is then judged as a delete that its insert has overtaken.
For an event that lacked its schema, `FirstReadings` also makes up for the stream's look at former ids and at MariaDB's history rows.

## Keys that are no ids

The last event with the same key would name a tombstone's item, but that costs a reading of the topic, and compaction may have taken the event. To guess a prefix would be one more inference. So the tombstone is a letter until the pattern is stated.

## Late events, in every order

A tester later sent short histories to a real node in every order, with a delete and a creation at every place: 884 items, and five ways to hide. It found that `LateStatements` saw neither
[a late event that could not be read](bugs/late-unreadable-takedown-loses-to-partial-event.md) nor [one that met a tombstone](bugs/tombstone-drops-takedown-behind-partial-event.md). With lives, [a replay lifted a takedown](bugs/replayed-omission-lifts-earlier-lifes-takedown.md). All three are mended.

## Limits

- An id's next item [may miss](bugs/partial-event-passes-late-expiry-of-deleted-item.md) a late time, link or takedown of the item before it, if a newer event had left that field out.
- An event that leaves out the link to a parent which is not banned still drops that link, as it empties any other field. A later ban then misses the item.
- If a delete is final before the unreadable insert of its transaction arrives through another partition, the item's other groups are gone.
- A truncation of a table that the source does not list only asks, though it may be a listed table under a new name.
