# snapshot-right-after-mended-settings-does-not-count

Status: fixed
Rank: 3

A snapshot that was taken right after mending Debezium's settings did not end their gap.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, with real Debezium.

## The cause

The gap was dated by the look that found the settings mended, up to 20 s later.

## The fix

Lossy settings are read every 2 s, and the gap is dated by the last look that found them so. A snapshot that was swept since ends it.

## The test

`KafkaReloadTest.snapshotRightAfterMendedSettingsEndsTheirGap`.

## The cost

A snapshot that ends between that look and the mend counts too.
