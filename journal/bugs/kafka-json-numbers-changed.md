# kafka-json-numbers-changed

Status: fixed
Rank: 2

Numbers from Kafka passed through a double, so digits were lost, and `1e999` made replies that were not JSON.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. It showed on real processes, with events that a script wrote. Also
`lookup-json-breaks-replies`.

## The cause

`Json.readTree` reads fractions as doubles.

## The fix

Events, and the replies of lookups and derivers, are read with exact decimals. An event that is read again does not conflict with the rounded value
that an earlier release stored (`Respellings`). That value stays until the item's next version.

## The test

`EventsTest.numbersKeepEveryDigitAndWhatWasStoredRoundedIsNoConflict` and `lookedUpNumbersKeepEveryDigit`. The case's script waits for a consumer
group that has members, and the connector no longer joins one. So it was run as a copy that waits for the same offsets in the configured group.

## The cost

Fractions take longer to parse, which was not measured. An exponent is spelled as in `1E+3`.
