# torn-last-frame

Status: open
Rank: 2

Damage to the last frames of an only copy's log, together with a reboot, passes for a torn write, so the acknowledged writes in them are lost.

## Who found it

The manual listed it among what the disk check does not cover, as a replica that votes without an entry that it confirmed.

## How it showed

A sole replica started without its last acknowledged write, and said nothing. With two or more voters it could not be made to show: the node has no
proof, so it waits for the witness that holds the entry, and is bound to that one's log.

## The cause

A frame that fails its checksum at the log's end looks the same whether its fsync had ended or not.

## What was done

The machine's note names the last fsynced batch. If the log ends in remains and before that batch, a node with an only copy now stops and keeps its
files. An unreadable block at the end counts as damage too. That covers every restart of a process.

## The test

`LastCopyTest.damageToTheLastFrameOfAnOnlyCopyIsNoTornWrite` failed before. `replicaWhoseLastFrameIsDamagedDoesNotVoteWithoutItsEntry` passed before
too, and guards the case with peers.

## The cost

None.

## What remains

An only copy on a machine that has rebooted, with no peer that saw its stamp. Only the disk itself is then left to say how long its log was.
Acknowledging after a second fsync would cover one frame, but a sector holds many, so that was not built.
