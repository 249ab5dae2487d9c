# catch-up-waits-on-a-cut-link

Status: fixed
Rank: 2

With one assembler, a catch-up that went into a freshly cut link kept its shard's changes from becoming searchable until its timeout of 15 s.

## How it showed

`LoneRolesTest` failed at 0383236a, as did seed 11, the only other one of the first 60. The fault is older: other changes had shifted the schedule.
The first suspects, changes to staging's leader and to the routing of searches, were wrong guesses.

## The cause

`Bypass` chose a call's way only once. In seed 1 the catch-up left directly at 11.41 s, and a carrier was found at 11.67 s. The call stayed on the cut link, and the only search replica waited for it.

## The fix

Whenever the way to a peer changes, its open calls are sent again on the new way, within their first deadline. A call that is open for 600 ms also starts a probe.

## The test

`LoneRolesTest`, unchanged. Seeds 1 to 20 of `lone-roles` pass at 0383236a with the fix.

## What was set aside

Neither was built. A shorter timeout would give up catch-ups that are only slow. Failing the open calls would restart a whole scan after one false alarm.
