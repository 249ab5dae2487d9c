# tombstone-with-prefixed-key-misses-item

Status: fixed
Rank: 2

If a topic's keys were not exactly its ids, a tombstone deleted an id that did not exist, or another item.

## Who found it, and how it showed

A tester, a model that wrote none of the code, used the key `video:1` for the id `1`.

## The cause

`RecordKeys` took any text for the id, though earlier records had shown otherwise.

## The fix

A partition's bookmark notes that a key has differed from its event's id. No id is then taken from a key there, until `paths.key_pattern` says how keys are made.

## The test

`UnreadEventsTest.tombstoneOfAKeyThatIsNoIdDeletesNoStrangerAndWaitsForItsPattern`.

## The cost

A partition shows nothing before the first event with a key and an id that this release reads in it. A tombstone before that is still taken at its word.
