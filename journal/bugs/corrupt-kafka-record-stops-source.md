# corrupt-kafka-record-stops-source

Status: fixed
Rank: 2

A record that failed its checksum stopped its source, and made no letter.

## Who found it, and how it showed

A reading of the code and of the journal. No script showed it.

## The cause

The client threw at each poll, and the reader started again at the same offset.

## The fix

After three fetches fail alike, the batch is one gap, and is passed an offset at a time. The source is `paused`, since the batch's items cannot be
known. Damage that the broker itself cannot read past still shows as `retrying`.

## The test

`OffsetsTest.recordsThatFailTheirChecksumAreOneGapAndTheRestIsRead`, which damages a real broker's file.

## The cost

The client has no type for this failure, so its message is matched.
