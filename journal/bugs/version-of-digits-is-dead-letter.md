# version-of-digits-is-dead-letter

Status: fixed
Rank: 3

A version that was a string of digits, as Protobuf's JSON writes a 64-bit number, made each event a dead letter.

## Who found it, and how it showed

A tester, a model that wrote none of the code, with an event that it wrote by hand.

## The cause

Only a time was read from a string.

## The fix

`JsonMapping` reads such a string as its number, for versions and lives, in events and in lookups' replies.

## The test

`UnstatedFieldsTest.versionMayBeAStringOfDigits`.

## The cost

None.
