# way-back-keeps-gap-of-lossy-settings

Status: fixed
Rank: 3

After going back to 0.5.0, a gap that 0.6.0 had opened stayed, and neither of its remedies worked.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, with real Debezium.

## The cause

The gap of lossy settings was stored before the finish, though 0.5.0 does not know its kind.

## The fix

Until the finish, only that command asks about the settings. `sources resume` vouches for them if nothing else waits.

## The test

`KafkaReloadTest.lossySettingsHoldUpTheFinishAndLeaveNoGapForRelease050`.

## The cost

Settings that are mended before the finish leave no doubt about what they lost, as if they had been mended under 0.5.0.
