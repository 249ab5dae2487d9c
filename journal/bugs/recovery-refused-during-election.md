# recovery-refused-during-election

Status: fixed
Rank: 3

`freshet recover` refused, and advised to restore a backup, if it met a shard between two leaders. Nothing was lost, and a second run would have worked.

## Who found it, and how it showed

`FaultsTest.promisesHoldWhenTheControlGroupIsLostAndRecovered`, once, at a load average of 130. `status` had advised a recovery, and a moment later the command found no leader for shard 0.
The kept logs show all three copies up, and shard 0 electing a leader 11, 18 and 29 s after its election at the time of the kill.

## The cause

The plan and the run each asked the nodes once. Only the attempt itself asked again, and for about 1.5 s, after which it left the recovery unfinished.

## The fix

All three ask again every half second, for 10 s, while the control group is lost and a shard lacks a leader with a majority. `status` still asks once.

## The test

`RecoveryTest.waitsForAShardThatIsElectingALeader` and `anAttemptOutlastsAnElectionOfSomeSeconds`. Both failed with the same words before the fix.

## The cost

If a shard has really lost its majority, the refusal comes after 10 s.
