# former-prefix-offset-ends-first-read

Status: fixed
Rank: 1

An offset that a deleted connector had left ended a first read.

## Who found it, and how it showed

A model that wrote none of the code, with a script against the unchanged programs and real servers.

## The cause

Any of the offsets under the connector's name sufficed.

## The fix

Only the entry of the present prefix counts. With `snapshot.mode=always` and no event in any topic, it must be dated after the read began. See [the rule](../doubts-and-proofs.md).

## The test

`KafkaFirstReadTest.onlyThePresentOffsetOfAConnectorThatCopiesTheTableShowsItEmpty`.

## The cost

None.
