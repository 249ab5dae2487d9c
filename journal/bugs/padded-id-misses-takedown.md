# padded-id-misses-takedown

Status: fixed
Rank: 2

Through Debezium a `char(n)` id kept its padding, so a takedown under the unpadded id named another item.

## Who found it, and how it showed

A model that worked on the connectors, before 0.5.0 was released.

## The cause

No event says whether a string is a `char(n)`.

## The fix

Where another group takes takedowns, `PaddedIds` makes a dead letter of an event whose id ends in a space and is not stored, unless the source has `padded_ids: true`.
Trimming new ids was rejected: a writer that pads its takedowns, as 0.4.0 required, would then miss in silence.

## The test

`KafkaDoubtsTest.newPaddedIdWaitsForItsSettingAndAStoredOneGoesOn`

## The cost

Such a source needs one setting. See also [stored ids](stored-padded-id-misses-takedown.md).
