# lossy-debezium-settings-pass

Status: fixed
Rank: 2

A running source never looked for the settings that lose truncations and NULLs.

## Who found it, and how it showed

It was known from the manual and the journal of 0.5.0. A model that listed the promises counted it as a bug.

## The cause

Only `sources check` asked Kafka Connect.

## The fix

A new source is refused. `ConnectWatch` asks every 20 seconds, and a finding is a gap until it is mended and a snapshot taken, or an operator vouches for it. Without `connect`, `sources check` fails. See [Debezium's rows](../debezium-rows.md).

## The test

`DebeziumSnapshotsTest.lossySettingsAreRefusedAndCloseASourceInForceUntilItIsVouchedFor`

## The cost

A setting that is changed and changed back between two looks escapes.
