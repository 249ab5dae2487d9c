# comparison-doubles-children-keyed-by-time

Status: fixed
Rank: 2

Without schemas, the comparison moved a child whose key has a timestamp to another key, so its later updates doubled it and its delete missed it. No release had this.

## Who found it, and how it showed

A model that wrote none of the code, with real Debezium and child tables under eight types of key. Of 450 sound rows with a `timestamp(3)` in their key, 225 were withdrawn and written again. The other seven types were right, and so were all eight with schemas.

## The cause

With `time.precision.mode=isostring`, Debezium sends half a second as `.5`, and the comparison spelled it `.500`. Values were allowed to differ in that way, but a key is taken as it is written.

## The fix

The comparison spells the fraction as Debezium does.

## The test

`TimeSpellingsTest`.

## The cost

None.
