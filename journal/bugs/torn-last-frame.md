# torn-last-frame

Status: fixed
Rank: 2

Damage to the last frames of an only copy's log, together with a reboot, passed for a torn write, so the acknowledged writes in them were lost.

## Who found it

The manual listed it among what the disk check does not cover, as a replica that votes without an entry that it confirmed.

## How it showed

A sole replica started without its last acknowledged write, and said nothing. With two or more voters it could not be made to show: the node has no
proof, so it waits for the witness that holds the entry, and is bound to that one's log.

## The cause

A frame that fails its checksum at the log's end looks the same whether its fsync had ended or not.

## The fix

After the log's fsync, and before the acknowledgement, a frame with entries of an only copy gets a receipt: its number, fsynced in a file of its own
(`Receipts`). A log that ends before the last receipt is damaged, so the node stops and keeps its files. That also finds a last segment that is cut
short or gone. A torn receipt proves nothing and costs nothing, since its frame is whole.

An unreadable block at the end counts as damage too, and so do remains before the batch that the machine's note names.

## The test

`LastCopyTest.damageToTheLastFrameOfAnOnlyCopyIsNoTornWrite` and `norIsItAfterARebootOrWhenTheLastSegmentIsGone` failed before.
`anOnlyCopyComesBackFromAPowerCutInAnyWrite` guards against a false alarm, and `replicaWhoseLastFrameIsDamagedDoesNotVoteWithoutItsEntry` the case with
peers.

## The cost

Two fsyncs in a row for each batch of writes to an only copy, as on a single node. Groups with two voters or more pay nothing.

## What did not work

The note in memory alone, which a reboot removes. A second fsync in the log itself was thought of and dropped: one sector would hold both the frame and
its proof.
