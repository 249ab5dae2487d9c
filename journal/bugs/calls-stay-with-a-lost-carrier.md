# calls-stay-with-a-lost-carrier

Status: fixed
Rank: 3

If a cut link healed just as the link to its carrier was cut, a shard's changes took over 5 s.

## Who found it, and how it showed

`SimulationTest`, before 0.5.0 was released. Five of 24 seeds of `one-part` on five nodes failed. The test's three seeds had passed with the [new detours](../detours.md), until other work changed their timing.

## The cause

A direct answer ended the detour, and with it the watch over its carrier. Calls that were still open kept that carrier, and sent their reminders through it until they timed out.

## The fix

When the direct link answers, open calls leave their carrier. Those that may be repeated are sent again. The others fail at their next reminder if the peer does not have them.

## The test

`DetourTest.callsLeaveACarrierThatIsCutOffJustAsTheLinkHeals`. All 24 seeds pass, unchanged.

## The cost

A few calls are sent twice when a link heals.
