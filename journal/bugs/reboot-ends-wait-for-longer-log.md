# reboot-ends-wait-for-longer-log

Status: fixed
Rank: 2

A node that waited for a witness's longer log could end that wait by a second reboot, through a pairing that its partner had not held.

## Found by

A review of [pairing](../absent-witness.md). No release has that code.

## How it showed

C's disk had a pairing with B that B did not hold. C rebooted and passed on the words of A and B, but A's log was longer, so C backed no candidate. It showed the pairing all the same, and B saved it.
After another reboot, B's word was enough, and the two elected a leader without A's entries.

In the test those entries were never acknowledged. They would have been if C's disk were an old copy from a pairing that had ended, and both witnesses had forgotten its later stamps. That loss was not run.

## Cause

B takes a pairing from any run that has passed its check. But such a run is known to lack nothing only once its log has reached the witnesses' logs.

## Fix

Until then, a run ends each pairing that its partner has not confirmed. It may pair again afterwards.

## Test

`AbsentWitnessTest.pairingThatThePartnerLacksDoesNotEndTheWaitForALongerLog`.
